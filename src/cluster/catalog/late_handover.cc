#include "cluster/catalog/late_handover.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/catalog/restored_members.h"

namespace seqsplit {
namespace {

constexpr Duration kRequestInterval = std::chrono::milliseconds(500);
constexpr Duration kReplyTimeout = std::chrono::seconds(2);
constexpr Duration kWriteTimeout = std::chrono::seconds(30);

// Messenger sends nothing to a removed node.
void SendMessage(CoreContext& core, const NodeId& node, wire::LateHandoverMessage message) {
  OutgoingMessage& outgoing = core.outbox.messages.emplace_back();
  outgoing.destination = node;
  outgoing.lane = message.has_write_request() ? Lane::kRepair : Lane::kControl;
  *outgoing.envelope.mutable_late_handover() = std::move(message);
}

}  // namespace

void LateHandoverSender::HandleTick() {
  if (!lease_.IsRemovedAfterRestore()) return;
  if (phase_ != Phase::kOffer && context_.messenger.GetEpoch(target_) != target_epoch_)
    return SendOffers();
  if (context_.core.now < deadline_) return;
  phase_ == Phase::kIdle ? SendNextRecord() : SendOffers();
}

void LateHandoverSender::StartPhase(Phase phase, Duration timeout) {
  phase_ = phase;
  request_id_ = context_.messenger.AllocateRequestId();
  deadline_ = context_.core.now + timeout;
}

void LateHandoverSender::SendOffers() {
  // A reply to an earlier offer stays valid, so that a slow member is heard.
  if (phase_ != Phase::kOffer) StartPhase(Phase::kOffer, kRequestInterval);
  deadline_ = context_.core.now + kRequestInterval;
  wire::LateHandoverMessage request;
  request.set_offer(true);
  for (const NodeId& node : context_.storage_set.GetMembers()) SendRequest(node, request);
}

void LateHandoverSender::HandleReply(const NodeId& sender, const wire::LateHandoverMessage& reply) {
  if (!lease_.IsRemovedAfterRestore() || reply.request_id() != request_id_ ||
      !admission_.HasRecordedKey(sender)) {
    return;
  }
  const uint64_t disk_id = reply.accepting_disk_id();
  if (phase_ == Phase::kOffer) {
    if (disk_id == 0) return;
    target_ = sender;
    target_epoch_ = context_.messenger.GetEpoch(sender);
    target_disk_id_ = disk_id;
    return SendNextRecord();
  }
  if (sender != target_) return;
  if (disk_id != target_disk_id_) return StartPhase(Phase::kOffer, kRequestInterval);
  if (phase_ != Phase::kWrite) return StartPhase(Phase::kIdle, kRequestInterval);
  cursors_[disk_id] = pending_response_id_;
  SendNextRecord();
}

void LateHandoverSender::SendNextRecord() {
  const auto record = replica_.GetRecords().upper_bound(cursors_[target_disk_id_]);
  if (record == replica_.GetRecords().end()) {
    StartPhase(Phase::kCompletion, kReplyTimeout);
    wire::LateHandoverMessage request;
    request.set_completed_disk_id(target_disk_id_);
    return SendRequest(target_, std::move(request));
  }
  StartPhase(Phase::kWrite, kWriteTimeout);
  pending_response_id_ = record->first;
  context_.store.Submit(ReadStoredRecord{record->first},
                        [this, request_id = request_id_](StoreEvent event) {
                          if (request_id != request_id_ || !event.status) return;
                          if (!event.copy) {
                            cursors_[target_disk_id_] = pending_response_id_;
                            return SendNextRecord();
                          }
                          wire::LateHandoverMessage request;
                          request.mutable_write_request()->set_response_id(pending_response_id_);
                          *request.mutable_write_request()->mutable_copy() = *std::move(event.copy);
                          SendRequest(target_, std::move(request));
                        });
}

void LateHandoverSender::SendRequest(const NodeId& node, wire::LateHandoverMessage request) {
  if (node == context_.view.self || !admission_.HasRecordedKey(node)) return;
  request.set_request_id(request_id_);
  SendMessage(context_.core, node, std::move(request));
}

void LateHandoverReceiver::HandleTick() {
  std::optional<int64_t>& time_ms = context_.pending_handover_time_ms;
  if (ListPendingHandovers(context_.catalog).empty()) {
    time_ms.reset();
  } else if (!time_ms && lease_.IsHeld()) {  // With a lease, this node has the members' time.
    time_ms = context_.clock.GetTimeMs();
  }
}

void LateHandoverReceiver::HandleRequest(const NodeId& sender,
                                         const wire::LateHandoverMessage& request) {
  if (!context_.catalog.IsRemoved(sender) || !IsRestoredMember(context_.catalog, sender)) return;
  // With a lease, this node knows every deletion and the retention period.
  const bool can_store = lease_.IsHeld() && !context_.store.IsOverloaded() &&
                         !writing_nodes_.contains(sender) &&
                         context_.directory.IsLongTermReplica(context_.view.self);
  if (can_store && request.has_write_request())
    return StoreRecord(sender, request.request_id(), request.write_request());
  if (can_store && request.completed_disk_id() == context_.store.GetStatus().state().disk_id())
    CompleteHandover(sender);
  SendReply(sender, request.request_id(), can_store);
}

void LateHandoverReceiver::StoreRecord(const NodeId& sender, uint64_t request_id,
                                       wire::WriteRequest write) {
  completion_times_.erase(sender);
  wire::RecordMetadata& metadata = *write.mutable_copy()->mutable_metadata();
  if (metadata.response_id() != write.response_id() || context_.catalog.IsErased(metadata) ||
      context_.clock.IsExpired(metadata)) {
    return SendReply(sender, request_id, /*is_accepted=*/true);
  }
  // The votes on its key can be lost too, and their absence must not delete a delivered record.
  const bool is_decided = metadata.key_vote().is_decided();
  metadata.clear_key_vote();
  metadata.clear_requires_key_decision();
  if (is_decided) {
    metadata.mutable_key_vote()->set_is_committed(true);
    metadata.mutable_key_vote()->set_is_decided(true);
  }
  const int64_t age_ms = context_.clock.GetTimeMs() - metadata.created_cluster_time_ms();
  metadata.set_copy_delay_s(static_cast<uint32_t>(std::max<int64_t>(age_ms, 0) / 1000));
  write.clear_generation();
  writing_nodes_.insert(sender);
  replica_.StoreCopy(std::move(write),
                     [this, sender, request_id](wire::WriteReply::Outcome outcome) {
                       writing_nodes_.erase(sender);
                       // After a conflict the member's own copy stays.
                       SendReply(sender, request_id, outcome != wire::WriteReply::REJECTED);
                     });
}

void LateHandoverReceiver::CompleteHandover(const NodeId& sender) {
  const Instant time = completion_times_.try_emplace(sender, context_.core.now).first->second;
  if (!repair_.IsRepairedUpTo(time)) return;
  completion_times_.erase(sender);
  EndHandover(sender);
  context_.core.outbox.log_entries.push_back(
      {LogEntry::Level::kInfo,
       fmt::format("The removed node {} has handed its restored records over", sender)});
}

void LateHandoverReceiver::AcceptLoss() {
  for (const auto& [node, key_fingerprint] : ListPendingHandovers(context_.catalog))
    EndHandover(node);
}

void LateHandoverReceiver::EndHandover(const NodeId& node) {
  // The cluster time of `node` can be ahead, and later markers must cover its records too.
  context_.catalog.RaiseRegistryVersions(context_.core.unix_ms);
  context_.catalog.Merge(BuildRestoredMemberTombstones(context_.catalog, node));
}

void LateHandoverReceiver::SendReply(const NodeId& node, uint64_t request_id, bool is_accepted) {
  wire::LateHandoverMessage reply;
  reply.set_request_id(request_id);
  reply.set_accepting_disk_id(is_accepted ? context_.store.GetStatus().state().disk_id() : 0);
  SendMessage(context_.core, node, std::move(reply));
}

}  // namespace seqsplit
