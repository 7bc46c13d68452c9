#pragma once

#include <map>
#include <vector>

#include "cluster/catalog/storage_set.h"

namespace seqsplit {

// The storage nodes' wall clocks, which the confirmed read of each request samples.
//
// Two majorities share a clock. So a lower bound of any node is below every later upper bound of
// any node, however the clocks differ, unless that clock was set back in between.
class MajorityClock {
 public:
  MajorityClock(const CoreContext& core, const ClusterView& view, const StorageSet& storage_set)
      : core_(core), view_(view), storage_set_(storage_set) {}

  void RecordReading(const NodeId& node, int64_t unix_ms);

  // Returns the latest time that a majority has reached, which is positive. Without a majority's
  // readings, both functions return this node's time.
  int64_t ComputeLowerBoundMs() const;
  // Returns the earliest time that a majority has not passed.
  int64_t ComputeUpperBoundMs() const;

 private:
  using Reading = std::pair<int64_t, NodeId>;

  int64_t GetMonotonicMs() const;
  // Returns the clocks' current times in ascending order.
  std::vector<Reading> ListReadings() const;
  // Returns the time of the first reading that completes a majority.
  int64_t FindMajorityTime(const std::vector<Reading>& readings) const;

  const CoreContext& core_;
  const ClusterView& view_;
  const StorageSet& storage_set_;
  std::map<NodeId, int64_t> offsets_ms_;  // From this node's monotonic clock.
};

}  // namespace seqsplit
