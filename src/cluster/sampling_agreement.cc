#include "cluster/sampling_agreement.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

namespace seqsplit {

bool AreSamplingDefaultsDisputed(const ClusterView& view) {
  std::vector<uint64_t> hashes;                         // In the order of their lowest node IDs.
  std::map<uint64_t, std::pair<int, int>> node_counts;  // Reachable and unreachable.
  for (const auto& [node_id, node] : view.nodes) {
    if (!node.can_compute || !node.parent.empty()) continue;
    auto& [reachable_count, unreachable_count] = node_counts[node.sampling_defaults_hash];
    ++(node.is_reachable ? reachable_count : unreachable_count);
    if (node.is_reachable && reachable_count == 1) hashes.push_back(node.sampling_defaults_hash);
  }
  // Unreachable nodes break a tie, so that a failure does not change the cluster's defaults.
  const auto get_node_count = [&](uint64_t hash) { return node_counts.at(hash); };
  return hashes.size() > 1 && std::ranges::max(hashes, {}, get_node_count) !=
                                  view.nodes.at(view.self).sampling_defaults_hash;
}

void LimitNumberRuleVersion(const ClusterView& view, wire::SamplingSettings& sampling) {
  for (const auto& [node_id, node] : view.nodes) {
    if (node.can_compute && node.number_rule_version < sampling.grammar().number_rule_version())
      sampling.mutable_grammar()->set_number_rule_version(node.number_rule_version);
  }
}

}  // namespace seqsplit
