#pragma once

#include <map>
#include <optional>

#include "cluster/view.h"

namespace seqsplit {

// The rates that the nodes had before a recent slowdown or outage. They tell a request that the
// cluster cannot serve now from one that it never can.
class HealthyRates {
 public:
  void RecordView(const ClusterView& view, Instant now);
  // Records only the worker nodes that have no sample, which is cheap enough for every tick.
  void RecordNewWorkers(const ClusterView& view, Instant now);

  // Returns `view` without reservations, slowdowns and outages. A member that has been absent since
  // this node's start went down at that time, and gets this node's rates.
  ClusterView RestoreView(ClusterView view) const;
  // Adds the worker nodes that have recently left to a result of RestoreView. Returns false if
  // there is none.
  bool RestoreWorkers(ClusterView& view) const;
  // True while a machine that left before this node's start still counts as a fault.
  bool IsRecentlyStarted() const { return is_recently_started_; }

 private:
  struct Sample {
    NodeView node;  // With its peak rates.
    Instant time;   // When it was last near them.
  };

  std::map<NodeId, Sample> samples_;
  std::optional<Instant> start_time_;
  bool is_recently_started_ = true;
};

}  // namespace seqsplit
