#include "node/administration.h"

#include <algorithm>
#include <map>

#include "base/crypto.h"

namespace seqsplit {
namespace {

constexpr std::string_view kDrainingValue = "draining";

// Returns the removals in the order in which their secrets supersede each other.
std::vector<const wire::Removal*> SortRemovals(const wire::NodeState& state) {
  std::map<std::pair<uint32_t, NodeId>, const wire::Removal*> by_generation;
  for (const auto& [node, removal] : state.removals()) {
    by_generation[{removal.generation(), node}] = &removal;
  }
  std::vector<const wire::Removal*> removals;
  removals.reserve(by_generation.size());
  for (const auto& [order, removal] : by_generation) removals.push_back(removal);
  return removals;
}

Status CheckMember(const wire::NodeState& state, const NodeId& node) {
  if (std::ranges::count(state.members(), node, &wire::Member::node_id) > 0) return {};
  return MakeError(ErrorCode::kNotFound, "no member of the cluster has this node ID");
}

}  // namespace

std::string GenerateClusterSecret() { return EncodeHex(GenerateRandomBytes(32)); }

PeerTrust BuildPeerTrust(const std::string& configured_secret, const wire::NodeState& state) {
  PeerTrust trust{.secrets = {configured_secret}};
  for (const wire::Removal* removal : SortRemovals(state)) {
    trust.secrets.push_back(removal->secret());
    trust.trusted_keys = {removal->trusted_keys().begin(), removal->trusted_keys().end()};
  }
  for (const auto& [node, removal] : state.removals()) trust.removed_nodes.insert(node);
  return trust;
}

Result<WriteRegistryCall> BuildRemovalEntry(const wire::NodeState& state, const NodeId& node) {
  SEQSPLIT_RETURN_IF_ERROR(CheckMember(state, node));
  if (node == state.node_id()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "node {} cannot remove itself; send the request to another node", node);
  }
  const std::vector<const wire::Removal*> earlier = SortRemovals(state);
  wire::Removal removal;
  removal.set_generation(earlier.empty() ? 1 : earlier.back()->generation() + 1);
  removal.set_secret(GenerateClusterSecret());
  for (const wire::Member& member : state.members()) {
    // A member that is known only from gossip could have joined a stale node with a stale secret.
    const NodeId& id = member.node_id();
    if (id == node) continue;
    if (earlier.empty() || id == state.node_id() ||
        std::ranges::count(state.authenticated_nodes(), id) > 0) {
      (*removal.mutable_trusted_keys())[id] = member.key_fingerprint();
    } else if (earlier.back()->trusted_keys().contains(id)) {
      (*removal.mutable_trusted_keys())[id] = earlier.back()->trusted_keys().at(id);
    }
  }
  return WriteRegistryCall{std::string(kRemovalKeyPrefix) + node, removal.SerializeAsString()};
}

Result<WriteRegistryCall> BuildDrainEntry(const wire::NodeState& state, const NodeId& node,
                                          bool is_draining) {
  SEQSPLIT_RETURN_IF_ERROR(CheckMember(state, node));
  return WriteRegistryCall{std::string(kDrainKeyPrefix) + node,
                           std::string(is_draining ? kDrainingValue : "serving")};
}

bool IsDrainRequested(const std::string& drain_entry_value) {
  return drain_entry_value == kDrainingValue;
}

WriteRegistryCall BuildModelChangeEntry(const wire::NodeState& state, const std::string& name,
                                        int weight_bit_count, bool is_dry_run) {
  wire::ModelChange change;
  change.set_change_id(EncodeHex(GenerateRandomBytes(8)));
  change.set_name(name);
  change.set_weight_bit_count(weight_bit_count);
  change.set_source_node(state.node_id());
  return {std::string(is_dry_run ? kModelDryRunKey : kModelChangeKey), change.SerializeAsString()};
}

}  // namespace seqsplit
