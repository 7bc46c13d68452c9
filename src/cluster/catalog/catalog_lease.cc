#include "cluster/catalog/catalog_lease.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/catalog/removal_check.h"
#include "cluster/catalog/restored_members.h"
#include "cluster/replication/key_quorum.h"

namespace seqsplit {
namespace {

// The time that the remaining storage nodes get to connect after a quorum has.
constexpr Duration kConnectionGracePeriod = std::chrono::seconds(1);
// A node that misses the upgrade contributes no settings, and nodes load their model at different
// speeds.
constexpr Duration kUpgradeGracePeriod = std::chrono::seconds(5);
constexpr Duration kFirstWarningDelay = std::chrono::seconds(5);
constexpr Duration kWarningInterval = std::chrono::minutes(1);

}  // namespace

void CatalogLease::UpdateState() {
  const wire::StoreStatus& status = context_.store.GetStatus();
  if (!excluding_nodes_.empty() && excluded_slot_ == context_.storage_set.GetSlot()) {
    // Its vote could give a lease to a peer that has not heard of the other history yet.
    if (status.is_verified()) context_.store.SetVerified(false);
  } else if (!status.is_verified() && HasPassedVerification()) {
    context_.store.SetVerified(true);
  }
  if (status.needs_catch_up()) {
    UpdateCatchUp();
  } else {
    UpdateBackupMembers();
  }
  end_time_ = ComputeEndTime();
  LogMissingLease();
}

void CatalogLease::LogMissingLease() {
  if (IsHeld() || !warning_time_) warning_time_ = context_.core.now + kFirstWarningDelay;
  if (context_.core.now < warning_time_) return;
  warning_time_ = context_.core.now + kWarningInterval;
  context_.core.outbox.log_entries.push_back(
      {LogEntry::Level::kWarning, MakeQuorumError().message});
}

std::set<NodeId> CatalogLease::SelectPeers(
    const std::function<bool(const CatalogExchange&)>& predicate) const {
  std::set<NodeId> peers;
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    const CatalogExchange* exchange = sync_.FindExchange(node);
    if (exchange != nullptr && predicate(*exchange)) peers.insert(node);
  }
  return peers;
}

bool CatalogLease::HasPassedVerification() {
  std::set<NodeId> checked = SelectPeers([](const CatalogExchange&) { return true; });
  checked.insert(context_.view.self);
  if (!context_.storage_set.HasQuorum(checked)) return false;
  if (!grace_end_time_) {
    grace_end_time_ =
        context_.core.now +
        (context_.storage_set.AwaitsUpgrade() ? kUpgradeGracePeriod : kConnectionGracePeriod);
  }
  return std::ranges::all_of(context_.storage_set.GetMembers(), [&](const NodeId& node) {
    return checked.contains(node) ||
           (context_.core.now >= grace_end_time_ && !context_.view.IsReachable(node));
  });
}

bool CatalogLease::HasMergedReachablePeers() const {
  return std::ranges::all_of(context_.view.nodes, [&](const auto& entry) {
    const auto& [node, member] = entry;
    return node == context_.view.self || !member.is_reachable ||
           (sync_.FindExchange(node) != nullptr &&
            context_.directory.GetStatus(node).slot() <= context_.storage_set.GetSlot());
  });
}

void CatalogLease::UpdateCatchUp() {
  const StorageSet& storage_set = context_.storage_set;
  const NodeId& self = context_.view.self;
  if (!storage_set.GetMembers().contains(self)) return;
  const uint64_t disk_id = context_.store.GetStatus().state().disk_id();
  const wire::StorageNode* entry = FindStorageNode(storage_set.GetConfiguration().nodes(), self);
  if (entry != nullptr && entry->joining_disk_id() == disk_id) {
    if (HasNoEarlierVotes(context_)) context_.store.EditVoterState().set_lacks_key_votes(false);
    return context_.store.MarkCaughtUp();  // It has never voted.
  }

  RecordRestoredPeers(context_);
  const bool are_all_replicas_replaced = UpdateReplacedNodes();

  // A round that counted the lost store can still reach its other voters during the quarantine.
  const auto is_usable = [&](const CatalogExchange& exchange) {
    return exchange.start_time >= sync_.GetQuarantineEndTime() && exchange.disk_id == disk_id &&
           exchange.status.is_loaded();
  };
  const std::set<NodeId> voting_peers = SelectPeers([&](const CatalogExchange& exchange) {
    return is_usable(exchange) && IsVoting(exchange.status);
  });
  const std::set<NodeId> usable_peers = SelectPeers(is_usable);
  const bool has_all_peers = std::ranges::all_of(storage_set.GetMembers(), [&](const NodeId& node) {
    return node == self || usable_peers.contains(node) || context_.catalog.IsRemoved(node);
  });
  const bool has_quorum = storage_set.HasQuorum(voting_peers);
  // The quarantine is also the time in which members of a later configuration can connect.
  if ((!has_quorum && !has_all_peers) || context_.core.now < sync_.GetQuarantineEndTime() ||
      !HasMergedReachablePeers()) {
    return;
  }
  if (!has_quorum) context_.catalog.RaiseRegistryVersions(context_.core.unix_ms);
  if (!has_quorum || are_all_replicas_replaced)
    RecordRestoredMembers(context_, are_all_replicas_replaced);
  DropCurrentBackupMembers(context_);
  context_.store.EditVoterState().set_has_unconfirmed_configuration(!has_quorum);
  context_.store.MarkCaughtUp();
}

bool CatalogLease::UpdateReplacedNodes() {
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    const wire::StoreStatus& status = context_.directory.GetStatus(node);
    const wire::StorageNode* entry =
        FindStorageNode(context_.storage_set.GetConfiguration().nodes(), node);
    // An emptied store sets `is_emptied` only after its first exchange, which can be too late.
    const bool has_new_disk = status.needs_catch_up() && entry != nullptr &&
                              entry->joining_disk_id() != status.state().disk_id();
    if (has_new_disk || status.state().is_backup() || status.state().is_emptied())
      replaced_nodes_.insert(node);
  }
  if (HasUnrepairedRetirement()) {
    const auto& nodes = context_.storage_set.GetConfiguration().nodes_without_handover();
    replaced_nodes_.insert(nodes.begin(), nodes.end());
  }
  return std::ssize(replaced_nodes_) >= kReplicaCount;
}

bool CatalogLease::HasUnrepairedRetirement() const {
  const StorageSet& storage_set = context_.storage_set;
  if (storage_set.IsJoint() || IsLastRetirementRepaired(context_)) return false;
  // A replaced store, or one without a status, is also unrestored after the repair.
  return std::ranges::any_of(storage_set.GetMembers(), [&](const NodeId& node) {
    const wire::StoreStatus& status = context_.directory.GetStatus(node);
    return IsVoting(status) && status.slot() == storage_set.GetSlot() &&
           !replaced_nodes_.contains(node);
  });
}

void CatalogLease::UpdateBackupMembers() {
  if (context_.store.GetVoterState().backup_members().empty()) {
    replaced_nodes_.clear();
  } else if (UpdateReplacedNodes()) {
    RecordRestoredMembers(context_, /*are_all_replicas_replaced=*/true);
  } else if (!context_.store.GetStatus().state().is_backup()) {
    context_.store.EditVoterState().clear_backup_members();
  }
}

bool CatalogLease::IsRemovedAfterRestore() const {
  if (!is_removed_ || !context_.store.GetStatus().is_loaded()) return false;
  const NodeId& self = context_.view.self;
  // A node that saw its removal begin was removed after the restore.
  const wire::VoterState& voter = context_.store.GetVoterState();
  return (voter.needs_catch_up() && !voter.backup_members().empty()) ||
         (IsRestoredMember(context_.catalog, self) &&
          std::ranges::count(context_.storage_set.GetConfiguration().excluded_nodes(), self) == 0);
}

Instant CatalogLease::ComputeEndTime() const {
  const StorageSet& storage_set = context_.storage_set;
  if (storage_set.GetSlot() == 0 || is_removed_ || !excluding_nodes_.empty()) return Instant::min();
  std::multimap<Instant, NodeId, std::greater<>> grants;
  if (IsVoting(context_.store.GetStatus())) grants.emplace(Instant::max(), context_.view.self);
  for (const NodeId& node : storage_set.GetMembers()) {
    const CatalogExchange* exchange = sync_.FindExchange(node);
    if (exchange != nullptr && IsVoting(exchange->status))
      grants.emplace(exchange->start_time + kCatalogLeaseDuration, node);
  }
  std::set<NodeId> grantors;
  for (const auto& [end_time, node] : grants) {
    grantors.insert(node);
    if (storage_set.HasQuorum(grantors)) return end_time;
  }
  return Instant::min();
}

std::vector<NodeId> CatalogLease::ListMissingNodes() const {
  std::vector<NodeId> missing_nodes;
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    if (!context_.view.IsReachable(node)) missing_nodes.push_back(node);
  }
  return missing_nodes;
}

Error CatalogLease::MakeQuorumError() const {
  const StorageSet& storage_set = context_.storage_set;
  if (IsRemovedAfterRestore()) {
    return {ErrorCode::kUnavailable,
            "This node was removed from its cluster, but can hold the last copies of restored "
            "records. Keep it running until `seqsplit doctor` on a member passes. Then stop it and "
            "erase its data directory."};
  }
  if (is_removed_) {
    return {ErrorCode::kUnavailable,
            "This node was removed from its cluster. Stop it and erase its data directory."};
  }
  if (!excluding_nodes_.empty()) {
    return {
        ErrorCode::kUnavailable,
        fmt::format("Node {0}, with a majority, does not count this node as a member, as after a "
                    "restore of an earlier backup. Stop this node, run the command that `seqsplit "
                    "join-command` prints on {0}, and start it again. It keeps its records.",
                    *excluding_nodes_.begin())};
  }
  if (storage_set.GetMembers().empty()) {
    return {ErrorCode::kUnavailable,
            "This node has not reached a member of its cluster that admits it. Start a majority of "
            "the other machines, or set this one up with `seqsplit join`. Only `seqsplit init` and "
            "`seqsplit up` create a cluster."};
  }
  std::string message = storage_set.AwaitsUpgrade()
                            ? "The upgrade has to merge the catalogs of all but one storage node."
                            : "This node has not synced with a majority of the storage machines.";
  if (const std::vector<NodeId> missing_nodes = ListMissingNodes(); !missing_nodes.empty()) {
    message += fmt::format(" Switch on or reconnect: {}.", fmt::join(missing_nodes, ", "));
  }
  std::vector<NodeId> impaired_nodes;
  for (const NodeId& node : storage_set.GetMembers()) {
    const wire::StoreStatus& status = context_.directory.GetStatus(node);
    if (context_.view.IsReachable(node) && (status.needs_catch_up() || !status.accepts_writes()))
      impaired_nodes.push_back(node);
  }
  if (!impaired_nodes.empty()) {
    message += fmt::format(" Stores that have failed or have to catch up: {}.",
                           fmt::join(impaired_nodes, ", "));
  }
  return {ErrorCode::kUnavailable, std::move(message)};
}

}  // namespace seqsplit
