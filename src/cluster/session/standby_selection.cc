#include "cluster/session/standby_selection.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <tuple>

namespace seqsplit {
namespace {

// The proposed node's smaller copy is worth this many sessions ahead in a takeover.
constexpr double kProposalBonus = 0.9;
constexpr double kMinBitsPerSecond = 1e6;

}  // namespace

NodeId SelectStandby(const ClusterView& view, const StandbyRequest& request) {
  std::optional<std::tuple<bool, bool, double, NodeId>> best;
  for (const auto& [node, state] : view.nodes) {
    if (node == view.self || !state.AcceptsTasks()) continue;
    const auto found = request.session_counts.find(node);
    const double session_count = 1 + (found == request.session_counts.end() ? 0 : found->second) -
                                 (node == request.proposed_node ? kProposalBonus : 0);
    const std::tuple key{
        state.machine_id == view.nodes.at(view.self).machine_id,
        state.memory_budget_bytes - state.memory_reserved_bytes < request.memory_bytes,
        session_count / std::pow(std::max(state.GetLinkRate(), kMinBitsPerSecond), 2), node};
    if (!best || key < *best) best = key;
  }
  return best ? std::get<NodeId>(*best) : NodeId();
}

}  // namespace seqsplit
