#include "node/administration.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/crypto.h"
#include "cluster/predecessors.h"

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

// The state file outlasts a change of epoch. Under a lease the catalog has every confirmed removal.
void DropUndoneRemovals(const NodeCore& core, wire::NodeState& state) {
  if (!core.HasLease()) return;
  std::map<NodeId, wire::Removal> confirmed_removals;
  for (const auto& [key, value] : core.ListRegistryEntries(std::string(kRemovalKeyPrefix)))
    confirmed_removals[key.substr(kRemovalKeyPrefix.size())].ParseFromString(value);
  auto& removals = *state.mutable_removals();
  for (auto entry = removals.begin(); entry != removals.end();) {
    if (entry->second.secret() == confirmed_removals[entry->first].secret()) {
      ++entry;
    } else {
      spdlog::info("the cluster's current epoch has no removal of node {}", entry->first);
      entry = removals.erase(entry);
    }
  }
}

Status CheckMember(const wire::NodeState& state, const NodeId& node) {
  if (std::ranges::count(state.members(), node, &wire::Member::node_id) > 0) return {};
  return MakeError(ErrorCode::kNotFound, "no member of the cluster has this node ID");
}

}  // namespace

std::string GenerateClusterSecret() { return EncodeHex(GenerateRandomBytes(32)); }

PeerTrust BuildPeerTrust(const std::string& configured_secret, const wire::NodeState& state) {
  PeerTrust trust{
      .secrets = {state.published_secrets().begin(), state.published_secrets().end()},
      .member_keys = {state.member_keys().keys().begin(), state.member_keys().keys().end()}};
  trust.secrets.push_back(configured_secret);
  for (const wire::Removal* removal : SortRemovals(state)) {
    trust.secrets.push_back(removal->secret());
    trust.trusted_keys = {removal->trusted_keys().begin(), removal->trusted_keys().end()};
  }
  for (const auto& [node, removal] : state.removals()) trust.removed_nodes.insert(node);
  trust.cluster_id = state.member_keys().cluster_id();
  for (const std::string& secret : trust.secrets)
    trust.successor_tokens.push_back(ComputeSuccessorToken(secret));
  return trust;
}

void CopyMemberState(const NodeCore& core, wire::NodeState& state) {
  const std::vector<wire::Member> members = core.GetMembership().ListMembers();
  state.mutable_members()->Assign(members.begin(), members.end());
  *state.mutable_member_keys() = core.GetMemberKeys();
  const KeyFingerprints unrecorded_keys = core.ListUnrecordedKeys();
  *state.mutable_unrecorded_keys() = {unrecorded_keys.begin(), unrecorded_keys.end()};
  DropUndoneRemovals(core, state);
  for (const auto& [key, value] : core.ListRegistryEntries(std::string(kRemovalKeyPrefix))) {
    const NodeId node = key.substr(kRemovalKeyPrefix.size());
    wire::Removal removal;
    const bool is_known = state.removals().contains(node);
    // Under a lease the catalog's value is the confirmed one, and corrects a damaged copy.
    if ((is_known && !core.HasLease()) || !removal.ParseFromString(value) ||
        removal.secret().empty()) {
      continue;
    }
    if (!is_known) spdlog::info("node {} was removed, and the cluster secret is replaced", node);
    (*state.mutable_removals())[node] = removal;
  }
  for (const auto& [key, secret] : core.ListRegistryEntries(std::string(kSecretKeyPrefix))) {
    if (std::ranges::count(state.published_secrets(), secret) == 0)
      state.add_published_secrets(secret);
  }
}

std::set<NodeId> ListCatalogRemovals(const NodeCore& core) {
  std::set<NodeId> nodes;
  for (const auto& [key, value] : core.ListRegistryEntries(std::string(kRemovalKeyPrefix)))
    nodes.insert(key.substr(kRemovalKeyPrefix.size()));
  return nodes;
}

AdmissionSettings BuildAdmissionSettings(std::string key_fingerprint, std::string configured_secret,
                                         const wire::NodeState& state) {
  AdmissionSettings settings{.key_fingerprint = std::move(key_fingerprint),
                             .configured_secret = std::move(configured_secret),
                             .stored_keys = state.member_keys()};
  for (const wire::Member& member : state.members())
    settings.announced_keys[member.node_id()] = member.key_fingerprint();
  return settings;
}

PeerIdentities BuildPeerIdentities(const std::map<NodeId, PeerProof>& proofs,
                                   const wire::NodeState& state) {
  PeerIdentities identities;
  for (const auto& [node, proof] : proofs)
    identities.peers[node] = {proof.key_fingerprint, proof.knows_secret};
  for (const auto& [node, removal] : state.removals()) identities.removed_nodes.insert(node);
  if (state.is_removed()) identities.removed_nodes.insert(state.node_id());
  return identities;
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
  auto& keys = *removal.mutable_trusted_keys() = state.unrecorded_keys();
  keys.insert(state.member_keys().keys().begin(), state.member_keys().keys().end());
  keys.erase(node);
  for (const auto& [removed_node, earlier_removal] : state.removals()) keys.erase(removed_node);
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

wire::ModelChange ReadModelChange(const RegistryReader& read_registry, std::string_view key) {
  wire::ModelChange change;
  for (const auto& [_, value] : read_registry(std::string(key))) change.ParseFromString(value);
  return change;
}

}  // namespace seqsplit
