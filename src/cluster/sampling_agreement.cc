#include "cluster/sampling_agreement.h"

#include <algorithm>
#include <map>
#include <vector>

namespace seqsplit {

bool AreSamplingDefaultsDisputed(const ClusterView& view) {
  std::vector<uint64_t> hashes;  // In the order of their lowest node IDs.
  std::map<uint64_t, int> node_counts;
  for (const auto& [node_id, node] : view.nodes) {
    if (node.is_reachable && node.can_compute && node_counts[node.sampling_defaults_hash]++ == 0)
      hashes.push_back(node.sampling_defaults_hash);
  }
  const auto get_node_count = [&](uint64_t hash) { return node_counts.at(hash); };
  return hashes.size() > 1 && std::ranges::max(hashes, {}, get_node_count) !=
                                  view.nodes.at(view.self).sampling_defaults_hash;
}

}  // namespace seqsplit
