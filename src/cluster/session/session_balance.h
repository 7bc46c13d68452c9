#pragma once

#include <optional>
#include <set>

#include "cluster/planner.h"
#include "cluster/view.h"

namespace seqsplit {

struct SessionMove {
  NodeId source;
  NodeId target;
};

// Returns the move of one session that most shortens the slowest decode step, if that step
// threatens the stream rate and the move shortens it substantially.
std::optional<SessionMove> FindSessionMove(const ClusterView& view, const Planner& planner,
                                           const std::set<NodeId>& excluded_nodes);

}  // namespace seqsplit
