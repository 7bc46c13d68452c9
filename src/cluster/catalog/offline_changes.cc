#include "cluster/catalog/offline_changes.h"

#include "cluster/catalog/storage_set.h"

namespace seqsplit {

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

void MarkStoreAsCopy(wire::StoreState& state) {
  if (state.disk_id() == 0) return;
  wire::VoterState& voter = *state.mutable_voter();
  voter.add_replaced_disk_ids(state.disk_id());
  voter.mutable_copied_position()->set_disk_id(state.disk_id());
  voter.mutable_copied_position()->set_version(state.version());
  voter.set_needs_catch_up(true);
  voter.clear_last_restored_state();
  state.set_is_copy(true);
  state.clear_disk_id();
  state.clear_is_restored();
}

wire::StoreState BuildRejoiningState(const wire::ClusterIdentity& identity) {
  wire::StoreState state;
  *state.mutable_voter()->mutable_configuration()->mutable_identity() = identity;
  return state;
}

}  // namespace seqsplit
