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

wire::CatalogEntry BuildKeyDeletionMarker(const ReplicationContext& context,
                                          wire::RecordMetadata record) {
  record.set_response_id(FormatKeyDeletionKey(record));
  record.set_created_unix_ms(std::max(record.created_unix_ms(), context.core.unix_ms));
  record.set_retention_ms(context.clock.GetRetentionMs());
  return context.catalog.BuildMarker(wire::CatalogEntry::KEY_DELETION, record, std::nullopt);
}

int64_t GetKeyDeletionVersion(const Catalog& catalog, const wire::RecordMetadata& record) {
  const wire::CatalogEntry* marker =
      catalog.Find(wire::CatalogEntry::KEY_DELETION, FormatKeyDeletionKey(record));
  return marker != nullptr ? marker->version() : 0;
}

KeyResolution::KeyResolution(ReplicationContext& context, wire::RecordMetadata record,
                             Purpose purpose)
    : context_(context),
      record_(std::move(record)),
      purpose_(purpose),
      broadcast_(context, Broadcast::Audience::kStorageSet, BuildVoteQuery(record_)) {}

std::optional<Result<KeyOutcome>> KeyResolution::Poll(const RecordWriter* writer) {
  if (context_.catalog.IsErased(record_)) return KeyOutcome::kDeleted;
  if (decision_) return PollDecision(writer);
  const bool has_all_replies = broadcast_.Poll();
  bool is_superseded = false;
  for (const auto& [node, message] : broadcast_.GetReplies()) {
    for (const wire::RecordMetadata& record : message.key_vote_reply().records()) {
      const wire::KeyVote& vote = record.key_vote();
      if (record.response_id() == record_.response_id()) {
        if (vote.is_decided()) return KeyOutcome::kResponse;
        is_superseded |= vote.is_superseded();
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
  const bool is_deleted = PrecedesKeyDeletion(context_.catalog, record_);
  if (is_superseded || is_deleted) {
    // If lost votes gave the key two responses, an absent store can know this one as decided.
    if (is_cleanup && !std::ranges::includes(voters.complete, context_.storage_set.GetMembers()))
      return MakeVoteError();
    return is_deleted ? KeyOutcome::kDeleted : KeyOutcome::kSuperseded;
  }
  if (purpose_ == Purpose::kList) return KeyOutcome::kResponse;
  if (writer == nullptr && !record_.key_vote().is_committed()) return MakeVoteError();
  decision_.emplace(context_, record_);
  return std::nullopt;
}

std::optional<Result<KeyOutcome>> KeyResolution::PollDecision(const RecordWriter* writer) {
  const std::optional<Result<std::string>> decided_id = decision_->Poll(writer);
  if (!decided_id) return std::nullopt;
  if (!*decided_id) return std::unexpected(decided_id->error());
  if (**decided_id == record_.response_id()) return KeyOutcome::kResponse;
  // The next cleanup reads the decision from every store.
  if (purpose_ == Purpose::kCleanup) return MakeVoteError();
  return KeyOutcome::kSuperseded;
}

std::unexpected<Error> KeyResolution::MakeVoteError() const {
  return MakeError(ErrorCode::kUnavailable,
                   "Too few storage nodes can vote on the Idempotency-Key of {}.",
                   record_.response_id());
}

}  // namespace seqsplit
