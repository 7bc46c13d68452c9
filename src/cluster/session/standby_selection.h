#pragma once

#include <cstdint>
#include <map>

#include "cluster/view.h"

namespace seqsplit {

// What the owner, `view.self`, knows when one of its sessions needs a standby.
struct StandbyRequest {
  NodeId proposed_node;                  // It probably holds some of the spans. May be empty.
  int64_t memory_bytes = 0;              // Of the session.
  std::map<NodeId, int> session_counts;  // Of the owner's other sessions, by standby.
};

// Prefers another machine, then free memory. A node takes sessions over one after another and must
// then copy each to a new standby, so an owner's sessions are spread, by the square of the link
// rate: a slower link also spends longer on prefills, to which copies yield.
// Empty if no other node can take work.
NodeId SelectStandby(const ClusterView& view, const StandbyRequest& request);

}  // namespace seqsplit
