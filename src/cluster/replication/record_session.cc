#include "cluster/replication/record_session.h"

#include "cluster/catalog/retention_entries.h"
#include "cluster/library_keys.h"
#include "cluster/listed_metadata.h"
#include "cluster/replication/broadcast.h"
#include "cluster/spans/document_keys.h"

namespace seqsplit {
namespace {

// Every unstreamed request with `store: false` leaves a deletion marker, which lasts for twice its
// record's retention_ms. The record has its own, shorter period; see ClusterClock.
constexpr int64_t kTemporaryMarkerLifetimeMs = 86'400'000;

}  // namespace

RecordSession::RecordSession(ReplicationContext& context, SharedHeader header,
                             uint64_t generation_id, std::vector<NodeId> compute_nodes)
    : context_(context),
      response_id_(header->response_id()),
      // No token waits for a file, so it takes the lane and the timeouts of a repair.
      purpose_(IsBlobPrincipal(header->principal()) ? RecordPurpose::kRepair
                                                    : RecordPurpose::kClient),
      header_(std::move(header)) {
  FoundRecord record;
  record.longest_copy.set_header(header_->SerializeAsString());
  wire::RecordMetadata& metadata = *record.longest_copy.mutable_metadata();
  metadata.set_response_id(response_id_);
  metadata.set_principal(header_->principal());
  metadata.set_idempotency_key(header_->idempotency_key());
  metadata.set_requires_key_decision(!header_->idempotency_key().empty() &&
                                     !header_->is_temporary());
  if (metadata.requires_key_decision()) {
    metadata.set_created_version_offset(context.catalog.GetVersionOffset());
  }
  if (!header_->idempotency_key().empty())
    metadata.set_key_deletion_version(GetKeyDeletionVersion(context.catalog, metadata));
  metadata.set_created_unix_ms(header_->created_unix_ms());
  const wire::ClusterIdentity& identity = context.storage_set.GetConfiguration().identity();
  metadata.set_generation_id(generation_id);
  metadata.set_created_cluster_id(identity.cluster_id());
  metadata.set_created_epoch(identity.epoch());
  metadata.set_created_cluster_time_ms(context.clock.GetTimeMs());
  metadata.set_created_setting_version(context.catalog.ComputeSettingVersion());
  const ListedMetadata listed = ParseListedMetadata(header_->api_metadata());
  metadata.set_conversation_hash(listed.conversation_hash);
  if (listed.conversation_hash != 0) metadata.set_has_turn_index(listed.has_turn_index);
  metadata.set_is_background(header_->is_background());
  metadata.set_is_temporary(header_->is_temporary());
  if (header_->is_temporary()) *metadata.mutable_context_erasure() = BuildContextErasure(*header_);
  if (const std::optional<int64_t> retention_ms =
          SelectOriginalRetentionMs(context, header_->principal()))
    metadata.set_retention_ms(*retention_ms);
  if (header_->is_temporary() &&
      (metadata.retention_ms() == 0 || metadata.retention_ms() > kTemporaryMarkerLifetimeMs / 2))
    metadata.set_retention_ms(kTemporaryMarkerLifetimeMs / 2);
  writer_.emplace(context, std::move(record), purpose_, std::move(compute_nodes));
}

RecordSession::RecordSession(ReplicationContext& context, std::string response_id,
                             RecordPurpose purpose, bool resolves_key)
    : context_(context),
      response_id_(std::move(response_id)),
      purpose_(purpose),
      resolves_key_(resolves_key && purpose != RecordPurpose::kRepair) {
  StartLookup();
}

void RecordSession::StartLookup() {
  writer_.reset();
  had_final_length_ = context_.catalog.FindFinalLength(response_id_).has_value();
  lookup_.emplace(context_, response_id_, purpose_);
}

void RecordSession::PollFinalLength() {
  const wire::RecordCopy& record = writer_->GetRecord();
  if (const std::optional<int> final_length = context_.catalog.FindFinalLength(response_id_)) {
    awaits_final_length_ = false;
    if (*final_length != record.tokens_size()) StartLookup();
  } else if (writer_->IsFullyCommitted()) {
    // is_failure is decided together with the final length, so it never changes after a read.
    wire::CatalogEntry marker = context_.catalog.BuildMarker(
        wire::CatalogEntry::CANCELLATION, record.metadata(), std::to_string(record.tokens_size()));
    marker.set_is_failure(IsCancelledAsFailure());
    context_.proposed_cancellations.try_emplace(response_id_, std::move(marker));
  }
}

void RecordSession::Poll() {
  if (failure_) return;
  // Until a replica has the record, only its write can have the conversation's context erased.
  const bool is_stored = writer_ && writer_->GetCommittedCount();
  if (context_.catalog.IsDeleted(response_id_) ||
      (is_stored && context_.catalog.IsConversationDeleted(writer_->GetRecord().metadata())) ||
      (header_ && context_.catalog.IsPurged(header_->principal()))) {
    Fail(MakeNotFoundError(response_id_));
    return;
  }
  if (writer_ && (purpose_ == RecordPurpose::kClient || purpose_ == RecordPurpose::kRead) &&
      !is_cancelled_ && context_.catalog.IsCancelled(response_id_) &&
      !(writer_->IsFullyCommitted() && IsFinished(writer_->GetRecord()))) {
    StartLookup();
  }
  if (lookup_) {
    if (std::optional<Result<FoundRecord>> found = lookup_->Poll()) FinishLookup(*std::move(found));
  }
  if (key_resolution_) PollKeyResolution();
  if (!writer_) return;
  writer_->Poll();
  if (writer_->HasConflict()) {
    Fail({ErrorCode::kConflict,
          fmt::format("A replica holds a different token of response {}.", response_id_)});
  } else if (!writer_->IsFullyCommitted() &&
             context_.clock.IsExpired(writer_->GetRecord().metadata())) {
    Fail(MakeNotFoundError(response_id_));
  } else if (awaits_final_length_) {
    PollFinalLength();
  }
}

void RecordSession::AppendTokens(std::span<const wire::Token> tokens) {
  if (!writer_ || is_cancelled_) return;
  for (const wire::Token& token : tokens) {
    if (token.index() == writer_->GetRecord().tokens_size()) writer_->AppendToken(token);
  }
  Poll();
}

// The session's next lookup carries the marker to the replicas. This tells the other nodes.
void RecordSession::AnnounceCancellation(bool is_failure) {
  if (!writer_) return;
  wire::ReplicationMessage message;
  *message.add_catalog_entries() = context_.catalog.BuildMarker(
      wire::CatalogEntry::CANCELLATION, writer_->GetRecord().metadata(), "");
  message.mutable_catalog_entries(0)->set_is_failure(is_failure);
  context_.catalog.Merge(message.catalog_entries());
  const Broadcast announcement(context_, Broadcast::Audience::kStorageNodes, std::move(message));
}

std::vector<wire::Token> RecordSession::CopyTokens() const {
  std::vector<wire::Token> tokens(writer_->GetRecord().tokens_size());
  for (int index = 0; index < std::ssize(tokens); ++index)
    tokens[index] = writer_->CopyToken(index);
  return tokens;
}

RecordState RecordSession::GetState() const {
  if (IsFinished(writer_->GetRecord())) return RecordState::kCompleted;
  return is_cancelled_ ? RecordState::kCancelled : RecordState::kInProgress;
}

bool RecordSession::IsCancelledAsFailure() const {
  const auto* marker = context_.catalog.Find(wire::CatalogEntry::CANCELLATION, response_id_);
  return GetState() == RecordState::kCancelled && marker != nullptr && marker->is_failure();
}

void RecordSession::FinishLookup(Result<FoundRecord> found) {
  lookup_.reset();
  if (!found) {
    Fail(std::move(found).error());
    return;
  }
  auto header = std::make_shared<wire::ResponseHeader>();
  if (!header->ParseFromString(found->longest_copy.header()) ||
      header->response_id() != response_id_) {
    Fail({ErrorCode::kDataCorrupt,
          fmt::format("The stored header of response {} is invalid.", response_id_)});
    return;
  }
  header_ = std::move(header);
  is_cancelled_ = found->is_cancelled;
  awaits_final_length_ = is_cancelled_ && !had_final_length_ && purpose_ != RecordPurpose::kRepair;
  if (resolves_key_ && AwaitsKeyDecision(context_.catalog, found->longest_copy.metadata()))
    key_resolution_.emplace(context_, found->longest_copy.metadata(),
                            KeyResolution::Purpose::kRead);
  writer_.emplace(context_, *std::move(found), purpose_, std::vector<NodeId>());
}

void RecordSession::PollKeyResolution() {
  const std::optional<Result<KeyOutcome>> outcome =
      key_resolution_->Poll(writer_ ? &*writer_ : nullptr);
  if (!outcome) return;
  key_resolution_.reset();
  if (!*outcome) return Fail(outcome->error());
  // A superseded record is found, because a client that has its ID can have received its tokens.
  if (**outcome == KeyOutcome::kDeleted) Fail(MakeNotFoundError(response_id_));
}

void RecordSession::Fail(Error error) {
  failure_ = std::move(error);
  lookup_.reset();
  writer_.reset();
  key_resolution_.reset();
}

}  // namespace seqsplit
