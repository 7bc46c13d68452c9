#include "cluster/replication/key_resolution.h"

#include <set>

namespace seqsplit {
namespace {

// How long a majority without the decision waits for the other replies.
constexpr Duration kStragglerTimeout = std::chrono::milliseconds(200);
constexpr Duration kReplyTimeout = std::chrono::seconds(5);

}  // namespace

KeyResolution::KeyResolution(ReplicationContext& context, wire::RecordMetadata record,
                             bool is_final)
    : context_(context), record_(std::move(record)), is_final_(is_final) {
  SendVote(/*is_rejected=*/false);
}

// An empty vote only reads, so it does not disturb a gateway's ballot.
void KeyResolution::SendVote(bool is_rejected) {
  record_.clear_key_vote();
  record_.mutable_key_vote()->set_is_rejected(is_rejected);
  wire::ReplicationMessage message;
  *message.mutable_key_vote_request() = record_;
  broadcast_.emplace(context_, Broadcast::Audience::kStorageSet, std::move(message));
}

std::optional<Result<bool>> KeyResolution::Poll() {
  if (context_.catalog.IsErased(record_)) return false;
  if (decision_) return PollDecision();
  const bool has_all_replies = broadcast_->Poll();
  std::set<NodeId> voters;
  std::set<NodeId> opponents;  // Those of `voters` that have not accepted the record.
  bool is_accepted = false;
  for (const auto& [node, message] : broadcast_->GetReplies()) {
    const wire::KeyVote& vote = FindKeyVote(message.key_vote_reply(), record_.response_id());
    if (vote.is_decided()) return true;
    is_accepted |= vote.accepted_ballot() > 0;
    if (!CountsInQuorum(context_, message.key_vote_reply())) continue;
    voters.insert(node);
    if (vote.accepted_ballot() == 0) opponents.insert(node);
  }
  const Duration elapsed_time = broadcast_->GetElapsedTime();
  const bool has_quorum = context_.storage_set.HasQuorum(voters);
  if (!has_all_replies &&
      elapsed_time < (has_quorum && !is_final_ ? kStragglerTimeout : kReplyTimeout)) {
    return std::nullopt;
  }
  if (context_.storage_set.HasQuorum(opponents)) {
    if (!is_final_ || record_.key_vote().is_rejected()) return false;
    SendVote(/*is_rejected=*/true);
    return std::nullopt;
  }
  if (!is_accepted || !has_quorum) {
    return MakeError(ErrorCode::kUnavailable,
                     "No majority of the storage nodes can vote on the Idempotency-Key of {}.",
                     record_.response_id());
  }
  record_.mutable_key_vote()->set_is_committed(true);
  decision_.emplace(context_, record_);
  return std::nullopt;
}

std::optional<Result<bool>> KeyResolution::PollDecision() {
  const std::optional<Result<std::string>> decided_id = decision_->Poll(/*writer=*/nullptr);
  if (!decided_id) return std::nullopt;
  if (!*decided_id) return std::unexpected(decided_id->error());
  return **decided_id == record_.response_id();
}

}  // namespace seqsplit
