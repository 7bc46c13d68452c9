#include "cluster/replication/key_announcer.h"

namespace seqsplit {
namespace {

constexpr int kMaxVisitedRecordCount = 128;
// Commits wait for the votes before them in the receiver's store queue.
constexpr int kMaxPendingVoteCount = 16;

}  // namespace

void KeyAnnouncer::HandleOffer(const ReplyAddress& address, const wire::RecordIdList& offer) {
  wire::ReplicationMessage message;
  wire::RecordIdList& reply = *message.mutable_key_offer_reply();
  for (const std::string& response_id : offer.response_ids()) {
    const auto released = replica_.GetReleasedSummaries().find(response_id);
    bool is_known = replica_.GetRecords().contains(response_id);
    if (released != replica_.GetReleasedSummaries().end()) {
      const wire::RecordSummary summary = released->second.Unpack();
      is_known = !summary.metadata().idempotency_key().empty() && ProvesCommit(summary);
    }
    if (!is_known) reply.add_response_ids(response_id);
  }
  context_.messenger.Reply(address, std::move(message));
}

void KeyAnnouncer::HandleTick() {
  std::erase_if(passes_, [&](const auto& entry) {
    const auto& [node, pass] = entry;
    return !context_.directory.IsWritable(node) ||
           context_.messenger.GetEpoch(node) != pass.epoch ||
           context_.directory.GetStatus(node).state().disk_id() != pass.disk_id;
  });
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    if (node == context_.view.self || !context_.directory.IsWritable(node)) continue;
    if (!passes_.contains(node)) StartPass(node);
    Pass& pass = passes_.at(node);
    if (pass.pending_reply_count > 0) continue;
    if (!pass.requested_ids.empty()) {
      SendVotes(node, pass);
    } else if (pass.cursor) {
      SendOffer(node, pass);
    }
  }
}

void KeyAnnouncer::StartPass(const NodeId& node) {
  Pass& pass = passes_[node];
  pass.epoch = context_.messenger.GetEpoch(node);
  pass.disk_id = context_.directory.GetStatus(node).state().disk_id();
  pass.subscription =
      context_.messenger.Subscribe([&pass](const NodeId&, const wire::ReplicationMessage& reply) {
        --pass.pending_reply_count;
        const auto& ids = reply.key_offer_reply().response_ids();
        pass.requested_ids.insert(pass.requested_ids.end(), ids.begin(), ids.end());
      });
}

void KeyAnnouncer::SendOffer(const NodeId& node, Pass& pass) {
  const SummaryMap& records = replica_.GetRecords();
  wire::ReplicationMessage message;
  auto record = records.upper_bound(*pass.cursor);
  for (int count = 0; count < kMaxVisitedRecordCount && record != records.end();
       ++count, ++record) {
    pass.cursor = record->first;
    const wire::RecordSummary summary = record->second.Unpack();
    const bool is_committed =
        !summary.locations().empty() || summary.metadata().key_vote().is_committed();
    if (is_committed && !summary.metadata().idempotency_key().empty())
      message.mutable_key_offer_request()->add_response_ids(record->first);
  }
  if (record == records.end()) pass.cursor.reset();
  if (message.has_key_offer_request()) SendRequest(node, pass, std::move(message));
}

void KeyAnnouncer::SendVotes(const NodeId& node, Pass& pass) {
  while (!pass.requested_ids.empty() && pass.pending_reply_count < kMaxPendingVoteCount) {
    const auto record = replica_.GetRecords().find(pass.requested_ids.back());
    pass.requested_ids.pop_back();
    if (record == replica_.GetRecords().end()) continue;
    wire::ReplicationMessage message;
    *message.mutable_key_vote_request() = record->second.Unpack().metadata();
    message.mutable_key_vote_request()->mutable_key_vote()->set_is_committed(true);
    SendRequest(node, pass, std::move(message));
  }
}

void KeyAnnouncer::SendRequest(const NodeId& node, Pass& pass, wire::ReplicationMessage message) {
  message.set_request_id(pass.subscription.request_id);
  message.set_is_repair(true);
  ++pass.pending_reply_count;
  context_.messenger.Send(node, std::move(message));
}

}  // namespace seqsplit
