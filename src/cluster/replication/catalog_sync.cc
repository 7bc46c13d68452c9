#include "cluster/replication/catalog_sync.h"

#include <algorithm>

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinExchangeInterval = milliseconds(500);
constexpr Duration kExchangeIntervalPerMember = milliseconds(50);  // Caps the rate at 20 a second.
constexpr Duration kCatchUpExchangeInterval = milliseconds(200);
constexpr Duration kRequestTimeout = std::chrono::seconds(5);
// The time that members get to connect after the first one has.
constexpr Duration kConnectionGracePeriod = std::chrono::seconds(1);
constexpr int kPageEntryCount = 500;

}  // namespace

CatalogSync::CatalogSync(ReplicationContext& context, bool joins_cluster,
                         RepairPredicate is_repaired_up_to)
    : context_(context),
      joins_cluster_(joins_cluster),
      is_repaired_up_to_(std::move(is_repaired_up_to)) {
  for (const auto& [node, member] : context.view.nodes) known_members_.insert(node);
}

void CatalogSync::AddSeed(const NodeId& node, bool is_only_seed) {
  seed_nodes_.insert(node);
  if (is_only_seed && node == context_.view.self) joins_cluster_ = false;
}

bool CatalogSync::HasLease() const {
  if (context_.view.nodes.size() == 1) return !joins_cluster_;
  return lease_end_time_ && context_.core.now < *lease_end_time_;
}

bool CatalogSync::HasSyncedWithSeed() const {
  return !joins_cluster_ || std::ranges::any_of(peers_, [&](const auto& entry) {
    return entry.second.synced_time && seed_nodes_.contains(entry.first);
  });
}

void CatalogSync::HandleTick() {
  std::erase_if(peers_,
                [&](const auto& entry) { return !context_.view.nodes.contains(entry.first); });
  for (const auto& [node, member] : context_.view.nodes) {
    if (node != context_.view.self) PollPeer(node, peers_[node]);
  }
  UpdateLease();
  UpdateRestoredState();
}

void CatalogSync::HandleRosterChange() {
  if (context_.store.GetStatus().state().retired_digest() != context_.roster.GetRetiredDigest()) {
    RestartRestoration();
  }
}

void CatalogSync::RestartRestoration() {
  context_.store.MarkUnrestored(context_.roster.GetRetiredDigest());
  restoration_id_ = 0;
  for (auto& [node, peer] : peers_) peer.request_id.reset();
}

void CatalogSync::PollPeer(const NodeId& node, Peer& peer) {
  const Instant now = context_.core.now;
  const ConnectionEpoch epoch = context_.messenger.GetEpoch(node);
  const bool is_reachable = context_.view.IsReachable(node);
  if (!is_reachable || epoch != peer.epoch) {
    peer.epoch = epoch;
    peer.request_id.reset();
    peer.next_exchange_time = now;
    peer.is_synced_since_contact = false;
  }
  if (!is_reachable || (peer.request_id && now < peer.request_time + kRequestTimeout)) return;
  const bool is_due = now >= peer.next_exchange_time ||
                      peer.announced_sequence != context_.store.GetStatus().sequence() ||
                      (!HasLease() && now >= peer.exchange_start_time + kCatchUpExchangeInterval);
  if (!is_due) return;
  const Duration interval = std::max<Duration>(
      kMinExchangeInterval, kExchangeIntervalPerMember * std::ssize(context_.view.nodes));
  peer.exchange_start_time = now;
  peer.next_exchange_time = now + interval / 2 + context_.DrawDuration(interval);
  SendRequest(node, peer, std::nullopt);
}

void CatalogSync::SendRequest(const NodeId& node, Peer& peer, std::optional<int> first_bucket) {
  peer.request_id = context_.messenger.AllocateRequestId();
  peer.request_time = context_.core.now;
  peer.announced_sequence = context_.store.GetStatus().sequence();
  wire::ReplicationMessage message;
  message.set_request_id(*peer.request_id);
  wire::SyncRequest& request = *message.mutable_sync_request();
  *request.mutable_status() = BuildStatus();
  request.set_restoration_id(restoration_id_);
  request.set_digest(context_.catalog.GetDigest());
  if (first_bucket) {
    request.set_first_bucket(*first_bucket);
    for (int bucket = 0; bucket < Catalog::kBucketCount; ++bucket) {
      request.add_bucket_digests(context_.catalog.GetBucketDigest(bucket));
    }
  }
  context_.messenger.Send(node, std::move(message));
}

void CatalogSync::HandleRequest(const ReplyAddress& address, const wire::SyncRequest& request) {
  MergeStatus(address.node, request.status());
  wire::ReplicationMessage message;
  wire::SyncReply& reply = *message.mutable_sync_reply();
  *reply.mutable_status() = BuildStatus();
  const wire::StoreState& previous_state = context_.directory.GetPreviousState(address.node);
  if (previous_state.disk_id() == request.status().state().disk_id()) {
    *reply.mutable_previous_state() = previous_state;
  }
  if (request.digest() == context_.catalog.GetDigest()) {
    reply.set_is_complete(true);
    // With equal catalogs, this node knows of every removal that the requester does.
    if (request.restoration_id() != 0) {
      Peer& peer = peers_[address.node];
      if (std::exchange(peer.restoration_id, request.restoration_id()) !=
          request.restoration_id()) {
        peer.restoration_start_time = context_.core.now;
      }
      reply.set_is_repair_complete(is_repaired_up_to_(peer.restoration_start_time));
    }
  } else if (request.bucket_digests_size() == Catalog::kBucketCount) {
    int bucket = std::max(0, request.first_bucket());
    for (; bucket < Catalog::kBucketCount && message.catalog_entries_size() < kPageEntryCount;
         ++bucket) {
      if (request.bucket_digests(bucket) == context_.catalog.GetBucketDigest(bucket)) continue;
      context_.catalog.AppendBucket(bucket, *message.mutable_catalog_entries());
    }
    reply.set_next_bucket(bucket);
    reply.set_is_complete(bucket >= Catalog::kBucketCount);
  }
  context_.messenger.Reply(address, std::move(message));
}

void CatalogSync::HandleReply(const NodeId& sender, const wire::ReplicationMessage& message) {
  const auto found = peers_.find(sender);
  if (found == peers_.end() || found->second.request_id != message.request_id()) return;
  Peer& peer = found->second;
  const wire::SyncReply& reply = message.sync_reply();
  peer.request_id.reset();
  MergeStatus(sender, reply.status());
  if (reply.has_previous_state()) {
    context_.store.DetectRollback(reply.previous_state(), context_.random() | 1);
  }
  peer.has_completed_repairs |= reply.is_repair_complete();
  if (!reply.is_complete()) {
    SendRequest(sender, peer, reply.next_bucket());
    return;
  }
  peer.synced_time = peer.exchange_start_time;
  peer.is_synced_since_contact = true;
  UpdateLease();
}

void CatalogSync::MergeStatus(const NodeId& node, const wire::StoreStatus& status) {
  context_.clock.MergeTime(status.state().cluster_time_ms());
  context_.directory.Update(node, status);
  // A joining node is restored only after this one has answered it. A new member that is restored
  // already therefore comes from a part of the cluster that this node's restoration left out.
  if (known_members_.insert(node).second && status.state().is_restored() &&
      context_.view.nodes.at(node).stores_records &&
      context_.store.GetStatus().state().is_restored()) {
    RestartRestoration();
  }
}

wire::StoreStatus CatalogSync::BuildStatus() const {
  wire::StoreStatus status = context_.store.GetStatus();
  status.mutable_state()->set_cluster_time_ms(context_.clock.GetTimeMs());
  return status;
}

bool CatalogSync::HasCompleteCatalog() const {
  const ClusterView& view = context_.view;
  const auto is_missing = [&](const auto& entry) {
    if (entry.first == view.self || !entry.second.stores_records) return false;
    const auto peer = peers_.find(entry.first);
    return !view.IsResponsive(entry.first) || peer == peers_.end() ||
           !peer->second.is_synced_since_contact;
  };
  return std::ranges::count_if(view.nodes, is_missing) < kCommitMachineCount;
}

void CatalogSync::UpdateLease() {
  const Instant now = context_.core.now;
  std::optional<Instant> latest_synced_time;
  bool lacks_member = false;
  bool lacks_reachable_member = false;
  bool has_restored_peer = false;
  bool has_unreadable_peer = false;
  for (const auto& [node, member] : context_.view.nodes) {
    if (node == context_.view.self) continue;
    const std::optional<Instant> synced_time = peers_[node].synced_time;
    if (synced_time && now < *synced_time + kLeaseDuration) {
      latest_synced_time = std::max(latest_synced_time, synced_time);
      const wire::StoreStatus& status = context_.directory.GetStatus(node);
      has_restored_peer |= member.stores_records && status.state().is_restored();
      has_unreadable_peer |=
          member.stores_records && !status.accepts_writes() && !status.state().is_restored();
    } else {
      lacks_member = true;
      lacks_reachable_member |= member.is_reachable;
    }
  }
  if (!latest_synced_time) {
    first_contact_time_.reset();
    return;
  }
  if (!HasLease()) {
    if (!first_contact_time_) first_contact_time_ = now;
    const bool is_in_grace_period = now < *first_contact_time_ + kConnectionGracePeriod;
    if (lacks_reachable_member || (lacks_member && is_in_grace_period)) return;
    // A peer that cannot read its store may have acknowledged a change that only the missing
    // member still has.
    if (lacks_member && has_unreadable_peer && !has_restored_peer) return;
  }
  first_contact_time_.reset();
  lease_end_time_ = *latest_synced_time + kLeaseDuration;
}

void CatalogSync::UpdateRestoredState() {
  if (context_.store.GetStatus().state().is_restored()) return;
  const NodeId& self = context_.view.self;
  if (!context_.roster.IsAdmitted(self) && context_.view.nodes.at(self).stores_records) return;
  bool has_storage_peer = false;
  bool have_all_answered = std::ranges::all_of(
      context_.roster.GetMembers(),
      [&](const auto& entry) { return context_.view.nodes.contains(entry.first); });
  bool have_all_repaired = true;
  for (const auto& [node, peer] : peers_) {
    const NodeView& member = context_.view.nodes.at(node);
    has_storage_peer |= member.stores_records;
    if (member.stores_records || member.is_reachable)
      have_all_answered &= peer.synced_time.has_value();
    if (member.stores_records) have_all_repaired &= peer.has_completed_repairs;
  }
  if (!has_storage_peer || !have_all_answered) return;
  if (restoration_id_ != 0 && have_all_repaired) {
    restoration_id_ = 0;
    context_.store.MarkRestored();
  } else if (restoration_id_ == 0) {
    restoration_id_ = context_.random() | 1;
    for (auto& [node, peer] : peers_) {
      peer.has_completed_repairs = false;
      peer.next_exchange_time = context_.core.now;
    }
  }
}

}  // namespace seqsplit
