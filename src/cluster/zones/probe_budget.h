#pragma once

#include <algorithm>

#include "cluster/view.h"

namespace seqsplit {

// Returns how many nodes' probes use a capacity that those of `node` use.
int CountSharingNodes(const ClusterView& view, const NodeId& node);

// One node's part of its zone's budget for link probes: 0.6% of the zone's time for checks, and
// 0.2% for measurements. A measurement is charged its duration, not its bytes, so nodes whose
// probes slow each other down run out sooner. Not thread-safe.
class ProbeBudget {
 public:
  void SetSharingNodeCount(int count) { node_count_ = std::max(count, 1); }

  // Returns the interval at which a check of `bit_count` bits fits the budget.
  Duration ComputeCheckInterval(double bit_count, double zone_bits_per_second) const;

  void ChargeMeasurement(Duration duration, Instant now);
  bool AllowsMeasurement(Instant now) const;

 private:
  double GetSpentSeconds(Instant now) const;

  int node_count_ = 1;
  double spent_seconds_ = 0;
  Instant charge_time_;
};

}  // namespace seqsplit
