#include "cluster/replication/key_resolution.h"

#include <algorithm>

#include "cluster/replication/key_quorum.h"

namespace seqsplit {
namespace {

// How long a majority without the decision waits for the other replies.
constexpr Duration kStragglerTimeout = std::chrono::milliseconds(200);
constexpr Duration kReplyTimeout = std::chrono::seconds(5);

// An empty vote only reads, so it does not disturb a gateway's ballot.
wire::ReplicationMessage BuildVoteQuery(const wire::RecordMetadata& record) {
  wire::ReplicationMessage message;
  *message.mutable_key_vote_request() = record;
  message.mutable_key_vote_request()->mutable_key_vote()->Clear();
  return message;
}

}  // namespace

KeyResolution::KeyResolution(ReplicationContext& context, wire::RecordMetadata record,
                             Purpose purpose)
    : context_(context),
      record_(std::move(record)),
      purpose_(purpose),
      broadcast_(context, Broadcast::Audience::kStorageSet, BuildVoteQuery(record_)) {}

std::optional<Result<bool>> KeyResolution::Poll(const RecordWriter* writer) {
  if (context_.catalog.IsErased(record_)) return false;
  if (decision_) return PollDecision(writer);
  const bool has_all_replies = broadcast_.Poll();
  bool is_superseded = false;
  for (const auto& [node, message] : broadcast_.GetReplies()) {
    for (const wire::RecordMetadata& record : message.key_vote_reply().records()) {
      const wire::KeyVote& vote = record.key_vote();
      if (record.response_id() == record_.response_id()) {
        if (vote.is_decided()) return true;
        if (vote.is_committed()) record_.mutable_key_vote()->set_is_committed(true);
      } else if (vote.is_decided()) {
        is_superseded |= !context_.catalog.IsErased(record) && !context_.clock.IsExpired(record);
      }
    }
  }
  const KeyVoters voters = ListKeyVoters(context_, broadcast_);
  const bool has_quorum = HasKeyQuorum(context_.storage_set, voters);
  const bool is_cleanup = purpose_ == Purpose::kCleanup;
  const Duration timeout = !has_quorum || is_cleanup ? kReplyTimeout : kStragglerTimeout;
  if (!has_all_replies && broadcast_.GetElapsedTime() < timeout) return std::nullopt;
  if (!has_quorum) return MakeVoteError();
  if (is_superseded) {
    // If lost votes gave the key two responses, an absent store can know this one as decided.
    if (is_cleanup && !std::ranges::includes(voters.complete, context_.storage_set.GetMembers()))
      return MakeVoteError();
    return false;
  }
  if (purpose_ == Purpose::kList) return true;
  if (writer == nullptr && !record_.key_vote().is_committed()) return MakeVoteError();
  decision_.emplace(context_, record_);
  return std::nullopt;
}

std::optional<Result<bool>> KeyResolution::PollDecision(const RecordWriter* writer) {
  const std::optional<Result<std::string>> decided_id = decision_->Poll(writer);
  if (!decided_id) return std::nullopt;
  if (!*decided_id) return std::unexpected(decided_id->error());
  if (**decided_id == record_.response_id()) return true;
  // The next cleanup reads the decision from every store.
  if (purpose_ == Purpose::kCleanup) return MakeVoteError();
  return false;
}

std::unexpected<Error> KeyResolution::MakeVoteError() const {
  return MakeError(ErrorCode::kUnavailable,
                   "Too few storage nodes can vote on the Idempotency-Key of {}.",
                   record_.response_id());
}

}  // namespace seqsplit
