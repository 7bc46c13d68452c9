#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>

#include "cluster/replication/packed_summaries.h"
#include "cluster/types.h"

namespace seqsplit {

// The under-replicated records that one scan has found but not scheduled, at four bytes each.
class RepairBacklog {
 public:
  enum class Priority : uint8_t {
    kLastCopy,
    kAssigned,
    kDelegated,  // To another holder. This node takes over once the backlog stops shrinking.
    kDeferred,   // Only counted, because the missing holder may be restarting.
  };

  explicit RepairBacklog(Instant now);

  void AddSlot(Priority priority, SummarySlot slot, Instant now);
  // Returns the next slot to repair, and drops a bounded number of those that need none any more.
  std::optional<SummarySlot> TakeSlot(Instant now,
                                      const std::function<bool(SummarySlot)>& needs_repair);

  int CountRecords() const;
  bool HasDeferredRecords() const { return deferred_count_ > 0; }

 private:
  void PostponeTakeover(Instant now);

  std::array<std::deque<SummarySlot>, 3> queues_;  // By priority.
  int deferred_count_ = 0;
  Instant resume_time_;
  Instant takeover_time_;
};

}  // namespace seqsplit
