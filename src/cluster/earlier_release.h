#pragma once

// Finds the storage nodes that still run release 0.3.0, which reports no number_rule_version.

#include <algorithm>
#include <ranges>

#include "cluster/view.h"

namespace seqsplit {

// Until a report of `node` arrives, its stored wire::Member decides.
inline bool RunsEarlierRelease(const NodeView& node) { return node.number_rule_version == 0; }

inline bool HasEarlierStorageNode(const ClusterView& view) {
  return std::ranges::any_of(view.nodes | std::views::values, [](const NodeView& node) {
    return node.parent.empty() && RunsEarlierRelease(node);
  });
}

// Such a parent replaces the block keys of a PrivateTag in the assignments that it relays.
inline bool HasWorkerOfEarlierParent(const ClusterView& view) {
  return std::ranges::any_of(view.nodes | std::views::values, [&](const NodeView& node) {
    const auto parent = view.nodes.find(node.parent);
    return node.is_reachable && parent != view.nodes.end() && RunsEarlierRelease(parent->second);
  });
}

}  // namespace seqsplit
