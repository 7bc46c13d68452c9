#include "cluster/session/standby_selection.h"

#include <xxhash.h>

#include <algorithm>
#include <vector>

namespace seqsplit {
namespace {

// A node is well connected if it receives at this share of the best candidate's rate or more.
constexpr double kMinLinkShare = 0.25;

}  // namespace

NodeId SelectStandby(const ClusterView& view, const NodeId& owner, std::string_view document_key) {
  std::vector<NodeId> candidates;
  for (const auto& [node, state] : view.nodes) {
    if (node != owner && state.AcceptsTasks()) candidates.push_back(node);
  }
  if (candidates.empty()) return {};

  const auto shares_machine = [&](const NodeId& node) {
    return view.nodes.at(node).machine_id == view.nodes.at(owner).machine_id;
  };
  if (!std::ranges::all_of(candidates, shares_machine)) std::erase_if(candidates, shares_machine);
  const auto get_rate = [&](const NodeId& node) {
    return std::max(0.0, view.nodes.at(node).receive_bits_per_second);
  };
  const double min_rate = kMinLinkShare * get_rate(std::ranges::max(candidates, {}, get_rate));
  std::erase_if(candidates, [&](const NodeId& node) { return get_rate(node) < min_rate; });
  // Rendezvous hashing.
  const uint64_t seed = XXH3_64bits(document_key.data(), document_key.size());
  return std::ranges::max(candidates, {}, [&](const NodeId& node) {
    return XXH3_64bits_withSeed(node.data(), node.size(), seed);
  });
}

}  // namespace seqsplit
