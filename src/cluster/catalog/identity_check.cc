#include "cluster/catalog/identity_check.h"

#include <algorithm>

namespace seqsplit {
namespace {

constexpr size_t kMaxReportedNodeCount = 1024;

// For an epoch that a recovery of a release up to 0.2.4 started. `epoch` is that of the node's
// store.
bool IsSurvivor(const NodeId& node, uint32_t epoch, const wire::ClusterIdentity& identity) {
  if (std::ranges::count(identity.surviving_nodes(), node) > 0) return true;
  if (identity.lost_nodes().empty() || epoch < identity.first_listed_epoch()) return false;
  // The list lacks the survivors that joined while the recovering node was off.
  return std::ranges::none_of(identity.lost_nodes(), [&](const wire::LostNode& lost) {
    return lost.node_id() == node && (lost.epoch() > epoch || lost.epoch() == identity.epoch());
  });
}

auto CompareEpochs(const wire::ClusterIdentity& first, const wire::ClusterIdentity& second) {
  return std::pair(first.epoch(), first.epoch_id()) <=>
         std::pair(second.epoch(), second.epoch_id());
}

bool KnowsAllStorageNodes(const wire::EpochSummary& later, const wire::EpochSummary& earlier) {
  return std::ranges::all_of(earlier.storage_nodes(), [&](const NodeId& node) {
    return std::ranges::count(later.storage_nodes(), node) > 0 ||
           std::ranges::count(later.other_nodes(), node) > 0;
  });
}

}  // namespace

IdentityCheck::IdentityCheck(ReplicationContext& context, CatalogLease& lease)
    : context_(context), lease_(lease) {
  if (context_.store.GetVoterState().superseding_epoch() != 0)
    context_.rejoin_request = {.reason = "a recovery declared this node lost"};
}

bool IdentityCheck::AdmitSender(const NodeId& sender, const wire::Envelope& envelope) {
  const wire::ClusterIdentity& identity = envelope.identity();
  const wire::ClusterIdentity& own = context_.storage_set.GetConfiguration().identity();
  if (context_.store.GetVoterState().superseding_epoch() != 0) return false;
  if (identity.cluster_id() == 0) {
    peer_epoch_ids_.erase(sender);
    return true;
  }
  if (own.cluster_id() == 0) {
    AdoptFirstIdentity(identity);
    return true;
  }
  if (identity.cluster_id() != own.cluster_id()) {
    LogIgnoredNode(sender, fmt::format("it belongs to cluster {:016x}, and this node to {:016x}",
                                       identity.cluster_id(), own.cluster_id()));
    return false;
  }
  if (context_.view.nodes.contains(sender)) peer_epoch_ids_[sender] = identity.epoch_id();
  const auto order = CompareEpochs(identity, own);
  if (std::is_eq(order)) return true;
  const uint64_t disk_id = envelope.has_disk_id()
                               ? envelope.disk_id()
                               : context_.directory.GetStatus(sender).state().disk_id();
  // The sender enters this epoch with the next message that it gets.
  if (std::is_lt(order) && std::ranges::count(own.initial_disk_ids(), disk_id) > 0) return true;
  if (!envelope.has_epoch_summary()) return false;
  if (std::is_gt(order) && CanEnterEpoch(identity)) {
    context_.storage_set.SetIdentity(identity);
    return true;
  }
  ResolveEpochConflict(sender, envelope);
  return false;
}

void IdentityCheck::AdoptFirstIdentity(const wire::ClusterIdentity& identity) {
  // An upgrade that this node missed did not merge its registry, which can be of any age.
  // A recovery that gave the cluster its ID takes the upgrade's place, and merges every survivor.
  if (!context_.store.GetVoterState().acceptor().has_decision() &&
      !(identity.was_created_by_recovery() &&
        IsSurvivor(context_.view.self, /*epoch=*/0, identity))) {
    context_.catalog.DropRegistryValues();
  }
  context_.store.EditVoterState().clear_acceptor();
  context_.storage_set.SetIdentity(identity);
}

bool IdentityCheck::CanEnterEpoch(const wire::ClusterIdentity& identity) const {
  const wire::VoterState& voter = context_.store.GetVoterState();
  if (!context_.store.GetStatus().is_loaded()) return false;
  if (identity.initial_disk_ids().empty())
    return IsSurvivor(context_.view.self, voter.configuration().identity().epoch(), identity);
  const auto is_listed = [&](uint64_t disk_id) {
    return std::ranges::count(identity.initial_disk_ids(), disk_id) > 0;
  };
  // A listed store can have been moved before it entered.
  return is_listed(context_.store.GetStatus().state().disk_id()) ||
         (voter.needs_catch_up() && std::ranges::any_of(voter.replaced_disk_ids(), is_listed));
}

void IdentityCheck::ResolveEpochConflict(const NodeId& sender, const wire::Envelope& envelope) {
  const wire::ClusterIdentity& own = context_.storage_set.GetConfiguration().identity();
  const wire::EpochSummary& summary = envelope.epoch_summary();
  const std::string cause = fmt::format(
      "this node (epoch {}) and node {} (epoch {}) continued from different copies of the "
      "cluster's data",
      own.epoch(), sender, envelope.identity().epoch());
  if (!IsStorageMember()) {
    if (!summary.has_lease() || lease_.IsHeld()) return;
    if (context_.storage_set.GetSlot() == 0)
      return context_.storage_set.SetIdentity(envelope.identity());
  } else {
    LogIgnoredNode(sender, cause);
    const bool is_sender_later = std::is_gt(CompareEpochs(envelope.identity(), own));
    const bool does_sender_prevail = is_sender_later
                                         ? KnowsAllStorageNodes(summary, BuildEpochSummary())
                                         : !KnowsAllStorageNodes(BuildEpochSummary(), summary);
    if (!does_sender_prevail) return;
    lease_.SuspendForPrevailingNode(sender);
    // An earlier epoch without a majority cannot serve, so an administrator has to merge it.
    if (!is_sender_later && !summary.has_lease()) return;
  }
  context_.rejoin_request = {.reason = cause,
                             .identity = envelope.identity(),
                             .sets_store_aside = context_.store.GetStatus().is_loaded()};
}

bool IdentityCheck::IsStorageMember() const {
  return context_.store.GetStatus().is_loaded() &&
         context_.storage_set.GetMembers().contains(context_.view.self);
}

wire::EpochSummary IdentityCheck::BuildEpochSummary() const {
  const wire::Configuration& configuration = context_.storage_set.GetConfiguration();
  std::set<NodeId> other_nodes = context_.catalog.GetRemovedNodes();
  other_nodes.insert(configuration.excluded_nodes().begin(), configuration.excluded_nodes().end());
  for (const auto& member : configuration.member_keys()) other_nodes.insert(member.node_id());
  for (const auto& lost : configuration.identity().lost_nodes()) other_nodes.insert(lost.node_id());
  wire::EpochSummary summary;
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    summary.add_storage_nodes(node);
    other_nodes.erase(node);
  }
  summary.mutable_other_nodes()->Add(other_nodes.begin(), other_nodes.end());
  summary.set_has_lease(lease_.IsHeld());
  return summary;
}

void IdentityCheck::LogIgnoredNode(const NodeId& node, const std::string& cause) {
  if (reported_nodes_.size() >= kMaxReportedNodeCount || !reported_nodes_.insert(node).second)
    return;
  context_.core.outbox.log_entries.push_back(
      {LogEntry::Level::kError, fmt::format("Node {} is ignored: {}", node, cause)});
}

void IdentityCheck::StampOutgoingMessages() {
  const wire::ClusterIdentity& own = context_.storage_set.GetConfiguration().identity();
  const wire::StoreStatus& status = context_.store.GetStatus();
  for (OutgoingMessage& message : context_.core.outbox.messages) {
    wire::Envelope& envelope = message.envelope;
    wire::ClusterIdentity& identity = *envelope.mutable_identity();
    const auto peer = peer_epoch_ids_.find(message.destination);
    if (peer != peer_epoch_ids_.end() && peer->second == own.epoch_id()) {
      identity.set_cluster_id(own.cluster_id());
      identity.set_epoch(own.epoch());
      identity.set_epoch_id(own.epoch_id());
    } else {
      identity = own;
      envelope.set_disk_id(status.is_loaded() ? status.state().disk_id() : 0);
      if (IsStorageMember()) *envelope.mutable_epoch_summary() = BuildEpochSummary();
    }
  }
}

}  // namespace seqsplit
