#include "cluster/catalog/storage_set.h"

#include <xxhash.h>

#include <algorithm>

#include "cluster/replication/store_directory.h"

namespace seqsplit {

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
  if (configuration.slot() <= GetSlot()) return;
  if (MayHaveLostVote()) {
    const uint64_t disk_id = store_.GetStatus().state().disk_id();
    store_.MarkRolledBack(
        XXH3_64bits_withSeed(&disk_id, sizeof(disk_id), store_.GetStatus().process_id()) | 1);
  }
  wire::Configuration adopted = configuration;
  // A slot can have been proposed before this epoch began.
  if (adopted.identity().epoch_id() != configuration_.identity().epoch_id())
    *adopted.mutable_identity() = configuration_.identity();
  store_.SetConfiguration(adopted);
  UpdateMembers();
}

// True if the next slot needed this store's vote, which the store does not have.
bool StorageSet::MayHaveLostVote() const {
  const wire::VoterState& voter = store_.GetVoterState();
  if (GetSlot() == 0 || !store_.GetStatus().is_loaded() || voter.needs_catch_up() ||
      voter.acceptor().has_decision()) {
    return false;
  }
  std::set<NodeId> peers = members_;
  peers.erase(view_.self);
  return !HasQuorum(peers);
}

void StorageSet::SetIdentity(const wire::ClusterIdentity& identity) {
  *store_.EditVoterState().mutable_configuration()->mutable_identity() = identity;
  store_.FlushWrites([](bool) {});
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

const wire::Handover* StorageSet::FindHandover() const {
  const wire::Handover& handover = configuration_.handover();
  return configuration_.has_handover() && handover.retired_digest() == GetRetiredDigest()
             ? &handover
             : nullptr;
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

int StorageSet::GetBlobCommitMachineCount(const std::set<NodeId>& members) const {
  return CountMachines(members) >= 2 * kReplicaCount - 1 ? kReplicaCount : kCommitMachineCount;
}

}  // namespace seqsplit
