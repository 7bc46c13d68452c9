#include "cluster/replication/replica.h"

#include <algorithm>
#include <iterator>

#include "cluster/audit_keys.h"
#include "cluster/library_keys.h"
#include "cluster/merge/merge_rules.h"
#include "cluster/replication/copy_transfer.h"
#include "cluster/replication/key_quorum.h"
#include "cluster/replication/record_generations.h"
#include "cluster/spans/document_keys.h"

namespace seqsplit {
namespace {

constexpr int kExpiryCheckCountPerTick = 16;
// Commits wait for the erasures before them in the store's queue.
constexpr int kMaxPurgeErasureCount = 64;
constexpr size_t kMaxListedMetadataByteCount = 64 << 10;

bool HasSameLocations(const wire::RecordSummary& summary, const wire::LocationUpdate& update) {
  return std::ranges::equal(
      summary.locations(), update.locations(), [](const auto& left, const auto& right) {
        return left.node() == right.node() && left.disk_id() == right.disk_id();
      });
}

void SetNextCursor(const wire::RecordMetadata& last_record, wire::ListReply& reply) {
  reply.mutable_next_cursor()->set_created_unix_ms(last_record.created_unix_ms());
  reply.mutable_next_cursor()->set_response_id(last_record.response_id());
}

// Returns nothing unless the store has all its own copies. One that has joined and never been
// restored states the current digest, since it has never had another configuration's copies.
std::optional<wire::RestoredState> FindLastRestoredState(const ReplicationContext& context) {
  const wire::StoreStatus& status = context.store.GetStatus();
  if (!status.is_verified() || status.state().is_restored()) return std::nullopt;
  const wire::VoterState& voter = context.store.GetVoterState();
  if (voter.has_last_restored_state()) return voter.last_restored_state();
  const wire::StorageNode* member =
      FindStorageNode(context.storage_set.GetConfiguration().nodes(), context.view.self);
  if (member == nullptr || member->joining_disk_id() != status.state().disk_id())
    return std::nullopt;
  wire::RestoredState state;
  state.set_retired_digest(context.storage_set.GetRetiredDigest());
  return state;
}

// Keeps those records of `reply` for which the event of their ReadListedMetadata has a value.
void AddListedMetadata(StoreEvent event, wire::ListReply& reply) {
  google::protobuf::RepeatedPtrField<wire::ListedRecord> records;
  records.Swap(reply.mutable_records());
  if (!event.status) {
    reply.set_is_complete(false);
    reply.clear_last_restored_state();
    reply.clear_next_cursor();
    return;
  }
  const int read_count = static_cast<int>(event.listed_metadata.size());
  if (read_count < records.size()) SetNextCursor(records[read_count - 1].metadata(), reply);
  for (int index = 0; index < read_count; ++index) {
    std::optional<std::string>& value = event.listed_metadata[index];
    if (!value) continue;
    records[index].set_listed_metadata(*std::move(value));
    *reply.add_records() = std::move(records[index]);
  }
}

// Checks the summaries after `cursor`, and advances it.
std::vector<std::string> FindExpiredIds(const SummaryIndex& summaries, const ClusterClock& clock,
                                        std::string& cursor) {
  std::vector<std::string> expired_ids;
  for (int count = 0; count < kExpiryCheckCountPerTick; ++count) {
    const std::optional<wire::RecordSummary> summary = summaries.FindNext(cursor);
    cursor = summary ? summary->metadata().response_id() : "";
    if (!summary) break;
    if (clock.IsExpired(summary->metadata())) expired_ids.push_back(cursor);
  }
  return expired_ids;
}

// An earlier entry can be from a stale copy that expired while the response continued.
void EraseExpiredContext(ReplicationContext& context, const wire::RecordMetadata& record) {
  if (!record.has_context_erasure()) return;
  const wire::CatalogEntry* entry =
      context.catalog.Find(wire::CatalogEntry::CONTEXT_ERASURE, record.response_id());
  const int64_t expiry_time_ms =
      std::max(record.created_cluster_time_ms(), record.activity().cluster_time_ms()) +
      context.clock.ComputeRetentionMs(record);
  if (entry != nullptr && entry->version() >= expiry_time_ms) return;
  context.catalog.MergeEntry(
      context.catalog.BuildErasureEntry(record.context_erasure(), context.core.unix_ms));
}

// An archive or a rolled-back catalog can lack the entry, without which no bulk deletion finds the
// record's generation.
void RestoreGenerationEntry(ReplicationContext& context, const wire::RecordMetadata& record) {
  const uint64_t id = record.generation_id();
  if (id != 0 && context.catalog.Find(wire::CatalogEntry::GENERATION,
                                      FormatGenerationKey(record.principal(), id)) == nullptr) {
    context.catalog.MergeEntry(BuildGenerationEntry(context, record.principal(), id));
  }
}

// Restores and merges of release 0.3.0 did not write the entry; see kRecordTimeKeyPrefix.
void RestoreRecordTimeEntry(ReplicationContext& context, const wire::RecordMetadata& record) {
  const uint64_t cluster_id = context.storage_set.GetConfiguration().identity().cluster_id();
  if (record.generation_id() == 0 || cluster_id == 0 || record.created_cluster_id() == cluster_id)
    return;
  const wire::CatalogEntry entry =
      BuildRecordTimeEntry(record.created_cluster_id(), record.created_cluster_time_ms());
  const wire::CatalogEntry* held = context.catalog.Find(entry.kind(), entry.key());
  if (held == nullptr || held->version() < entry.version()) context.catalog.MergeEntry(entry);
}

// The event of a write that changed nothing can precede the save of locations that `index` has.
void PutCopy(const wire::RecordSummary& summary, SummaryIndex& index) {
  std::optional<wire::RecordSummary> indexed;
  if (summary.generation() != 0 && summary.locations().empty())
    indexed = index.Find(summary.metadata().response_id());
  if (!indexed || indexed->generation() != summary.generation() ||
      indexed->token_count() != summary.token_count()) {
    return index.Put(summary);
  }
  *indexed->mutable_metadata() = summary.metadata();
  index.Put(*indexed);
}

}  // namespace

bool IsListed(const google::protobuf::RepeatedPtrField<wire::ReplicaLocation>& locations,
              const NodeId& node) {
  return std::ranges::count(locations, node, &wire::ReplicaLocation::node) > 0;
}

bool IsOldestCopy(const wire::RecordSummary& summary,
                  const google::protobuf::RepeatedPtrField<wire::ReplicaLocation>& locations) {
  return std::ranges::all_of(locations, [&](const wire::ReplicaLocation& location) {
    return location.copy_delay_s() > summary.metadata().copy_delay_s();
  });
}

bool ProvesCommit(const wire::RecordSummary& released_summary) {
  return released_summary.released_length() > 0 ||
         released_summary.metadata().key_vote().is_committed();
}

Replica::Replica(ReplicationContext& context, PackedSummaries summaries)
    : context_(context), summaries_(std::move(summaries)) {
  std::vector<SummarySlot> erased_slots;
  wire::RecordSummary summary;
  for (SummarySlot slot = 0; slot < summaries_.GetSlotCount(); ++slot) {
    summaries_.UnpackTo(slot, summary);
    // Before the upgrade each node had its own retention period, so a listed copy can have expired.
    if (context_.storage_set.AwaitsUpgrade()) {
      summary.clear_locations();
      summaries_.Replace(slot, summary);
    }
    (summary.is_released() ? released_summaries_ : records_).StageSlot(slot, summary);
    TrackRecord(summary);
    if (context_.catalog.IsErased(summary.metadata())) erased_slots.push_back(slot);
  }
  records_.IndexStagedSlots();
  released_summaries_.IndexStagedSlots();
  for (const SummarySlot slot : erased_slots) {
    if (summaries_.IsUsed(slot)) ApplyMarkers(summaries_.Unpack(slot));
  }
  changed_records_.clear();
}

std::optional<wire::RecordSummary> Replica::FindSummary(const std::string& response_id) const {
  return records_.Find(response_id).or_else([&] { return released_summaries_.Find(response_id); });
}

std::optional<wire::RecordSummary> Replica::FindNextSummary(const std::string& response_id) const {
  std::optional<wire::RecordSummary> copy = records_.FindNext(response_id);
  std::optional<wire::RecordSummary> released = released_summaries_.FindNext(response_id);
  if (!released || (copy && copy->metadata().response_id() < released->metadata().response_id()))
    return copy;
  return released;
}

void Replica::HandleWrite(const ReplyAddress& address, const wire::WriteRequest& request,
                          bool has_lease) {
  const std::string& response_id = request.response_id();
  wire::ReplicationMessage message;
  wire::WriteReply& reply = *message.mutable_write_reply();
  reply.set_disk_id(context_.store.GetStatus().state().disk_id());
  reply.set_end_index(request.first_index() + request.copy().tokens_size());
  if (!AcceptsWrite(request, has_lease)) {
    ReplyWithMarkers(address, response_id, std::move(message));
    return;
  }
  StoreCopy(request, [this, address, response_id,
                      message = std::move(message)](wire::WriteReply::Outcome outcome) mutable {
    message.mutable_write_reply()->set_outcome(outcome);
    for (const auto& [node, disk_id] : context_.directory.GetReplacedDiskIds()) {
      message.mutable_write_reply()->add_replaced_disk_ids(disk_id);
    }
    ReplyWithMarkers(address, response_id, std::move(message));
  });
}

bool Replica::AcceptsWrite(const wire::WriteRequest& request, bool has_lease) const {
  const std::string& response_id = request.response_id();
  // This node would erase the copy before it has learned the sender's longer retention period.
  const bool is_premature =
      !request.copy().header().empty() && context_.clock.IsExpired(request.copy().metadata());
  // An emptied or restored store can have lost the cancellation marker. A lease brings it back.
  const bool may_be_cancelled = context_.catalog.IsCancelled(response_id) ||
                                (context_.store.GetStatus().needs_catch_up() && !has_lease);
  return !is_premature && context_.store.GetStatus().accepts_writes() &&
         !context_.store.IsOverloaded() && !context_.catalog.IsDeleted(response_id) &&
         (!may_be_cancelled || request.is_restoration());
}

void Replica::HandleWriteBatch(const ReplyAddress& address, const wire::WriteBatch& batch,
                               bool has_lease) {
  struct PendingReply {
    wire::ReplicationMessage message;
    int remaining_count = 1;  // The store's commands, and this call.
  };
  const auto pending = std::make_shared<PendingReply>();
  const auto complete_step = [this, address, pending] {
    if (--pending->remaining_count == 0)
      context_.messenger.Reply(address, std::move(pending->message));
  };
  for (const wire::WriteRequest& request : batch.requests()) {
    wire::WriteReply* reply = pending->message.mutable_write_batch_reply()->add_replies();
    reply->set_disk_id(context_.store.GetStatus().state().disk_id());
    if (!AcceptsWrite(request, has_lease)) continue;
    ++pending->remaining_count;
    context_.store.Submit(WriteStoredRecord{request},
                          [this, reply, complete_step](const StoreEvent& event) {
                            reply->set_outcome(event.outcome);
                            if (event.summary) {
                              reply->set_copy_delay_s(event.summary->metadata().copy_delay_s());
                              IndexRecord(*event.summary);
                            }
                            complete_step();
                          });
  }
  complete_step();
}

void Replica::StoreCopy(wire::WriteRequest request,
                        std::function<void(wire::WriteReply::Outcome)> on_outcome) {
  context_.store.Submit(WriteStoredRecord{std::move(request)},
                        [this, on_outcome = std::move(on_outcome)](const StoreEvent& event) {
                          if (event.summary) IndexRecord(*event.summary);
                          on_outcome(event.outcome);
                        });
}

void Replica::HandleLookup(const ReplyAddress& address, const wire::LookupRequest& request) {
  const std::string& response_id = request.response_id();
  wire::CopyRange range = request.range();
  range.set_max_byte_count(std::min(range.max_byte_count(), kMaxCopyPartByteCount));
  wire::ReplicationMessage message;
  *message.mutable_lookup_reply()->mutable_range() = range;
  if (context_.store.IsOverloaded() || context_.catalog.IsDeleted(response_id)) {
    ReplyWithMarkers(address, response_id, std::move(message));
    return;
  }
  // A store that recovers before the read saves its catalog again only after it.
  message.mutable_lookup_reply()->set_has_unsaved_markers(context_.store.GetFailure().has_value());
  // The read follows every accepted write in the store's queue, so the reply includes them.
  context_.store.Submit(
      ReadStoredRecord{response_id, range},
      [this, address, response_id, message = std::move(message)](StoreEvent event) mutable {
        wire::LookupReply& reply = *message.mutable_lookup_reply();
        if (event.copy) {
          *reply.mutable_copy() = *std::move(event.copy);
          *reply.mutable_extent() = std::move(event.extent);
        }
        if (event.summary && !context_.clock.IsExpired(event.summary->metadata())) {
          reply.set_generation(event.summary->generation());
          reply.set_released_length(event.summary->released_length());
        }
        if (event.status) reply.set_disk_id(context_.store.GetStatus().state().disk_id());
        if (context_.store.GetFailure()) reply.set_has_unsaved_markers(true);
        reply.set_slot(context_.storage_set.GetSlot());
        ReplyWithMarkers(address, response_id, std::move(message));
      });
}

void Replica::HandleList(const ReplyAddress& address, const wire::ListRequest& request) {
  wire::ReplicationMessage message;
  wire::ListReply& reply = *message.mutable_list_reply();
  reply.set_is_complete(context_.directory.IsRestored(context_.view.self));
  if (const auto state = FindLastRestoredState(context_))
    *reply.mutable_last_restored_state() = *state;
  for (const auto& [node, member] : context_.view.nodes) {
    if (member.is_reachable) reply.add_reachable_nodes(node);
  }
  if (const std::string& response_id = request.position_response_id(); !response_id.empty()) {
    if (const std::optional<int64_t> unix_ms = FindCreationTime(request.principal(), response_id)) {
      reply.mutable_next_cursor()->set_created_unix_ms(*unix_ms);
      reply.mutable_next_cursor()->set_response_id(response_id);
    }
    context_.messenger.Reply(address, std::move(message));
    return;
  }
  if (!request.idempotency_key().empty()) {
    ListKeyRecords(request, reply);
    context_.messenger.Reply(address, std::move(message));
    return;
  }
  ReadListedMetadata read{.max_byte_count = kMaxListedMetadataByteCount};
  records_.VisitMatches(request, [&](const wire::RecordSummary& summary) {
    if (summary.metadata().is_temporary() && !request.includes_temporary()) return true;
    if (reply.records_size() == std::clamp(request.limit(), 1, kMaxListedRecordCount)) {
      SetNextCursor(reply.records().rbegin()->metadata(), reply);
      return false;
    }
    wire::ListedRecord& listed = *reply.add_records();
    *listed.mutable_metadata() = summary.metadata();
    if (!AwaitsKeyDecision(context_.catalog, summary.metadata()))
      listed.mutable_metadata()->clear_idempotency_key();
    listed.set_token_count(summary.token_count());
    read.response_ids.push_back(summary.metadata().response_id());
    return true;
  });
  if (reply.records().empty()) {
    context_.messenger.Reply(address, std::move(message));
    return;
  }
  auto send_reply = [this, address, message = std::move(message)](StoreEvent event) mutable {
    AddListedMetadata(std::move(event), *message.mutable_list_reply());
    context_.messenger.Reply(address, std::move(message));
  };
  if (context_.store.IsOverloaded()) {
    send_reply({.status = std::unexpected(Error{ErrorCode::kBusy})});
  } else {
    context_.store.Submit(std::move(read), std::move(send_reply));
  }
}

std::optional<int64_t> Replica::FindCreationTime(const std::string& principal,
                                                 const std::string& response_id) const {
  const auto found = records_.Find(response_id);
  if (!found) return erased_positions_.FindCreationTime(principal, response_id);
  const wire::RecordMetadata& record = found->metadata();
  return record.principal() == principal ? std::optional(record.created_unix_ms()) : std::nullopt;
}

void Replica::VisitSummaries(const wire::ListRequest& request,
                             const SummaryIndex::Visitor& visit) const {
  bool continues = true;
  records_.VisitMatches(request, [&](const auto& summary) { return continues = visit(summary); });
  if (continues) released_summaries_.VisitMatches(request, visit);
}

void Replica::ListKeyRecords(const wire::ListRequest& request, wire::ListReply& reply) const {
  VisitSummaries(request, [&](const wire::RecordSummary& summary) {
    if (!summary.is_released() || ProvesCommit(summary))
      *reply.add_records()->mutable_metadata() = summary.metadata();
    return reply.records_size() < kMaxListedRecordCount;
  });
}

void Replica::HandleKeyVote(const ReplyAddress& address, const wire::RecordMetadata& request) {
  const auto send_reply = [this, address, request](bool is_synced) {
    wire::ReplicationMessage message;
    wire::KeyVoteReply& reply = *message.mutable_key_vote_reply();
    const wire::StoreStatus& status = context_.store.GetStatus();
    reply.set_awaits_earlier_votes(AwaitsEarlierVotes(context_.storage_set, status));
    reply.set_is_valid(is_synced && IsVoting(status) &&
                       (!status.lacks_key_votes() || reply.awaits_earlier_votes()));
    reply.set_has_failed(!is_synced && !context_.catalog.IsErased(request));
    reply.set_slot(context_.storage_set.GetSlot());
    wire::ListRequest query;
    query.set_principal(request.principal());
    query.set_idempotency_key(request.idempotency_key());
    VisitSummaries(query, [&](const wire::RecordSummary& summary) {
      *reply.add_records() = summary.metadata();
      return true;
    });
    ReplyWithMarkers(address, request.response_id(), std::move(message));
  };
  if (request.idempotency_key().empty()) return;
  if (!context_.store.GetStatus().accepts_writes() || context_.store.IsOverloaded() ||
      context_.catalog.IsErased(request)) {
    return send_reply(false);
  }
  context_.store.Submit(SaveKeyVote{request}, [this, send_reply](const StoreEvent& event) {
    if (event.summary) IndexRecord(*event.summary);
    send_reply(event.summary && !context_.catalog.IsErased(event.summary->metadata()));
  });
}

void Replica::ApplyKeyResolution(const std::string& response_id, KeyOutcome outcome) {
  if (!undecided_ids_.contains(response_id)) return;
  if (outcome == KeyOutcome::kDeleted) return DeleteRecord(response_id);
  SaveKeyVote save{records_.GetSummary(response_id).metadata()};
  wire::KeyVote& vote = *save.record.mutable_key_vote();
  vote.set_is_committed(outcome == KeyOutcome::kResponse);
  vote.set_is_decided(outcome == KeyOutcome::kResponse);
  vote.set_is_superseded(outcome == KeyOutcome::kSuperseded);
  context_.store.Submit(std::move(save), [this](const StoreEvent& event) {
    if (event.summary) IndexRecord(*event.summary);
  });
}

void Replica::HandleLocationUpdate(const wire::LocationUpdate& update) {
  auto found = records_.Find(update.response_id());
  if (!found) return;
  wire::RecordSummary& summary = *found;
  if (summary.generation() > update.generation()) return;
  const bool is_newer = update.generation() > summary.generation();
  if (summary.token_count() > update.token_count()) {
    // Two sets of replicas exist, with different lengths. A repair merges them.
    if (is_newer && !summary.locations().empty()) {
      summary.clear_locations();
      records_.Put(summary);
      changed_records_.insert(update.response_id());
    }
    return;
  }
  if (!is_newer && HasSameLocations(summary, update)) return;
  const bool can_write = !context_.store.GetFailure() && !context_.store.IsOverloaded();
  if (is_newer && update.releases_copies() && can_write &&
      !IsOldestCopy(summary, update.locations()) && context_.directory.CanReleaseCopies() &&
      !IsListed(update.locations(), context_.view.self)) {
    context_.store.Submit(ReleaseStoredRecord{update}, [this](StoreEvent event) {
      if (event.summary) IndexRecord(*event.summary);
    });
    return;
  }
  // If the save is lost, the record is only checked once more after a restart.
  ApplyLocationUpdate(update, summary);
  records_.Put(summary);
  changed_records_.insert(update.response_id());
  if (can_write) context_.store.Submit(SaveLocations{update});
}

void Replica::PurgeRecords(const std::string& principal) {
  purged_principals_.insert(principal);
  ContinuePurges();
}

void Replica::EraseConversation(const std::string& principal, uint64_t conversation_hash) {
  const auto queue_records = [&](const std::string& owner) {
    const auto queue_record = [&](const wire::RecordSummary& summary) {
      if (context_.catalog.IsConversationDeleted(summary.metadata())) {
        (summary.is_released() ? queued_summary_erasures_ : queued_deletions_)
            .insert(summary.metadata().response_id());
      }
      return true;
    };
    records_.VisitConversation(owner, conversation_hash, queue_record);
    released_summaries_.VisitConversation(owner, conversation_hash, queue_record);
  };
  queue_records(principal);
  // The steps of reviews that have read the blob are indexed under the same hash. Those of a
  // private review belong to a person.
  if (IsBlobPrincipal(principal) && conversation_hash != 0) {
    queue_records(GetPrincipalOwner(principal));
    for (const std::string& person_id : step_person_ids_) queue_records(person_id);
  }
  ContinuePurges();
}

void Replica::EraseReleasedSummaries(std::set<std::string> response_ids) {
  queued_summary_erasures_.merge(response_ids);
  ContinuePurges();
}

void Replica::DeleteRecord(const std::string& response_id) {
  const auto found = records_.Find(response_id);
  if (!found) return;
  // A part of a file has no stream and no context, so the marker of its file suffices.
  if (IsBlobPrincipal(found->metadata().principal())) return PurgeRecord(*found);
  if (!context_.catalog.IsDeleted(response_id)) {
    context_.catalog.MergeEntry(context_.catalog.BuildMarker(wire::CatalogEntry::DELETION,
                                                             found->metadata(), std::nullopt));
    // The read precedes the erasure in the store's queue.
    context_.store.Submit(ReadStoredRecord{response_id}, [this](const StoreEvent& event) {
      wire::ResponseHeader header;
      if (!event.copy || !header.ParseFromString(event.copy->header())) return;
      context_.catalog.MergeEntry(
          context_.catalog.BuildErasureEntry(BuildContextErasure(header), context_.core.unix_ms));
    });
  }
  Erase(response_id);
}

void Replica::ContinuePurges() {
  while (!queued_deletions_.empty() && pending_erasure_count_ < kMaxPurgeErasureCount) {
    DeleteRecord(queued_deletions_.extract(queued_deletions_.begin()).value());
  }
  while (!queued_summary_erasures_.empty() && pending_erasure_count_ < kMaxPurgeErasureCount) {
    const auto id = queued_summary_erasures_.extract(queued_summary_erasures_.begin());
    if (UnindexReleasedSummary(id.value())) SubmitErasure(id.value());
  }
  while (!purged_principals_.empty() && pending_erasure_count_ < kMaxPurgeErasureCount) {
    wire::ListRequest request;
    request.set_principal(*purged_principals_.begin());
    std::optional<wire::RecordSummary> summary;
    VisitSummaries(request, [&](wire::RecordSummary candidate) {
      summary = std::move(candidate);
      return false;
    });
    if (!summary) {
      purged_principals_.erase(purged_principals_.begin());
      continue;
    }
    PurgeRecord(*summary);
  }
}

void Replica::PurgeRecord(const wire::RecordSummary& summary) {
  const wire::RecordMetadata& metadata = summary.metadata();
  // Other nodes can have released summaries of a record that has moved, which name no principal.
  if (summary.generation() != 0 && !context_.catalog.IsDeleted(metadata.response_id())) {
    context_.catalog.MergeEntry(
        context_.catalog.BuildMarker(wire::CatalogEntry::DELETION, metadata, std::nullopt));
  }
  if (!context_.catalog.IsDeleted(metadata.response_id()))
    unmarked_purges_[metadata.response_id()] = metadata;
  Erase(metadata.response_id());
}

void Replica::Erase(const std::string& response_id) {
  if (const auto found = records_.Find(response_id)) erased_positions_.AddRecord(found->metadata());
  if (UnindexRecord(response_id) || UnindexReleasedSummary(response_id)) {
    SubmitErasure(response_id);
  }
}

bool Replica::UnindexRecord(const std::string& response_id) {
  unfinished_background_ids_.erase(response_id);
  undecided_ids_.erase(response_id);
  if (!records_.Erase(response_id)) return false;
  temporary_ids_.erase(response_id);
  changed_records_.insert(response_id);
  return true;
}

bool Replica::UnindexReleasedSummary(const std::string& response_id) {
  if (!released_summaries_.Erase(response_id)) return false;
  temporary_ids_.erase(response_id);
  return true;
}

void Replica::DropCancelledBackgroundIds() {
  std::erase_if(unfinished_background_ids_, [&](const std::string& response_id) {
    return context_.catalog.IsCancelled(response_id);
  });
}

void Replica::RetryFailedErasures() {
  for (const std::string& response_id : std::exchange(failed_erasures_, {})) {
    SubmitErasure(response_id);
  }
}

void Replica::EraseExpiredRecords(bool has_lease) {
  std::vector<std::string> expired_ids = FindExpiredIds(records_, context_.clock, expiry_cursor_);
  std::ranges::move(FindExpiredIds(released_summaries_, context_.clock, released_expiry_cursor_),
                    std::back_inserter(expired_ids));
  auto id = temporary_ids_.lower_bound(temporary_expiry_cursor_);
  for (int count = 0; count < kExpiryCheckCountPerTick && id != temporary_ids_.end();
       ++count, ++id) {
    if (context_.clock.IsExpired(FindSummary(*id).value().metadata())) expired_ids.push_back(*id);
  }
  temporary_expiry_cursor_ = id == temporary_ids_.end() ? "" : *id;
  for (const std::string& response_id : expired_ids) {
    if (const auto found = records_.Find(response_id)) {
      if (!has_lease && found->metadata().principal() == kAuditPrincipal) continue;
      EraseExpiredContext(context_, found->metadata());
    }
    Erase(response_id);
  }
}

void Replica::IndexRecord(const wire::RecordSummary& summary) {
  const std::string& response_id = summary.metadata().response_id();
  if (summary.is_released()) {
    UnindexRecord(response_id);
    released_summaries_.Put(summary);
  } else {
    UnindexReleasedSummary(response_id);
    unfinished_background_ids_.erase(response_id);
    undecided_ids_.erase(response_id);
    PutCopy(summary, records_);
    changed_records_.insert(response_id);
  }
  TrackRecord(summary);
  ApplyMarkers(summary);
}

void Replica::TrackRecord(const wire::RecordSummary& summary) {
  const wire::RecordMetadata& record = summary.metadata();
  if (!record.idempotency_key().empty()) context_.store.MarkKeyVotesPresent();
  if (record.is_temporary()) temporary_ids_.insert(record.response_id());
  if (record.first_message_hash() != 0 && record.conversation_hash() != 0 &&
      !record.has_turn_index() && !IsMatterPrincipal(record.principal()))
    step_person_ids_.insert(record.principal());
  if (summary.is_released()) return;
  if (record.is_background() && !summary.has_last_token())
    unfinished_background_ids_.insert(record.response_id());
  if (AwaitsKeyDecision(context_.catalog, record)) undecided_ids_.insert(record.response_id());
  RestoreGenerationEntry(context_, record);
  RestoreRecordTimeEntry(context_, record);
}

void Replica::ApplyMarkers(const wire::RecordSummary& summary) {
  const wire::RecordMetadata& record = summary.metadata();
  const bool is_conversation_deleted = context_.catalog.IsConversationDeleted(record);
  // The reply to the write carries the record's marker, which ends its response.
  if (is_conversation_deleted) DeleteRecord(record.response_id());
  if (is_conversation_deleted && summary.is_released()) Erase(record.response_id());
  if (context_.catalog.IsPurged(record.principal())) PurgeRecords(record.principal());
  if (context_.catalog.IsDeleted(record.response_id())) Erase(record.response_id());
}

void Replica::SubmitErasure(const std::string& response_id) {
  ++pending_erasure_count_;
  context_.store.Submit(EraseStoredRecord{response_id},
                        [this, response_id](const StoreEvent& event) {
                          if (!event.status) failed_erasures_.insert(response_id);
                          // A failed erasure still erases the key. After a restart its row is a
                          // released summary without a principal, which only a marker can match.
                          const auto purge = unmarked_purges_.extract(response_id);
                          if (purge && !event.status) {
                            context_.catalog.MergeEntry(context_.catalog.BuildMarker(
                                wire::CatalogEntry::DELETION, purge.mapped(), std::nullopt));
                          }
                          --pending_erasure_count_;
                          ContinuePurges();
                        });
}

void Replica::ReplyWithMarkers(const ReplyAddress& address, const std::string& response_id,
                               wire::ReplicationMessage message) {
  context_.catalog.AppendMarkers(response_id, *message.mutable_catalog_entries());
  context_.messenger.Reply(address, std::move(message));
}

}  // namespace seqsplit
