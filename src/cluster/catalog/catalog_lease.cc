#include "cluster/catalog/catalog_lease.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/catalog/key_disabling.h"
#include "cluster/replication/key_quorum.h"

namespace seqsplit {
namespace {

// The time that the remaining storage nodes get to connect after a quorum has.
constexpr Duration kConnectionGracePeriod = std::chrono::seconds(1);
// A dial ends within 3.7 s, but the resolution of a host name has no timeout of its own.
constexpr Duration kFirstDialTimeout = std::chrono::seconds(4);
// A node that misses the upgrade contributes no settings, and nodes load their model at different
// speeds.
constexpr Duration kUpgradeGracePeriod = std::chrono::seconds(5);
constexpr Duration kSuspensionDuration = 2 * kCatalogLeaseDuration;
constexpr Duration kFirstWarningDelay = std::chrono::seconds(5);
constexpr Duration kWarningInterval = std::chrono::minutes(1);

}  // namespace

void CatalogLease::UpdateState() {
  const wire::StoreStatus& status = context_.store.GetStatus();
  if (IsSuspended() ||
      (!excluding_nodes_.empty() && excluded_slot_ == context_.storage_set.GetSlot())) {
    // Its vote could give a lease to a peer that has not heard of the other history yet.
    if (status.is_verified()) context_.store.SetVerified(false);
  } else if (!status.is_verified() && HasPassedVerification()) {
    context_.store.SetVerified(true);
  }
  if (status.is_loaded() && status.needs_catch_up() && !status.state().is_outdated_copy() &&
      !IsSuspended()) {
    UpdateCatchUp();
  }
  UpdateRejoinRequest();
  end_time_ = ComputeEndTime();
  LogMissingLease();
}

void CatalogLease::SuspendForPrevailingNode(const NodeId& node) {
  prevailing_node_ = node;
  suspension_end_time_ = context_.core.now + kSuspensionDuration;
  UpdateState();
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
    const Duration dial_time = undialled_nodes_.contains(node) ? kFirstDialTimeout : Duration(0);
    return checked.contains(node) ||
           (context_.core.now >= *grace_end_time_ + dial_time && !context_.view.IsReachable(node));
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

  // A round that counted the lost store can still reach its other voters during the quarantine.
  const auto is_usable = [&](const CatalogExchange& exchange) {
    return exchange.start_time >= sync_.GetQuarantineEndTime() && exchange.disk_id == disk_id &&
           exchange.status.is_loaded();
  };
  const std::set<NodeId> voting_peers = SelectPeers([&](const CatalogExchange& exchange) {
    return is_usable(exchange) && IsVoting(exchange.status);
  });
  const std::set<NodeId> usable_peers = SelectPeers(is_usable);
  // A confirmed change can have been on two stores only.
  const bool has_all_peers =
      HasAllPeers(usable_peers) && std::ssize(ListOutdatedCopies()) < kCommitMachineCount;
  const bool has_quorum = storage_set.HasQuorum(voting_peers);
  // The quarantine is also the time in which members of a later configuration can connect.
  if ((!has_quorum && !has_all_peers) || context_.core.now < sync_.GetQuarantineEndTime() ||
      !HasMergedReachablePeers()) {
    return;
  }
  if (!has_quorum && !storage_set.AwaitsUpgrade()) {
    DisableKeysOfReplacedMajority();
    StartEpoch(usable_peers);
  }
  context_.store.MarkCaughtUp();
}

// Every later quorum has a store that did this before it voted, or that has merged such a store.
void CatalogLease::DisableKeysOfReplacedMajority() {
  const StorageSet& storage_set = context_.storage_set;
  std::set<NodeId> replaced_nodes =
      SelectPeers([](const CatalogExchange& exchange) { return exchange.status.needs_catch_up(); });
  replaced_nodes.insert(context_.view.self);
  const int required_machine_count =
      std::min(kCommitMachineCount, storage_set.CountMachines(storage_set.GetMembers()));
  if (!storage_set.HasQuorum(replaced_nodes) ||
      storage_set.CountMachines(replaced_nodes) < required_machine_count) {
    return;
  }
  DisableApiKeys(context_.catalog);
  context_.core.outbox.log_entries.push_back(
      {LogEntry::Level::kWarning,
       fmt::format("The stores of a majority ({}) are copied or emptied, so they can lack a "
                   "revocation. API keys are disabled until `seqsplit keys confirm`",
                   fmt::join(replaced_nodes, ", "))});
}

// No quorum confirms that these stores are the latest, so the originals can have continued.
void CatalogLease::StartEpoch(const std::set<NodeId>& peers) {
  wire::ClusterIdentity identity = context_.storage_set.GetConfiguration().identity();
  const uint64_t disk_id = context_.store.GetStatus().state().disk_id();
  if (std::ranges::count(identity.initial_disk_ids(), disk_id) > 0) return;
  identity.set_epoch(identity.epoch() + 1);
  identity.set_epoch_id(context_.random() | 1);
  identity.clear_surviving_nodes();
  identity.clear_initial_disk_ids();
  identity.add_initial_disk_ids(disk_id);
  for (const NodeId& node : peers)
    identity.add_initial_disk_ids(context_.directory.GetStatus(node).state().disk_id());
  context_.storage_set.SetIdentity(identity);
}

void CatalogLease::UpdateRejoinRequest() {
  const std::optional<Error>& failure = context_.store.GetFailure();
  const bool is_corrupt = failure && failure->code == ErrorCode::kDataCorrupt;
  if (context_.rejoin_request ||
      (!is_corrupt && !context_.store.GetStatus().state().is_outdated_copy())) {
    return;
  }
  const std::set<NodeId> intact_peers = SelectPeers([&](const CatalogExchange& exchange) {
    return IsVoting(exchange.status) && exchange.status.accepts_writes() &&
           context_.core.now < exchange.start_time + kCatalogLeaseDuration;
  });
  if (intact_peers.empty() ||
      (!context_.storage_set.HasQuorum(intact_peers) && !HasAllPeers(intact_peers))) {
    return;
  }
  context_.rejoin_request = {
      .reason = is_corrupt ? failure->message : "the store is a copy that lacks later writes",
      .identity = context_.storage_set.GetConfiguration().identity(),
      .is_store_corrupt = is_corrupt};
}

bool CatalogLease::HasAllPeers(const std::set<NodeId>& peers) const {
  return std::ranges::all_of(context_.storage_set.GetMembers(), [&](const NodeId& node) {
    return node == context_.view.self || peers.contains(node) || context_.catalog.IsRemoved(node);
  });
}

std::vector<NodeId> CatalogLease::ListOutdatedCopies() const {
  std::vector<NodeId> nodes;
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    if (context_.directory.GetStatus(node).state().is_outdated_copy()) nodes.push_back(node);
  }
  return nodes;
}

Instant CatalogLease::ComputeEndTime() const {
  const StorageSet& storage_set = context_.storage_set;
  if (storage_set.GetSlot() == 0 || is_removed_ || !excluding_nodes_.empty() || IsSuspended() ||
      context_.store.GetStatus().state().is_outdated_copy()) {
    return Instant::min();
  }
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
  if (is_removed_) {
    return {ErrorCode::kUnavailable,
            "This node was removed from its cluster. Stop it and erase its data directory."};
  }
  if (IsSuspended()) {
    return {ErrorCode::kUnavailable,
            fmt::format("Node {0} has a history that this node's copied or emptied store lacks. "
                        "Start a majority of the cluster of {0}. If that is lost, stop {0} and run "
                        "`seqsplit merge` with its data directory.",
                        prevailing_node_)};
  }
  if (!excluding_nodes_.empty()) {
    return {ErrorCode::kUnavailable,
            fmt::format(
                "Node {0}, with a majority, does not count this node as a member, as after a "
                "rollback of its data directory. Stop this node, run the command that `seqsplit "
                "join-command` prints on {0}, and start it again.",
                *excluding_nodes_.begin())};
  }
  if (storage_set.GetMembers().empty()) {
    return {
        ErrorCode::kUnavailable,
        "This node has not reached a member of its cluster that admits it. Start a majority of "
        "the other machines, or set this one up with `seqsplit join`. If a node was removed since "
        "this one joined, the secret is replaced: stop this node, run the command that `seqsplit "
        "join-command` prints on a member, and start it again. Only `seqsplit init` and "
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
  if (const std::vector<NodeId> nodes = ListOutdatedCopies(); !nodes.empty()) {
    message += fmt::format(
        " The data directories of {} are outdated copies, which rejoin only a majority of other "
        "nodes. If that is lost, stop all nodes and create a new cluster with `seqsplit init "
        "--restore PATH...`, from all their data directories and backups.",
        fmt::join(nodes, ", "));
  }
  return {ErrorCode::kUnavailable, std::move(message)};
}

}  // namespace seqsplit
