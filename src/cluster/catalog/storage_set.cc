#include "cluster/catalog/storage_set.h"

#include <xxhash.h>

#include <algorithm>

namespace seqsplit {

bool StartsEpoch(const wire::Configuration& configuration) {
  const uint64_t epoch = configuration.identity().epoch();
  constexpr int kLegacyEpochSlotShift = 32;  // Of releases 0.2.0 and 0.2.1.
  return epoch != 0 && (configuration.slot() == epoch << kEpochSlotShift ||
                        configuration.slot() == epoch << kLegacyEpochSlotShift);
}

void AddStorageNode(wire::Configuration& configuration, const NodeId& node,
                    const std::string& machine_id) {
  wire::StorageNode& added = *configuration.add_nodes();
  added.set_node_id(node);
  added.set_machine_id(machine_id);
}

const wire::StorageNode* FindStorageNode(const StorageNodes& nodes, const NodeId& node) {
  const auto found = std::ranges::find(nodes, node, &wire::StorageNode::node_id);
  return found == nodes.end() ? nullptr : &*found;
}

std::vector<NodeId> ListVoters(const StorageNodes& nodes) {
  std::set<std::string_view> machines;
  std::vector<NodeId> voters;
  for (const wire::StorageNode& node : nodes) {
    if (machines.insert(node.machine_id()).second) voters.push_back(node.node_id());
  }
  return voters;
}

bool HasMajority(const StorageNodes& nodes, const std::set<NodeId>& present) {
  const std::vector<NodeId> voters = ListVoters(nodes);
  if (voters.empty()) return false;
  const auto vote_count =
      std::ranges::count_if(voters, [&](const NodeId& node) { return present.contains(node); });
  return 2 * vote_count + (present.contains(voters.front()) ? 1 : 0) > std::ssize(voters);
}

StorageSet::StorageSet(LocalStore& store, const Catalog& catalog, ClusterClock& clock,
                       const ClusterView& view)
    : store_(store), catalog_(catalog), clock_(clock), view_(view) {
  UpdateMembers();
}

void StorageSet::AdoptConfiguration(const wire::Configuration& configuration) {
  if (configuration.slot() <= GetSlot() ||
      configuration.identity().epoch_id() != configuration_.identity().epoch_id()) {
    return;
  }
  if (MayHaveLostVote(configuration)) {
    const uint64_t disk_id = store_.GetStatus().state().disk_id();
    store_.MarkRolledBack(
        XXH3_64bits_withSeed(&disk_id, sizeof(disk_id), store_.GetStatus().process_id()) | 1);
  }
  if (IsDecidedAfterRestore(configuration) || HasNewMember(configuration))
    store_.EditVoterState().clear_has_unconfirmed_configuration();
  store_.SetConfiguration(configuration);
  UpdateMembers();
}

void StorageSet::RecordSynchronizedDisks(wire::Configuration& next) const {
  const auto& positions = store_.GetVoterState().peer_positions();
  for (wire::StorageNode& node : *next.mutable_nodes()) {
    const auto position = positions.find(node.node_id());
    if (node.node_id() == view_.self) {
      node.set_synchronized_disk_id(store_.GetStatus().state().disk_id());
    } else if (position != positions.end() && position->second.slot() == GetSlot()) {
      node.set_synchronized_disk_id(position->second.disk_id());
    }
  }
}

bool StorageSet::MayHaveLostVote(const wire::Configuration& later) const {
  const wire::VoterState& voter = store_.GetVoterState();
  if (GetSlot() == 0 || !store_.GetStatus().is_loaded() || voter.needs_catch_up() ||
      voter.acceptor().has_decision()) {
    return false;
  }
  std::set<NodeId> peers = members_;
  peers.erase(view_.self);
  // An unconfirmed store has caught up with all of `members_`, so only another node can know more.
  return (voter.has_unconfirmed_configuration() && !IsDecidedAfterRestore(later) &&
          HasNewMember(later)) ||
         !HasQuorum(peers);
}

bool StorageSet::IsDecidedAfterRestore(const wire::Configuration& later) const {
  const wire::StorageNode* entry = FindStorageNode(later.nodes(), view_.self);
  return entry != nullptr && entry->synchronized_disk_id() == store_.GetStatus().state().disk_id();
}

bool StorageSet::HasNewMember(const wire::Configuration& later) const {
  const auto is_new = [&](const wire::StorageNode& node) {
    return !members_.contains(node.node_id());
  };
  return std::ranges::any_of(later.nodes(), is_new) ||
         std::ranges::any_of(later.previous_nodes(), is_new);
}

void StorageSet::AdoptIdentity(const wire::ClusterIdentity& identity) {
  wire::Configuration configuration;
  *configuration.mutable_identity() = identity;
  store_.SetConfiguration(configuration);
  UpdateMembers();
}

void StorageSet::UpdateMembers() {
  configuration_ = store_.GetVoterState().configuration();
  clock_.SetUpgradeRetentionMs(configuration_.upgrade_retention_ms());
  if (configuration_.identity().cluster_id() == 0) AddLegacyNodes();
  members_.clear();
  admitted_nodes_.clear();
  for (const wire::StorageNode& node : configuration_.previous_nodes())
    members_.insert(node.node_id());
  for (const wire::StorageNode& node : configuration_.nodes()) {
    const bool is_in_previous_set = !members_.insert(node.node_id()).second;
    if (is_in_previous_set || !IsJoint()) admitted_nodes_.insert(node.node_id());
  }
}

void StorageSet::AddLegacyNodes() {
  for (const NodeId& node : catalog_.GetLegacyStorageNodes()) {
    const auto member = view_.nodes.find(node);
    const bool is_known = member != view_.nodes.end();
    if ((is_known && !member->second.stores_records) || catalog_.IsRemoved(node)) {
      // Schemas 1 and 2 have this digest in their StoreState.
      configuration_.set_retired_digest(GetRetiredDigest() ^ XXH3_64bits(node.data(), node.size()));
    } else {
      AddStorageNode(configuration_, node, is_known ? member->second.machine_id : node);
    }
  }
}

bool StorageSet::HasQuorum(const std::set<NodeId>& present) const {
  if (AwaitsUpgrade()) {
    const auto missing_count = std::ranges::count_if(
        members_, [&](const NodeId& node) { return !present.contains(node); });
    return missing_count <= (members_.size() > 2 ? 1 : 0);
  }
  return HasMajority(configuration_.nodes(), present) &&
         (!IsJoint() || HasMajority(configuration_.previous_nodes(), present));
}

int StorageSet::CountMachines(const std::set<NodeId>& present) const {
  std::set<std::string_view> machines;
  for (const wire::StorageNode& node : configuration_.nodes()) {
    if (present.contains(node.node_id())) machines.insert(node.machine_id());
  }
  return static_cast<int>(machines.size());
}

}  // namespace seqsplit
