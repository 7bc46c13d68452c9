#pragma once

#include <future>
#include <nlohmann/json.hpp>

#include "cluster/node_core.h"
#include "node/models/model_check.h"
#include "node/node_state.pb.h"

namespace seqsplit {

// Finds out, on a thread of its own, whether a change of the model would pass CheckModelFiles and
// what it would mean for clients. Not thread-safe.
class ModelDryRun {
 public:
  ~ModelDryRun() { stop_source_.request_stop(); }

  // Starts to check `change`, unless that has been done. While an earlier check still runs, it
  // only stops that one, and has to be called again.
  void RequestCheck(const wire::ModelChange& change, LoadOptions options,
                    const MemoryLimits& memory_limits, const NodeCore& core);

  // Returns null, or {"model", "state"}. The state "failed" adds "error". "completed" adds
  // "current" and "new", each with "max_model_len", "prompt_token_count" and, if a plan exists,
  // "first_token_ms".
  nlohmann::json DescribeCheck() const;

 private:
  bool IsRunning() const;

  wire::ModelChange requested_change_;
  std::string started_change_id_;
  std::stop_source stop_source_;
  std::shared_future<Result<nlohmann::json>> result_;
};

}  // namespace seqsplit
