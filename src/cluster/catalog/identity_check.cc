#include "cluster/catalog/identity_check.h"

#include <algorithm>

namespace seqsplit {
namespace {

constexpr size_t kMaxReportedNodeCount = 1024;

// `epoch` is that of the node's store.
bool IsSurvivor(const NodeId& node, uint32_t epoch, const wire::ClusterIdentity& identity) {
  if (std::ranges::count(identity.surviving_nodes(), node) > 0) return true;
  if (identity.lost_nodes().empty() || epoch < identity.first_listed_epoch()) return false;
  // The node that ran `seqsplit recover` lists no survivor that joined while it was off.
  return std::ranges::none_of(identity.lost_nodes(), [&](const wire::LostNode& lost) {
    return lost.node_id() == node && (lost.epoch() > epoch || lost.epoch() == identity.epoch());
  });
}

}  // namespace

bool IdentityCheck::AdmitSender(const NodeId& sender, const wire::ClusterIdentity& identity) {
  const wire::VoterState& voter = context_.store.GetVoterState();
  const wire::ClusterIdentity& own = voter.configuration().identity();
  if (voter.superseding_epoch() != 0) return false;
  if (identity.cluster_id() == 0) return true;
  if (own.cluster_id() == 0) {
    // An upgrade that this node missed did not merge its registry, which can be of any age.
    // A recovery that gave the cluster its ID takes the upgrade's place, and merges every survivor.
    const bool is_recovered_upgrade = identity.was_created_by_recovery();
    if (is_recovered_upgrade && identity.surviving_nodes().empty()) return false;
    if (!voter.acceptor().has_decision() &&
        !(is_recovered_upgrade && IsSurvivor(context_.view.self, /*epoch=*/0, identity))) {
      context_.catalog.DropRegistryValues();
    }
    context_.storage_set.AdoptIdentity(identity);
    return true;
  }
  if (identity.cluster_id() != own.cluster_id()) {
    if (reported_nodes_.size() < kMaxReportedNodeCount && reported_nodes_.insert(sender).second) {
      context_.core.outbox.log_entries.push_back(
          {LogEntry::Level::kError,
           fmt::format(
               "Node {} is ignored: it belongs to cluster {:016x}, and this node to {:016x}",
               sender, identity.cluster_id(), own.cluster_id())});
    }
    return false;
  }
  const auto order =
      std::pair(identity.epoch(), identity.epoch_id()) <=> std::pair(own.epoch(), own.epoch_id());
  return std::is_eq(order) || (std::is_gt(order) && AdmitLaterEpoch(identity));
}

bool IdentityCheck::AdmitLaterEpoch(const wire::ClusterIdentity& identity) {
  if (identity.surviving_nodes().empty()) return false;  // The next heartbeat lists them.
  const NodeId& self = context_.view.self;
  if (IsSurvivor(self, context_.storage_set.GetConfiguration().identity().epoch(), identity) ||
      !context_.view.nodes.at(self).stores_records) {
    // Survivors can be a majority before the node that ran the recovery has caught up.
    context_.catalog.RaiseRegistryVersions(context_.core.unix_ms);
    context_.storage_set.AdoptIdentity(identity);
    return true;
  }
  context_.store.EditVoterState().set_superseding_epoch(identity.epoch());
  context_.storage_set.AdoptIdentity(context_.storage_set.GetConfiguration().identity());
  is_saving_stop_ = true;
  context_.store.FlushWrites([this](bool) { is_saving_stop_ = false; });
  return false;
}

void IdentityCheck::StampOutgoingMessages() {
  for (OutgoingMessage& message : context_.core.outbox.messages) {
    wire::Envelope& envelope = message.envelope;
    *envelope.mutable_identity() = context_.storage_set.GetConfiguration().identity();
    if (!envelope.has_membership() && !envelope.replication().has_sync_request()) {
      envelope.mutable_identity()->clear_surviving_nodes();
      envelope.mutable_identity()->clear_lost_nodes();
    }
  }
}

std::optional<Error> IdentityCheck::GetStopReason() const {
  const uint32_t epoch = context_.store.GetVoterState().superseding_epoch();
  if (epoch == 0 || is_saving_stop_) return std::nullopt;
  return Error{
      ErrorCode::kConflict,
      fmt::format("`seqsplit recover` started epoch {} of the cluster without this node. Move "
                  "records.db* out of its data directory; it then joins as a new node",
                  epoch)};
}

}  // namespace seqsplit
