#pragma once

#include <optional>
#include <set>

#include "cluster/planner.h"
#include "cluster/view.h"

namespace seqsplit {

// Decode gets a third of a node's time during a prefill, so a faster step still gives 10 tokens/s.
inline constexpr Duration kMinBalancedStepTime = std::chrono::milliseconds(33);

struct SessionMove {
  NodeId source;
  NodeId target;
  int session_count = 1;
};

// Returns the move that most shortens the slowest decode step, if that step threatens the stream
// rate and the move of each session shortens it substantially.
std::optional<SessionMove> FindSessionMove(const ClusterView& view, const Planner& planner,
                                           const std::set<NodeId>& excluded_nodes);

}  // namespace seqsplit
