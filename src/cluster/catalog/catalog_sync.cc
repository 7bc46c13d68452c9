#include "cluster/catalog/catalog_sync.h"

#include <algorithm>

#include "cluster/catalog/ballot.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinExchangeInterval = milliseconds(500);
constexpr Duration kMaxExchangeInterval = milliseconds(1600);
static_assert(kCatalogLeaseDuration > kMaxExchangeInterval * 3 / 2 + kMaxSilenceTimeout,
              "a lease must outlast every silence that the failure detector tolerates");
constexpr Duration kExchangeIntervalPerMember = milliseconds(50);  // 20 exchanges a second.
constexpr Duration kRequestTimeout = std::chrono::seconds(5);
constexpr int kPageEntryCount = 500;
// Catalogs that still differ this long after their last change are compared in full.
constexpr Duration kFullComparisonDelay = std::chrono::seconds(10);

}  // namespace

CatalogSync::CatalogSync(ReplicationContext& context, RepairPredicate is_repaired_up_to,
                         PendingRepairPredicate has_pending_repairs)
    : context_(context),
      is_repaired_up_to_(std::move(is_repaired_up_to)),
      has_pending_repairs_(std::move(has_pending_repairs)),
      quarantine_end_time_(context.core.now + kCatalogLeaseDuration) {}

void CatalogSync::HandleTick() {
  // A removed node stays until its grant ends, so that a change waits for its lease too.
  std::erase_if(peers_, [&](const auto& entry) {
    return !context_.view.nodes.contains(entry.first) &&
           entry.second.grant_end_time.value_or(quarantine_end_time_) <= context_.core.now;
  });
  for (const auto& [node, member] : context_.view.nodes) {
    if (node != context_.view.self) PollPeer(node, peers_[node]);
  }
  UpdateRestoredState();
}

void CatalogSync::DetectRetirement() {
  const uint64_t retired_digest = context_.storage_set.GetRetiredDigest();
  if (context_.storage_set.GetSlot() == 0) return;
  if (context_.store.GetStatus().state().retired_digest() == retired_digest) {
    if (!context_.storage_set.IsJoint())
      blob_commit_machine_count_ = context_.storage_set.GetBlobCommitMachineCount();
    return;
  }
  context_.store.MarkUnrestored(retired_digest, context_.storage_set.FindHandover(),
                                blob_commit_machine_count_);
  restoration_id_ = 0;
  for (auto& [node, peer] : peers_) peer.request_id.reset();
}

bool CatalogSync::IsYielding() const {
  return std::ranges::any_of(yield_end_times_,
                             [&](const auto& entry) { return context_.core.now < entry.second; });
}

uint64_t CatalogSync::RequestExchange(const NodeId& node) {
  if (node == context_.view.self) return 0;
  Peer& peer = peers_[node];
  const uint64_t number = peer.started_exchange_count + 1;
  peer.next_exchange_time = context_.core.now;
  PollPeer(node, peer);
  return number;
}

bool CatalogSync::HasCompletedExchange(const NodeId& node, uint64_t number) const {
  const CatalogExchange* exchange = FindExchange(node);
  return number <= (exchange == nullptr ? 0 : exchange->number);
}

const CatalogExchange* CatalogSync::FindExchange(const NodeId& node) const {
  const auto peer = peers_.find(node);
  if (peer == peers_.end()) return nullptr;
  const std::optional<CatalogExchange>& exchange = peer->second.exchange;
  return exchange ? &*exchange : nullptr;
}

void CatalogSync::AppendGrants(wire::QuorumReply& reply) const {
  const auto append_grant = [&](const NodeId& node, Instant end_time, uint64_t process_id) {
    if (end_time <= context_.core.now) return;
    wire::LeaseGrant& grant = *reply.add_grants();
    grant.set_node(node);
    grant.set_process_id(process_id);
    grant.set_remaining_us((end_time - context_.core.now).count());
  };
  for (const auto& [node, peer] : peers_) {
    append_grant(node, peer.grant_end_time.value_or(quarantine_end_time_), peer.grant_process_id);
  }
  // An earlier process can have answered a node just before its removal.
  for (const NodeId& node : context_.catalog.GetRemovedNodes()) {
    append_grant(node, quarantine_end_time_, /*process_id=*/0);
  }
}

void CatalogSync::PollPeer(const NodeId& node, Peer& peer) {
  const Instant now = context_.core.now;
  // A late reply of a peer that counts as unreachable still renews the lease.
  if (!context_.view.IsReachable(node)) {
    peer.next_exchange_time = now;
    peer.request_time = now - kRequestTimeout;
    return;
  }
  if (const ConnectionEpoch epoch = context_.messenger.GetEpoch(node); epoch != peer.epoch) {
    peer.epoch = epoch;
    peer.request_id.reset();
    peer.next_exchange_time = now;
  }
  const bool is_due = peer.request_id
                          ? now >= peer.request_time + kRequestTimeout
                          : now >= peer.next_exchange_time ||
                                peer.announced_sequence != context_.store.GetStatus().sequence();
  if (!is_due) return;
  const Duration interval =
      std::clamp<Duration>(kExchangeIntervalPerMember * std::ssize(context_.view.nodes),
                           kMinExchangeInterval, kMaxExchangeInterval);
  ++peer.started_exchange_count;
  peer.first_reply.reset();
  peer.exchange_disk_id = context_.store.GetStatus().state().disk_id();
  peer.exchange_registry_drop_count = context_.catalog.GetRegistryDropCount();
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
  // Only a node that was away can have missed a marker, and so needs the time at which it expired.
  const bool was_away =
      !peer.exchange || context_.core.now >= peer.exchange->start_time + kCatalogLeaseDuration;
  *request.mutable_status() = BuildStatus(/*includes_unix_time=*/was_away);
  request.set_restoration_id(restoration_id_);
  request.set_has_checked_position(peer.has_checked_position);
  request.set_digest(context_.catalog.GetDigest());
  if (first_bucket) {
    request.set_first_bucket(*first_bucket);
    for (int bucket = 0; bucket < Catalog::kBucketCount; ++bucket) {
      request.add_bucket_digests(context_.catalog.GetBucketDigest(bucket));
    }
    if (peer.exchange && context_.core.now < peer.change_time + kFullComparisonDelay &&
        peer.exchange->registry_drop_count == context_.catalog.GetRegistryDropCount()) {
      request.set_known_process_id(peer.exchange->status.process_id());
      request.set_known_change_count(peer.exchange->peer_change_count);
    }
  }
  context_.messenger.Send(node, std::move(message));
}

void CatalogSync::HandleRequest(const ReplyAddress& address, const wire::SyncRequest& request) {
  MergeStatus(address.node, request.status());
  Peer& peer = peers_[address.node];
  peer.grant_end_time = context_.core.now + kCatalogLeaseDuration;
  peer.grant_process_id = request.status().process_id();
  if (request.status().slot() > context_.storage_set.GetSlot() ||
      (IsVoting(request.status()) && !(peer.exchange && IsVoting(peer.exchange->status)))) {
    RequestExchange(address.node);
  }
  wire::ReplicationMessage message;
  wire::SyncReply& reply = *message.mutable_sync_reply();
  *reply.mutable_status() = BuildStatus(request.status().state().latest_unix_ms() != 0 ||
                                        request.digest() != context_.catalog.GetDigest());
  // Positions are recorded from requests only, and every node sends 20 replies a second.
  reply.mutable_status()->mutable_state()->clear_run_id();
  reply.set_change_count(context_.catalog.GetChangeCount());
  DescribeVoterState(address.node, request, reply);
  reply.set_has_pending_repairs(
      context_.storage_set.GetMembers().size() <= kReplicaCount &&
      has_pending_repairs_(address.node, request.status().state().disk_id()));
  if (request.digest() == context_.catalog.GetDigest()) {
    reply.set_is_complete(true);
    // With an equal slot, this node knows of every removal that the requester does.
    if (request.restoration_id() != 0 &&
        request.status().slot() == context_.storage_set.GetSlot()) {
      if (std::exchange(peer.restoration_id, request.restoration_id()) !=
          request.restoration_id()) {
        peer.restoration_start_time = context_.core.now;
      }
      reply.set_is_repair_complete(is_repaired_up_to_(peer.restoration_start_time));
    }
  } else if (request.bucket_digests_size() == Catalog::kBucketCount) {
    const uint64_t known_change_count = request.known_process_id() == reply.status().process_id()
                                            ? request.known_change_count()
                                            : 0;
    int bucket = std::max(0, request.first_bucket());
    for (; bucket < Catalog::kBucketCount && message.catalog_entries_size() < kPageEntryCount;
         ++bucket) {
      if (request.bucket_digests(bucket) == context_.catalog.GetBucketDigest(bucket)) continue;
      context_.catalog.AppendBucket(bucket, known_change_count, *message.mutable_catalog_entries());
    }
    reply.set_next_bucket(bucket);
    reply.set_is_complete(bucket >= Catalog::kBucketCount);
  }
  context_.messenger.Reply(address, std::move(message));
}

void CatalogSync::DescribeVoterState(const NodeId& node, const wire::SyncRequest& request,
                                     wire::SyncReply& reply) {
  const wire::StoreStatus& status = request.status();
  const wire::VoterState& voter = context_.store.GetVoterState();
  // The known position is the evidence of a rollback, so it stays until its node has seen it.
  const auto known = voter.peer_positions().find(node);
  if (known != voter.peer_positions().end() && !request.has_checked_position()) {
    *reply.mutable_known_position() = known->second;
  } else if (status.is_loaded() && status.state().version() > 0 &&
             !status.state().is_outdated_copy()) {
    context_.store.RecordPeerPosition(node, status);
  }
  if (status.slot() < voter.configuration().slot())
    *reply.mutable_configuration() = voter.configuration();
  if (status.needs_catch_up() && voter.has_acceptor() &&
      context_.storage_set.GetMembers().contains(node)) {
    *reply.mutable_acceptor() = voter.acceptor();
  }
}

void CatalogSync::HandleReply(const NodeId& sender, const wire::ReplicationMessage& message) {
  const auto found = peers_.find(sender);
  if (found == peers_.end() || found->second.request_id != message.request_id()) return;
  Peer& peer = found->second;
  const wire::SyncReply& reply = message.sync_reply();
  peer.request_id.reset();
  MergeStatus(sender, reply.status());
  if (reply.has_known_position()) {
    context_.store.DetectRollback(reply.known_position(), context_.random() | 1);
    peer.next_exchange_time = context_.core.now;
  }
  peer.has_checked_position = true;
  peer.has_completed_repairs |= reply.is_repair_complete();
  if (!peer.first_reply) peer.first_reply = reply;
  const std::pair change_counts(reply.change_count(), context_.catalog.GetChangeCount());
  if (std::exchange(peer.change_counts, change_counts) != change_counts)
    peer.change_time = context_.core.now;
  if (!reply.is_complete()) {
    SendRequest(sender, peer, reply.next_bucket());
    return;
  }
  CompleteExchange(peer, *peer.first_reply);
  PollPeer(sender, peer);
}

// Only the first reply's configuration is covered: a later one can have entries in earlier pages.
void CatalogSync::CompleteExchange(Peer& peer, const wire::SyncReply& first_reply) {
  peer.exchange = {peer.exchange_start_time,
                   peer.started_exchange_count,
                   peer.exchange_disk_id,
                   first_reply.status(),
                   first_reply.has_pending_repairs(),
                   first_reply.change_count(),
                   peer.exchange_registry_drop_count};
  context_.storage_set.AdoptConfiguration(first_reply.configuration());
  if (first_reply.has_acceptor() && context_.store.GetStatus().needs_catch_up() &&
      first_reply.status().slot() == context_.storage_set.GetSlot()) {
    MergeAcceptorState(first_reply.acceptor(), *context_.store.EditVoterState().mutable_acceptor());
  }
}

void CatalogSync::MergeStatus(const NodeId& node, const wire::StoreStatus& status) {
  context_.clock.MergeTime(status.state().cluster_time_ms());
  context_.clock.MergeUnixTime(status.state().latest_unix_ms());
  context_.directory.Update(node, status);
}

wire::StoreStatus CatalogSync::BuildStatus(bool includes_unix_time) const {
  wire::StoreStatus status = context_.store.GetStatus();
  status.mutable_state()->set_cluster_time_ms(context_.clock.GetTimeMs());
  status.mutable_state()->set_latest_unix_ms(
      includes_unix_time ? std::max<int64_t>(1, context_.clock.GetLatestUnixMs()) : 0);
  return status;
}

// A store that has every write of its node lacks only the copies of retired nodes. A restored peer
// shows that every other node has replaced those, so two show that all have.
bool CatalogSync::HasJoinedDuringOutage() const {
  const std::set<NodeId>& members = context_.storage_set.GetMembers();
  const wire::StorageNode* entry =
      FindStorageNode(context_.storage_set.GetConfiguration().nodes(), context_.view.self);
  const auto is_reachable = [&](const NodeId& node) { return context_.view.IsReachable(node); };
  const auto is_restored = [&](const NodeId& node) { return context_.directory.IsRestored(node); };
  return entry != nullptr &&
         entry->joining_disk_id() == context_.store.GetStatus().state().disk_id() &&
         !std::ranges::all_of(members, is_reachable) &&
         std::ranges::count_if(members, is_restored) >= 2;
}

// A list of files tolerates more missing stores in a larger cluster, so the files of the smaller
// one need their third copies first.
bool CatalogSync::CanSkipRestoration() const {
  const StorageSet& storage_set = context_.storage_set;
  std::set<NodeId> earlier_members = storage_set.GetMembers();
  std::erase_if(earlier_members, [&](const NodeId& node) {
    return context_.view.IsReachable(node) && !context_.directory.IsRestored(node);
  });
  return HasJoinedDuringOutage() && storage_set.GetBlobCommitMachineCount(earlier_members) ==
                                        storage_set.GetBlobCommitMachineCount();
}

bool CatalogSync::IsExemptFromRestoration(const NodeId& node) const {
  // Each record of a single absent member has another holder, which repairs it.
  const auto is_only_absent = [&](const NodeId& member) {
    return context_.view.IsReachable(member) == (member != node);
  };
  if (std::ranges::all_of(context_.storage_set.GetMembers(), is_only_absent) &&
      HasJoinedDuringOutage())
    return true;
  const wire::Handover* handover = context_.storage_set.FindHandover();
  return handover != nullptr && context_.store.GetVoterState().was_restored_before_handover() &&
         !context_.store.GetStatus().state().is_copy() && !context_.view.IsReachable(node) &&
         std::ranges::count(handover->absent_nodes(), node) > 0;
}

void CatalogSync::UpdateRestoredState() {
  if (context_.store.GetStatus().state().is_restored()) return;
  const NodeId& self = context_.view.self;
  if (!context_.storage_set.IsAdmitted(self)) return;
  const std::set<NodeId>& members = context_.storage_set.GetMembers();
  if (CanSkipRestoration()) {
    restoration_id_ = 0;
    return context_.store.MarkRestored();
  }
  bool has_storage_peer = false;
  bool have_all_answered = std::ranges::all_of(members, [&](const NodeId& node) {
    return context_.view.nodes.contains(node) || IsExemptFromRestoration(node);
  });
  bool have_all_repaired = true;
  for (const auto& [node, peer] : peers_) {
    const bool is_member = members.contains(node) && !IsExemptFromRestoration(node);
    has_storage_peer |= is_member;
    if (is_member || context_.view.IsReachable(node))
      have_all_answered &= peer.exchange.has_value();
    if (is_member) have_all_repaired &= peer.has_completed_repairs;
  }
  if (!has_storage_peer || !have_all_answered) return;
  if (restoration_id_ != 0 && have_all_repaired && is_repaired_up_to_(restoration_start_time_)) {
    restoration_id_ = 0;
    context_.store.MarkRestored();
  } else if (restoration_id_ == 0) {
    restoration_id_ = context_.random() | 1;
    restoration_start_time_ = context_.core.now;
    for (auto& [node, peer] : peers_) {
      peer.has_completed_repairs = false;
      peer.next_exchange_time = context_.core.now;
    }
  }
}

}  // namespace seqsplit
