#pragma once

#include <chrono>
#include <optional>
#include <thread>

#include "base/error.h"
#include "cluster/view.h"
#include "model/model.h"

namespace seqsplit {

// Decides when a node must restart to load its weights again. Not thread-safe.
class WeightMonitor {
 public:
  // Returns true once: when `memory_status` fails, or when the peers have disputed the digest of
  // `weights` for some seconds. It then removes their cache file, so that they are converted again.
  bool ShouldReloadWeights(const ModelWeights& weights, const Status& memory_status,
                           const NodeView& self);

 private:
  std::optional<std::chrono::steady_clock::time_point> dispute_start_time_;
  bool has_requested_reload_ = false;
  std::jthread removal_thread_;  // The caller must not wait for the disk.
};

}  // namespace seqsplit
