#include "cluster/replication/store_directory.h"

#include <algorithm>

namespace seqsplit {

void StoreDirectory::Update(const NodeId& node, const wire::StoreStatus& status) {
  wire::StoreStatus& known = statuses_[node];
  if (known.process_id() != status.process_id()) {
    previous_states_[node] = known.state();
  } else if (std::pair(status.sequence(), status.state().version()) <=
             std::pair(known.sequence(), known.state().version())) {
    return;
  }
  const uint64_t known_disk_id = known.state().disk_id();
  if (known_disk_id != 0 && known_disk_id != status.state().disk_id() &&
      storage_set_.IsAdmitted(node)) {
    replaced_disk_ids_[node] = known_disk_id;
  }
  known = status;
}

const wire::StoreStatus& StoreDirectory::GetStatus(const NodeId& node) const {
  if (node == view_.self) return local_store_.GetStatus();
  const auto found = statuses_.find(node);
  return found == statuses_.end() ? wire::StoreStatus::default_instance() : found->second;
}

bool StoreDirectory::IsRestored(const NodeId& node) const {
  const wire::StoreStatus& status = GetStatus(node);
  return status.is_verified() && status.state().is_restored() &&
         status.state().retired_digest() == storage_set_.GetRetiredDigest();
}

bool StoreDirectory::IsWritable(const NodeId& node) const {
  return view_.IsReachable(node) && GetStatus(node).accepts_writes() &&
         storage_set_.IsAdmitted(node);
}

bool StoreDirectory::IsLongTermReplica(const NodeId& node) const {
  return IsWritable(node) && !GetStatus(node).is_leaving();
}

bool StoreDirectory::CanReleaseCopies() const {
  return !view_.nodes.at(view_.self).is_draining && !local_store_.GetStatus().is_leaving();
}

std::set<std::string> StoreDirectory::ListReplacedMachines() const {
  std::set<std::string> machines;
  // Copies alone can be a move. Beside a loss they count as backups, because the lost stores can
  // have been the only ones that saw the originals get further.
  bool has_certain_loss = false;
  for (const wire::StorageNode& node : storage_set_.GetConfiguration().nodes()) {
    const wire::StoreState& state = GetStatus(node.node_id()).state();
    has_certain_loss |= state.has_lost_writes() || state.is_outdated_copy();
    if (state.has_lost_writes() || state.is_copy()) machines.insert(node.machine_id());
  }
  if (!has_certain_loss) machines.clear();
  return machines;
}

int StoreDirectory::CountUnrepairedRemovals() const {
  const int count = local_store_.GetVoterState().unrepaired_removal_count();
  return count == 0 || IsLastRetirementRepaired() ? 0 : count;
}

// A store becomes restored only after every member has reported its repairs, so one is enough.
bool StoreDirectory::IsLastRetirementRepaired() const {
  return std::ranges::any_of(storage_set_.GetMembers(),
                             [&](const NodeId& node) { return IsRestored(node); });
}

int StoreDirectory::CountUnavailableMachines() const {
  std::set<std::string> machines = ListReplacedMachines();
  for (const wire::StorageNode& node : storage_set_.GetConfiguration().nodes()) {
    if (!view_.IsReachable(node.node_id()) || HasFailedToLoad(node.node_id()))
      machines.insert(node.machine_id());
  }
  return static_cast<int>(machines.size()) + CountUnrepairedRemovals();
}

bool StoreDirectory::HasFailedToLoad(const NodeId& node) const {
  const wire::StoreStatus& status = GetStatus(node);
  return status.process_id() != 0 && !status.is_loaded();
}

int StoreDirectory::CountWritableMachines() const {
  return CountMachines(&StoreDirectory::IsWritable);
}

int StoreDirectory::GetTargetReplicaCount() const {
  return CountMachines(&StoreDirectory::IsLongTermReplica);
}

int StoreDirectory::CountMachines(bool (StoreDirectory::*predicate)(const NodeId&) const) const {
  std::set<std::string_view> machines;
  for (const auto& [node, member] : view_.nodes) {
    if ((this->*predicate)(node)) machines.insert(member.machine_id);
    if (std::ssize(machines) == kReplicaCount) break;
  }
  return static_cast<int>(machines.size());
}

}  // namespace seqsplit
