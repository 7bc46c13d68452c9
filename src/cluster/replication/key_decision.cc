#include "cluster/replication/key_decision.h"

#include <algorithm>

#include "cluster/failure_detector.h"
#include "cluster/replication/key_quorum.h"

namespace seqsplit {
namespace {

// The low bits of a ballot are random, so that two proposers do not have the same one.
constexpr uint64_t kBallotStep = uint64_t{1} << 44;
// The limit of a retry's random delay starts at this value, and doubles.
constexpr Duration kMinBackoff = std::chrono::milliseconds(20);
constexpr int kMaxBackoffDoublingCount = 5;
// After a ballot in which too few stores could vote.
constexpr Duration kQuorumRetryDelay = std::chrono::milliseconds(100);

}  // namespace

KeyDecision::KeyDecision(ReplicationContext& context, wire::RecordMetadata candidate)
    : context_(context),
      candidate_(std::move(candidate)),
      is_candidate_committed_(candidate_.key_vote().is_committed()),
      deadline_(context.core.now + kTimeout),
      greatest_ballot_(candidate_.key_vote().promised_ballot()) {
  StartBallot();
}

void KeyDecision::StartBallot() {
  retry_time_.reset();
  proposal_.reset();
  ballot_ = (greatest_ballot_ / kBallotStep + 1) * kBallotStep + context_.random() % kBallotStep;
  greatest_ballot_ = ballot_;
  wire::KeyVote vote;
  vote.set_promised_ballot(ballot_);
  SendVote(candidate_, vote);
}

// The delay lets another proposer, with round trips like this one's, complete its two phases.
void KeyDecision::ScheduleRetry(Duration min_delay) {
  const Duration limit = kMinBackoff * (1 << std::min(retry_count_++, kMaxBackoffDoublingCount));
  retry_time_ = context_.core.now + min_delay + context_.DrawDuration(limit);
}

void KeyDecision::SendVote(wire::RecordMetadata record, const wire::KeyVote& vote) {
  *record.mutable_key_vote() = vote;
  wire::ReplicationMessage message;
  *message.mutable_key_vote_request() = std::move(record);
  broadcast_.emplace(context_, Broadcast::Audience::kStorageSet, std::move(message));
}

std::string KeyDecision::AnnounceDecision(const wire::RecordMetadata& record) {
  std::string response_id = record.response_id();
  wire::KeyVote vote;
  vote.set_is_committed(true);
  vote.set_is_decided(true);
  SendVote(record, vote);
  return response_id;
}

std::optional<Result<std::string>> KeyDecision::Poll(const RecordWriter* writer) {
  if (writer != nullptr) {
    is_candidate_committed_ |= writer->GetCommittedCount().has_value();
    MergeActivityTime(writer->GetRecord().metadata(), candidate_);
  }
  if (retry_time_ && context_.core.now >= *retry_time_) StartBallot();
  const bool has_all_replies = broadcast_->Poll();
  const wire::RecordMetadata* latest = nullptr;  // The record with the greatest accepted ballot.
  for (const auto& [node, message] : broadcast_->GetReplies()) {
    for (const wire::RecordMetadata& record : message.key_vote_reply().records()) {
      const wire::KeyVote& vote = record.key_vote();
      greatest_ballot_ = std::max(greatest_ballot_, vote.promised_ballot());
      if (context_.catalog.IsErased(record) || context_.clock.IsExpired(record)) continue;
      if (vote.is_decided()) return AnnounceDecision(record);
      // The deletion of a response starts a new decision, without the earlier attempts.
      if (record.key_deletion_version() < candidate_.key_deletion_version()) continue;
      if (vote.accepted_ballot() > (latest == nullptr ? 0 : latest->key_vote().accepted_ballot()))
        latest = &record;
    }
  }
  if (context_.core.now >= deadline_) {
    return MakeError(ErrorCode::kUnavailable,
                     "No majority of the storage nodes stored the Idempotency-Key within {} s.",
                     kTimeout.count());
  }
  if (retry_time_) return std::nullopt;
  if (greatest_ballot_ > ballot_) {
    ScheduleRetry(std::min<Duration>(broadcast_->GetElapsedTime(), kMaxSilenceTimeout));
  } else if (!HasKeyQuorum(context_.storage_set, ListKeyVoters(context_, *broadcast_))) {
    if (has_all_replies) ScheduleRetry(kQuorumRetryDelay);
  } else if (proposal_) {
    return AnnounceDecision(*proposal_);
  } else if (latest != nullptr || is_candidate_committed_) {
    proposal_ = latest != nullptr ? *latest : candidate_;
    wire::KeyVote vote;
    vote.set_promised_ballot(ballot_);
    vote.set_accepted_ballot(ballot_);
    vote.set_is_committed(true);
    SendVote(*proposal_, vote);
  }
  return std::nullopt;
}

}  // namespace seqsplit
