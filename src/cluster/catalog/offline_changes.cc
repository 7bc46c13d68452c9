#include "cluster/catalog/offline_changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "cluster/catalog/storage_set.h"
#include "cluster/replication/local_store.h"
#include "cluster/replication/record_audit.h"

namespace seqsplit {
namespace {

// Also drops the keys of `lost_nodes`. Requires that the identity has its new epoch.
void RecordLostNodes(wire::Configuration& configuration, const std::set<NodeId>& lost_nodes) {
  wire::ClusterIdentity& identity = *configuration.mutable_identity();
  if (identity.lost_nodes().empty()) identity.set_first_listed_epoch(identity.epoch() - 1);
  for (const NodeId& node : lost_nodes) {
    wire::LostNode& lost = *identity.add_lost_nodes();
    lost.set_node_id(node);
    lost.set_epoch(identity.epoch());
  }
  auto& keys = *configuration.mutable_member_keys();
  keys.erase(std::remove_if(keys.begin(), keys.end(),
                            [&](const wire::MemberKey& member) {
                              return lost_nodes.contains(member.node_id());
                            }),
             keys.end());
}

}  // namespace

wire::StoreState BuildFounderState(const NodeId& node, const std::string& machine_id,
                                   uint64_t random_id) {
  wire::StoreState state;
  state.set_disk_id(random_id);
  wire::Configuration& configuration = *state.mutable_voter()->mutable_configuration();
  configuration.mutable_identity()->set_cluster_id(random_id);
  configuration.set_slot(1);
  AddStorageNode(configuration, node, machine_id);
  return state;
}

void AnnounceBackup(wire::StoreState& state) {
  if (state.disk_id() != 0) state.mutable_voter()->add_replaced_disk_ids(state.disk_id());
  RequireCatchUp(*state.mutable_voter());
  state.clear_disk_id();
  state.clear_is_restored();
  state.set_is_backup(true);
}

Status StartNextEpoch(wire::StoreState& state, const NodeId& self,
                      const std::set<NodeId>& lost_nodes, uint64_t random_id) {
  wire::VoterState& voter = *state.mutable_voter();
  wire::Configuration& configuration = *voter.mutable_configuration();
  std::map<NodeId, std::string> machine_ids;
  for (const auto* nodes : {&configuration.previous_nodes(), &configuration.nodes()}) {
    for (const wire::StorageNode& node : *nodes) machine_ids[node.node_id()] = node.machine_id();
  }
  if (!machine_ids.contains(self) || lost_nodes.contains(self)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "node {} is not a surviving storage node; run this command on one", self);
  }
  // A backup lacks the nodes that joined after it. Elsewhere an unknown ID is a typing error.
  const bool is_backup = state.disk_id() == 0 || voter.has_unconfirmed_configuration();
  for (const NodeId& node : lost_nodes) {
    if (machine_ids.contains(node) || is_backup) continue;
    return MakeError(ErrorCode::kInvalidArgument, "{} is not among the storage nodes: {}", node,
                     fmt::join(std::views::keys(machine_ids), ", "));
  }

  std::set<std::string_view> machines;
  std::set<std::string_view> lost_machines;
  for (const auto& [node, machine_id] : machine_ids) {
    machines.insert(machine_id);
    if (lost_nodes.contains(node)) lost_machines.insert(machine_id);
  }
  if (CanHoldAllCopies(std::ssize(lost_machines), std::ssize(machines)))
    voter.set_may_have_lost_records(true);

  wire::ClusterIdentity& identity = *configuration.mutable_identity();
  if (identity.cluster_id() == 0) {
    identity.set_cluster_id(random_id);
    identity.set_was_created_by_recovery(true);
  }
  identity.set_epoch(identity.epoch() + 1);
  identity.set_epoch_id(random_id);
  identity.clear_surviving_nodes();
  RecordLostNodes(configuration, lost_nodes);
  configuration.set_slot(uint64_t{identity.epoch()} << kEpochSlotShift);
  configuration.set_retired_digest(random_id);
  configuration.clear_previous_nodes();
  configuration.clear_nodes_without_handover();
  configuration.clear_nodes();
  AddStorageNode(configuration, self, machine_ids.at(self));
  for (const auto& [node, machine_id] : machine_ids) {
    if (lost_nodes.contains(node)) continue;
    identity.add_surviving_nodes(node);
    if (node != self) AddStorageNode(configuration, node, machine_id);
  }
  voter.clear_acceptor();
  RequireCatchUp(voter);  // The other survivors can have changes that this store lacks.
  return {};
}

}  // namespace seqsplit
