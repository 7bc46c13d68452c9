#include "cluster/replication/key_resolution.h"

#include <xxhash.h>

#include <algorithm>
#include <set>

namespace seqsplit {
namespace {

// How long a majority without the decision waits for the other replies.
constexpr Duration kStragglerTimeout = std::chrono::milliseconds(200);
constexpr Duration kReplyTimeout = std::chrono::seconds(5);

}  // namespace

uint64_t ComputeMembershipDigest(const StorageSet& storage_set) {
  uint64_t digest = storage_set.GetRetiredDigest();
  for (const NodeId& node : storage_set.GetMembers())
    digest = XXH3_64bits_withSeed(node.data(), node.size(), digest);
  return digest;
}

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
  const bool may_lack_votes = MayLackVotes();
  const bool awaits_all_replies = !has_quorum || is_final_ || may_lack_votes;
  if (!has_all_replies && elapsed_time < (awaits_all_replies ? kReplyTimeout : kStragglerTimeout))
    return std::nullopt;
  if (context_.storage_set.HasQuorum(opponents)) {
    if (may_lack_votes) return MakeVoteError();
    if (!is_final_ || record_.key_vote().is_rejected()) return false;
    SendVote(/*is_rejected=*/true);
    return std::nullopt;
  }
  if (!is_accepted || !has_quorum) return MakeVoteError();
  record_.mutable_key_vote()->set_is_committed(true);
  decision_.emplace(context_, record_);
  return std::nullopt;
}

std::optional<Result<bool>> KeyResolution::PollDecision() {
  const std::optional<Result<std::string>> decided_id = decision_->Poll(/*writer=*/nullptr);
  if (!decided_id) return std::nullopt;
  if (!*decided_id) return std::unexpected(decided_id->error());
  if (**decided_id == record_.response_id()) return true;
  if (MayLackVotes()) return MakeVoteError();
  return false;
}

bool KeyResolution::MayLackVotes() const {
  const auto has_voted = [&](const NodeId& node) {
    const auto reply = broadcast_->GetReplies().find(node);
    return reply != broadcast_->GetReplies().end() &&
           CountsInQuorum(context_, reply->second.key_vote_reply());
  };
  return record_.created_membership_digest() != ComputeMembershipDigest(context_.storage_set) &&
         !std::ranges::all_of(context_.storage_set.GetMembers(), has_voted);
}

std::unexpected<Error> KeyResolution::MakeVoteError() const {
  return MakeError(ErrorCode::kUnavailable,
                   "Too few storage nodes can vote on the Idempotency-Key of {}.",
                   record_.response_id());
}

}  // namespace seqsplit
