#include "cluster/catalog/configuration_change.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <numeric>

namespace seqsplit {
namespace {

void SelectFounder(StorageNodes& nodes, const ClusterView& view) {
  for (int index = 0; index < nodes.size(); ++index) {
    if (view.IsReachable(nodes[index].node_id())) return nodes.SwapElements(0, index);
  }
}

uint64_t AddRetiredNode(uint64_t retired_digest, const NodeId& node) {
  return XXH3_64bits_withSeed(node.data(), node.size(), retired_digest);
}

}  // namespace

wire::Configuration BuildNextConfiguration(const wire::Configuration& current) {
  wire::Configuration next = current;
  next.set_slot(current.slot() + 1);
  for (const wire::StorageNode& previous : current.previous_nodes()) {
    const NodeId& node = previous.node_id();
    if (FindStorageNode(current.nodes(), node) != nullptr) continue;
    next.set_retired_digest(AddRetiredNode(next.retired_digest(), node));
  }
  next.clear_previous_nodes();
  return next;
}

std::optional<int> CountRetirements(const wire::Configuration& configuration,
                                    uint64_t retired_digest, int max_count) {
  std::vector<NodeId> nodes;
  for (const NodeId& node : configuration.excluded_nodes()) {
    if (FindStorageNode(configuration.previous_nodes(), node) == nullptr) nodes.push_back(node);
  }
  for (int count = 0; count <= std::min<int64_t>(max_count, std::ssize(nodes)); ++count) {
    if (std::accumulate(nodes.end() - count, nodes.end(), retired_digest, AddRetiredNode) ==
        configuration.retired_digest())
      return count;
  }
  return std::nullopt;
}

Result<wire::Configuration> BuildJointConfiguration(const wire::Configuration& current,
                                                    StorageNodes nodes, const ClusterView& view) {
  if (current.nodes().empty() || FindStorageNode(nodes, current.nodes(0).node_id()) == nullptr)
    SelectFounder(nodes, view);
  std::set<NodeId> reachable_nodes;
  std::set<NodeId> missing_nodes;
  for (const wire::StorageNode& node : nodes) {
    (view.IsReachable(node.node_id()) ? reachable_nodes : missing_nodes).insert(node.node_id());
  }
  if (nodes.empty())
    return MakeError(ErrorCode::kConflict, "The last storage node cannot be removed.");
  // The founder of two machines is a majority, but cannot store the next slot on two.
  const bool lacks_second_machine = ListVoters(SubtractNodes(nodes, missing_nodes)).size() <
                                    std::min<size_t>(2, ListVoters(nodes).size());
  if (!HasMajority(nodes, reachable_nodes) || lacks_second_machine) {
    return MakeError(
        ErrorCode::kUnavailable,
        "Too few of the remaining storage machines are reachable. Switch on or reconnect: {}.",
        fmt::join(missing_nodes, ", "));
  }
  wire::Configuration joint = BuildNextConfiguration(current);
  *joint.mutable_previous_nodes() = current.nodes();
  *joint.mutable_nodes() = std::move(nodes);
  return joint;
}

wire::Configuration BuildUpgradeConfiguration(const wire::Configuration& legacy,
                                              const ClusterView& view, uint64_t cluster_id,
                                              int64_t retention_ms) {
  wire::Configuration first = BuildNextConfiguration(legacy);
  SelectFounder(*first.mutable_nodes(), view);
  first.mutable_identity()->set_cluster_id(cluster_id);
  first.set_upgrade_retention_ms(retention_ms);
  return first;
}

StorageNodes SubtractNodes(const StorageNodes& nodes, const std::set<NodeId>& departing_nodes) {
  StorageNodes remaining_nodes;
  for (const wire::StorageNode& node : nodes) {
    if (!departing_nodes.contains(node.node_id())) *remaining_nodes.Add() = node;
  }
  return remaining_nodes;
}

}  // namespace seqsplit
