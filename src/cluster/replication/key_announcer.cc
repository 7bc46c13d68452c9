#include "cluster/replication/key_announcer.h"

#include <algorithm>

#include "cluster/replication/key_quorum.h"

namespace seqsplit {
namespace {

constexpr int kMaxVisitedRecordCount = 128;
// Keyed requests can wait for a full pass, so it has larger batches.
constexpr int kFullPassBatchFactor = 8;
// Commits wait for the votes before them in the receiver's store queue.
constexpr int kMaxPendingVoteCount = 16;
constexpr Duration kReplyTimeout = std::chrono::seconds(10);
constexpr Duration kRetryDelay = std::chrono::seconds(1);

bool IsCommitted(const wire::RecordSummary& summary) {
  return !summary.locations().empty() || summary.metadata().key_vote().is_committed();
}

}  // namespace

void KeyAnnouncer::HandleOffer(const ReplyAddress& address, const wire::RecordIdList& offer) {
  wire::ReplicationMessage message;
  wire::RecordIdList& reply = *message.mutable_key_offer_reply();
  for (const std::string& response_id : offer.response_ids()) {
    bool is_known = false;
    if (const auto found = replica_.FindSummary(response_id)) {
      const wire::RecordSummary& summary = *found;
      const bool has_key = !summary.metadata().idempotency_key().empty();
      is_known = context_.store.GetStatus().lacks_key_votes()
                     ? has_key && summary.metadata().key_vote().is_decided()
                     : !summary.is_released() || (has_key && ProvesCommit(summary));
    }
    if (!is_known) reply.add_response_ids(response_id);
  }
  context_.messenger.Reply(address, std::move(message));
}

void KeyAnnouncer::HandleVotesSent(const NodeId& sender, const wire::KeyVotesSent& report) {
  reports_[sender] = report;
}

bool KeyAnnouncer::HasRestoredVotes() const {
  const wire::StoreStatus& status = context_.store.GetStatus();
  if (status.needs_catch_up() || !status.accepts_writes()) return false;
  const bool has_joined = AwaitsEarlierVotes(context_.storage_set, status);
  KeyVoters senders;
  bool has_all_peers = true;
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    const auto report = reports_.find(node);
    const bool has_report =
        report != reports_.end() && report->second.disk_id() == status.state().disk_id();
    if (has_report && report->second.is_complete()) {
      senders.complete.insert(node);
    } else if (has_joined && context_.view.IsReachable(node) &&
               AwaitsEarlierVotes(context_.storage_set, context_.directory.GetStatus(node))) {
      senders.joined.insert(node);
    }
    has_all_peers &= has_report || node == context_.view.self || context_.catalog.IsRemoved(node);
  }
  return has_all_peers || HasEarlierMajority(context_.storage_set, senders);
}

void KeyAnnouncer::HandleTick() {
  if (context_.store.GetStatus().lacks_key_votes() && HasRestoredVotes())
    context_.store.MarkKeyVotesRestored();
  std::erase_if(passes_, [&](const auto& entry) {
    const auto& [node, pass] = entry;
    const bool has_timed_out = pass.parameters.is_full && pass.pending_reply_count > 0 &&
                               context_.core.now >= pass.send_time + kReplyTimeout;
    return has_timed_out || !context_.directory.IsWritable(node) ||
           SelectParameters(node) != pass.parameters ||
           context_.core.now >= pass.restart_time.value_or(Instant::max());
  });
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    if (node == context_.view.self || !context_.directory.IsWritable(node)) continue;
    if (!passes_.contains(node)) StartPass(node);
    AdvancePass(node, passes_.at(node));
  }
}

KeyAnnouncer::PassParameters KeyAnnouncer::SelectParameters(const NodeId& node) const {
  const wire::StoreStatus& status = context_.directory.GetStatus(node);
  const wire::StoreStatus& own_status = context_.store.GetStatus();
  // By the end of the catch-up, the ballots that counted the lost store have reached the others.
  const bool is_full =
      status.lacks_key_votes() && !status.needs_catch_up() && own_status.is_loaded();
  return {.epoch = context_.messenger.GetEpoch(node),
          .disk_id = status.state().disk_id(),
          .is_full = is_full,
          .is_complete = is_full && IsVoting(own_status) && !own_status.lacks_key_votes()};
}

void KeyAnnouncer::StartPass(const NodeId& node) {
  Pass& pass = passes_[node];
  pass.parameters = SelectParameters(node);
  pass.subscription = context_.messenger.Subscribe(
      [this, &pass](const NodeId& sender, const wire::ReplicationMessage& reply) {
        --pass.pending_reply_count;
        const auto& ids = reply.key_offer_reply().response_ids();
        pass.requested_ids.insert(pass.requested_ids.end(), ids.begin(), ids.end());
        if (!pass.parameters.is_full) return;
        if (reply.key_vote_reply().has_failed())
          pass.restart_time = context_.core.now + kRetryDelay;
        if (!pass.requested_ids.empty()) AdvancePass(sender, pass);
      });
}

void KeyAnnouncer::AdvancePass(const NodeId& node, Pass& pass) {
  if (pass.pending_reply_count > 0 || pass.restart_time) return;
  if (!pass.requested_ids.empty()) {
    SendVotes(node, pass);
  } else if (pass.cursor) {
    SendOffer(node, pass);
  } else if (pass.parameters.is_full && context_.core.now >= pass.next_report_time) {
    pass.next_report_time = context_.core.now + kRetryDelay;
    wire::ReplicationMessage message;
    message.mutable_key_votes_sent()->set_disk_id(pass.parameters.disk_id);
    message.mutable_key_votes_sent()->set_is_complete(pass.parameters.is_complete);
    context_.messenger.Send(node, std::move(message));
  }
}

void KeyAnnouncer::SendOffer(const NodeId& node, Pass& pass) {
  const bool is_full = pass.parameters.is_full;
  wire::ReplicationMessage message;
  for (int count = 0; count < kMaxVisitedRecordCount * (is_full ? kFullPassBatchFactor : 1);
       ++count) {
    const auto summary = is_full ? replica_.FindNextSummary(pass.cursor.value())
                                 : replica_.GetRecords().FindNext(pass.cursor.value());
    if (!summary) {
      pass.cursor.reset();
      break;
    }
    pass.cursor = summary->metadata().response_id();
    if ((is_full || IsCommitted(*summary)) && !summary->metadata().idempotency_key().empty())
      message.mutable_key_offer_request()->add_response_ids(*pass.cursor);
  }
  if (message.has_key_offer_request()) SendRequest(node, pass, std::move(message));
}

void KeyAnnouncer::SendVotes(const NodeId& node, Pass& pass) {
  while (!pass.requested_ids.empty() && pass.pending_reply_count < kMaxPendingVoteCount) {
    const auto found = replica_.FindSummary(pass.requested_ids.back());
    pass.requested_ids.pop_back();
    if (!found) continue;
    const wire::RecordSummary& summary = *found;
    // The receiver does not reply to a vote without a key.
    if (summary.metadata().idempotency_key().empty()) continue;
    wire::ReplicationMessage message;
    *message.mutable_key_vote_request() = summary.metadata();
    message.mutable_key_vote_request()->mutable_key_vote()->set_is_committed(IsCommitted(summary) ||
                                                                             ProvesCommit(summary));
    SendRequest(node, pass, std::move(message));
  }
}

void KeyAnnouncer::SendRequest(const NodeId& node, Pass& pass, wire::ReplicationMessage message) {
  message.set_request_id(pass.subscription.request_id);
  message.set_is_repair(true);
  ++pass.pending_reply_count;
  pass.send_time = context_.core.now;
  context_.messenger.Send(node, std::move(message));
}

}  // namespace seqsplit
