#pragma once

// The transitions between configurations. A change of membership takes two slots: a joint
// configuration, whose quorums need majorities of the old and the new set, and then the new set.

#include <optional>
#include <set>

#include "cluster/catalog/storage_set.h"

namespace seqsplit {

// Returns `current` with the next slot. A joint configuration becomes that of its new set.
wire::Configuration BuildNextConfiguration(const wire::Configuration& current);

// Returns how many nodes have retired since `configuration` had `retired_digest`, or nothing if
// that is over `max_count`.
std::optional<int> CountRetirements(const wire::Configuration& configuration,
                                    uint64_t retired_digest, int max_count);

// Returns the joint configuration that leads from `current` to `nodes`. If the founder leaves, a
// reachable node succeeds it. Fails with kUnavailable unless a majority of `nodes` is reachable,
// because the cluster would otherwise stop.
Result<wire::Configuration> BuildJointConfiguration(const wire::Configuration& current,
                                                    StorageNodes nodes, const ClusterView& view);

// Returns the first configuration of an upgraded cluster. `legacy` lists its storage nodes.
wire::Configuration BuildUpgradeConfiguration(const wire::Configuration& legacy,
                                              const ClusterView& view, uint64_t cluster_id,
                                              int64_t retention_ms);

StorageNodes SubtractNodes(const StorageNodes& nodes, const std::set<NodeId>& departing_nodes);

}  // namespace seqsplit
