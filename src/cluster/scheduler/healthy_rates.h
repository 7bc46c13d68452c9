#pragma once

#include <map>

#include "cluster/view.h"

namespace seqsplit {

// The rates that the nodes had before a recent slowdown or outage. They tell a request that the
// cluster cannot serve now from one that it never can.
class HealthyRates {
 public:
  void RecordView(const ClusterView& view, Instant now);

  // Returns `view` without reservations, slowdowns and outages.
  ClusterView RestoreView(ClusterView view) const;

 private:
  struct Sample {
    NodeView node;  // With its peak rates.
    Instant time;   // When it was last near them.
  };

  std::map<NodeId, Sample> samples_;
};

}  // namespace seqsplit
