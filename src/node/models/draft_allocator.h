#pragma once

#include <cstdint>
#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "engine/draft_settings.h"

namespace seqsplit {

// Decides for how many of a node's sessions the draft model proposes tokens. Their memory is
// ExternalMemory::optional_bytes. Not thread-safe. `main_model` must outlive it.
class DraftAllocator {
 public:
  explicit DraftAllocator(const Model& main_model) : main_model_(main_model) {}

  // Returns the executor's settings. `draft_model` can be null, and `free_bytes` excludes its
  // weights.
  DraftSettings AllocateSessions(const std::shared_ptr<const Model>& draft_model, int session_count,
                                 int64_t free_bytes);

  // Returns the memory that the last settings allow.
  int64_t GetMemoryBytes() const { return memory_bytes_; }

  // Returns whether drafting has failed a checksum since the last call.
  bool TakeMemoryError() { return counters_->has_memory_error.exchange(false); }

  // Returns the field `speculation` of /v1/cluster.
  nlohmann::json DescribeSpeculation() const;

 private:
  const Model& main_model_;
  const std::shared_ptr<DraftCounters> counters_ = std::make_shared<DraftCounters>();
  std::weak_ptr<const Model> checked_model_;
  bool can_draft_ = false;  // With checked_model_.
  int64_t memory_bytes_ = 0;
};

}  // namespace seqsplit
