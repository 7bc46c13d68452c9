#pragma once

#include <map>

#include "cluster/types.h"
#include "cluster/worker_nodes.pb.h"

namespace seqsplit {

// A worker node's choice of its parent. The choice is a function of the worker's ID and the usable
// storage nodes, so the workers spread evenly over those without coordination.
class ParentSelector {
 public:
  using Members = std::map<NodeId, wire::NodeStatus>;

  // `now` is the core's clock, and must outlive the selector.
  ParentSelector(const Instant& now, NodeId worker) : now_(now), worker_(std::move(worker)) {}

  // `node` did not answer for kAttachmentTimeout.
  void RecordFailure(const NodeId& node) { failure_times_[node] = now_; }
  void RecordSuccess(const NodeId& node) { failure_times_.erase(node); }

  // Returns an empty ID if there is no member. It prefers the worker's `site`, because through
  // another, each span would cross the uplink twice.
  NodeId SelectParent(const Members& members, const std::string& site) const;

 private:
  const Instant& now_;
  const NodeId worker_;
  std::map<NodeId, Instant> failure_times_;
};

}  // namespace seqsplit
