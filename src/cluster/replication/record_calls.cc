#include "cluster/replication/record_calls.h"

#include <algorithm>

#include "base/overloaded.h"
#include "cluster/catalog/retention_entries.h"
#include "cluster/cluster_settings.h"
#include "cluster/library_keys.h"
#include "cluster/replication/replica.h"
#include "cluster/spans/document_keys.h"

namespace seqsplit {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(6);
// The parts of several files can share a slow link with repairs.
constexpr Duration kBlobWriteTimeout = std::chrono::seconds(20);
constexpr size_t kMaxPendingCallCount = 1024;
constexpr size_t kMaxRegistryKeySize = 256;
constexpr size_t kMaxRegistryValueSize = kMaxSettingBytes;

CallFailed MakeFailure(Error error) {
  const bool is_transient = error.code == ErrorCode::kUnavailable;
  return {std::move(error), is_transient ? kRetryAfter : Duration(0)};
}

Result<PreparedChange> PrepareRegistryChange(const ReplicationContext& context,
                                             const RegistryChange& change) {
  const Catalog& catalog = context.catalog;
  for (const std::string& key : change.absent_marker_keys) {
    // A marker with a version limit is from another cluster, and can leave this one's records.
    const wire::CatalogEntry* marker = catalog.Find(wire::CatalogEntry::DELETION, key);
    if (marker != nullptr && !marker->has_setting_version_limit())
      return MakeError(ErrorCode::kConflict, "The catalog has the deletion marker {}.", key);
  }
  PreparedChange prepared{.is_ordered = change.is_ordered,
                          .accepts_record_loss = change.accepts_record_loss,
                          .awaits_leases = change.awaits_leases};
  for (const auto& [key, value] : change.writes) {
    const size_t value_size = value ? value->size() : 0;
    if (key.size() > kMaxRegistryKeySize || value_size > kMaxRegistryValueSize) {
      return MakeError(ErrorCode::kLimitExceeded,
                       "The registry key has {} bytes and its value {}; the limits are {} and {}.",
                       key.size(), value_size, kMaxRegistryKeySize, kMaxRegistryValueSize);
    }
    const wire::CatalogEntry* previous = catalog.Find(wire::CatalogEntry::REGISTRY, key);
    if (value && previous != nullptr && previous->is_tombstone()) {
      return MakeError(ErrorCode::kConflict,
                       "The registry key was deleted and cannot be written again.");
    }
    *prepared.entries.Add() = catalog.BuildEntry(wire::CatalogEntry::REGISTRY, key, value);
    prepared.entries.MergeFrom(BuildRetentionLimits(context, *prepared.entries.rbegin()));
  }
  for (const std::string& principal : change.purged_principals) {
    for (const std::string& key : {principal, GetBlobPrincipal(principal)}) {
      wire::CatalogEntry& marker = *prepared.entries.Add() =
          catalog.BuildEntry(wire::CatalogEntry::PURGE, key, std::nullopt);
      if (change.is_expiry) marker.set_value(kExpiryPurgeValue);
    }
  }
  for (const DeleteCall& deletion : change.conversation_deletions)
    prepared.entries.MergeFrom(BuildConversationMarkers(context, deletion));
  for (const std::string& tag : change.erased_context_tags)
    *prepared.entries.Add() = catalog.BuildErasureEntry(BuildTagErasure(tag), context.core.unix_ms);
  return prepared;
}

bool RequiresBlobCommit(const ClientCall& call) {
  const auto* read = std::get_if<ReadRecordCall>(&call);
  return read != nullptr ? read->requires_blob_commit : std::holds_alternative<StoreBlobCall>(call);
}

}  // namespace

void RecordCalls::Start(CallId call_id, const ClientCall& call) {
  if (std::holds_alternative<GenerateCall>(call) || std::holds_alternative<ResumeCall>(call) ||
      std::holds_alternative<PrefillCall>(call) || std::holds_alternative<ReadStatusCall>(call)) {
    return;
  }
  if (calls_.size() >= kMaxPendingCallCount) {
    context_.core.outbox.client_events.emplace_back(
        call_id, MakeFailure({ErrorCode::kUnavailable,
                              fmt::format("This node has {} pending record calls, its limit.",
                                          kMaxPendingCallCount)}));
    return;
  }
  PendingCall& pending = calls_[call_id];
  pending.call = call;
  pending.start_time = context_.core.now;
  pending.queue_deadline = context_.core.now + TransferQueue::kWaitTimeout;
  if (const auto* read = std::get_if<ReadRecordCall>(&call)) {
    pending.queue_entry.emplace(reads_, read->principal);
  } else if (const auto* cancel = std::get_if<CancelCall>(&call)) {
    pending.queue_entry.emplace(changes_, cancel->principal);
  } else if (const auto* deletion = std::get_if<DeleteCall>(&call);
             deletion != nullptr && !deletion->conversation) {
    pending.queue_entry.emplace(changes_, deletion->principal);
  }
}

void RecordCalls::Close(CallId call_id) {
  const auto entry = calls_.find(call_id);
  if (entry == calls_.end()) return;
  entry->second.is_closed = true;
  if (!entry->second.change) calls_.erase(entry);
}

bool RecordCalls::HasPendingChange() const {
  return std::ranges::any_of(calls_,
                             [](const auto& entry) { return entry.second.change.has_value(); });
}

void RecordCalls::Poll() {
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    Outcome outcome = PollCall(entry->second);
    if (!outcome) {
      ++entry;
      continue;
    }
    if (!entry->second.is_closed) {
      context_.core.outbox.client_events.emplace_back(entry->first, *std::move(outcome));
    }
    entry = calls_.erase(entry);
  }
}

RecordCalls::Outcome RecordCalls::PollCall(PendingCall& pending) {
  const bool is_queued = pending.queue_entry && !pending.queue_entry->IsActive();
  const bool is_ordering = pending.session && pending.session->IsOrderingFinalLength();
  // The queue, a Paxos slot, a listing and a transfer have their own timeouts.
  if (services_.lease.IsHeld() && (is_queued || is_ordering || pending.listing || pending.page ||
                                   (pending.session && pending.session->IsTransferring()) ||
                                   (pending.lookup && pending.lookup->IsTransferring()))) {
    pending.start_time = context_.core.now;
  }
  const Duration elapsed_time = context_.core.now - pending.start_time;
  if (pending.change) {
    std::optional<Result<ChangeApplied>> applied = pending.change->Poll();
    if (!applied) return std::nullopt;
    if (!*applied) return MakeFailure(applied->error());
    return **std::move(applied);
  }
  if (!services_.lease.IsHeld()) {
    if (elapsed_time < kCatalogLeaseWaitTimeout) return std::nullopt;
    return MakeFailure(services_.lease.MakeQuorumError());
  }
  if (is_queued) {
    if (context_.core.now < pending.queue_deadline) return std::nullopt;
    return MakeFailure(
        {ErrorCode::kUnavailable, "Earlier calls on this person's records are still running."});
  }
  if (is_ordering) {
    if (!pending.ordering_deadline)
      pending.ordering_deadline = context_.core.now + kOrderingTimeout;
    if (context_.core.now >= *pending.ordering_deadline) {
      return MakeFailure(
          {ErrorCode::kUnavailable,
           fmt::format("The response is cancelled, but no majority has stored its final length in "
                       "{} s. Concurrent changes can delay that.",
                       kOrderingTimeout / std::chrono::seconds(1))});
    }
  }
  const bool writes_blob = RequiresBlobCommit(pending.call);
  if (elapsed_time >= (writes_blob ? kBlobWriteTimeout : kCallTimeout)) {
    return MakeFailure(
        {ErrorCode::kUnavailable,
         writes_blob ? fmt::format("Fewer than {} machines can store the file. Each needs 1 GiB of "
                                   "free disk space.",
                                   context_.storage_set.GetBlobCommitMachineCount() == kReplicaCount
                                       ? "three"
                                       : "two")
                     : "Fewer than two machines can store the record."});
  }
  return std::visit(
      Overloaded{[&](ReadRecordCall& call) {
                   if (!call.idempotency_key.empty()) return PollKeyLookup(pending, call);
                   if (call.is_header_only) return PollHeaderRead(pending, call);
                   return PollRead(pending, call.response_id, call.principal, /*cancels=*/false);
                 },
                 [&](const CancelCall& call) -> Outcome {
                   if (const Status status = CheckCaller(pending.call); !status) {
                     return MakeFailure(status.error());
                   }
                   return PollRead(pending, call.response_id, call.principal, /*cancels=*/true);
                 },
                 [&](const DeleteCall& call) { return PollDelete(pending, call); },
                 [&](const StoreBlobCall& call) { return PollBlobWrite(pending, call); },
                 [&](ListRecordsCall& call) { return PollList(pending, call); },
                 [&](const WriteRegistryCall& call) {
                   return StartChange(pending, [this, &call] {
                     return PrepareRegistryChange(context_, {.writes = {call}});
                   });
                 },
                 [&](const ChangeRegistryCall& call) {
                   return StartChange(pending, [this, &call]() -> Result<PreparedChange> {
                     const RegistryReader read_registry =
                         std::bind_front(&Catalog::ListRegistry, &context_.catalog);
                     SEQSPLIT_ASSIGN_OR_RETURN(const RegistryChange change,
                                               call.build_change(read_registry));
                     return PrepareRegistryChange(context_, change);
                   });
                 },
                 [&](const ReadRegistryCall& call) -> Outcome {
                   return RegistryRead{context_.catalog.ListRegistry(call.key_prefix),
                                       context_.clock.GetTimeMs(),
                                       context_.view.GetLatestPeerUnixS()};
                 },
                 [](const auto&) -> Outcome { return std::nullopt; }},
      pending.call);
}

RecordCalls::Outcome RecordCalls::PollKeyLookup(PendingCall& pending, ReadRecordCall& call) {
  if (!pending.key_lookup)
    pending.key_lookup.emplace(context_, call.principal, call.idempotency_key);
  const std::optional<Result<std::string>> response_id = pending.key_lookup->Poll();
  if (!response_id) return std::nullopt;
  if (!*response_id) return MakeFailure(response_id->error());
  if ((*response_id)->empty())
    return MakeFailure({ErrorCode::kNotFound, "The Idempotency-Key has no response."});
  call = {.response_id = **response_id,
          .principal = call.principal,
          .is_header_only = call.is_header_only};
  pending.key_lookup.reset();
  pending.start_time = context_.core.now;
  if (call.is_header_only) return PollHeaderRead(pending, call);
  return PollRead(pending, call.response_id, call.principal, /*cancels=*/false);
}

RecordCalls::Outcome RecordCalls::PollHeaderRead(PendingCall& pending, const ReadRecordCall& call) {
  if (!pending.lookup) pending.lookup.emplace(context_, call.response_id, RecordPurpose::kDeletion);
  const std::optional<Result<FoundRecord>> found = pending.lookup->Poll();
  if (!found) return std::nullopt;
  if (!*found) return MakeFailure(found->error());
  const wire::RecordMetadata& record = (*found)->longest_copy.metadata();
  if (record.principal() != call.principal || context_.catalog.IsErased(record))
    return MakeFailure(MakeNotFoundError(call.response_id));
  const auto header = std::make_shared<wire::ResponseHeader>();
  header->ParseFromString((*found)->longest_copy.header());
  return RecordRead{header};
}

RecordCalls::Outcome RecordCalls::PollRead(PendingCall& pending, const std::string& response_id,
                                           const std::string& principal, bool cancels) {
  if (!pending.session) {
    pending.session = std::make_unique<RecordSession>(
        context_, response_id, cancels ? RecordPurpose::kClient : RecordPurpose::kRead);
  }
  RecordSession& session = *pending.session;
  session.Poll();
  if (session.GetFailure()) return MakeFailure(*session.GetFailure());
  if (session.GetWriter() == nullptr) return std::nullopt;
  if (session.GetHeader()->principal() != principal) {
    return MakeFailure(MakeNotFoundError(response_id));
  }
  if (cancels && session.GetState() == RecordState::kInProgress) {
    session.AnnounceCancellation(std::get<CancelCall>(pending.call).is_failure);
    session.Poll();
    return std::nullopt;
  }
  if (!session.GetWriter()->IsFullyCommitted()) return std::nullopt;
  if (RequiresBlobCommit(pending.call) &&
      !session.GetWriter()->IsSyncedOnMachines(context_.storage_set.GetBlobCommitMachineCount()))
    return std::nullopt;
  RecordRead read{session.GetHeader(), session.CopyTokens(), session.GetState(),
                  session.IsCancelledAsFailure()};
  if (read.state == RecordState::kInProgress && read.header->is_background()) {
    open_records_.AddEvent(BackgroundRecordPolled{read.header->response_id()});
  }
  open_records_.FinishInBackground(std::move(pending.session));
  return read;
}

RecordCalls::Outcome RecordCalls::PollBlobWrite(PendingCall& pending, const StoreBlobCall& call) {
  if (!pending.session) {
    pending.session = std::make_unique<RecordSession>(context_, call.header, /*generation_id=*/0,
                                                      std::vector<NodeId>());
  }
  RecordSession& session = *pending.session;
  session.Poll();
  if (session.GetFailure()) return MakeFailure(*session.GetFailure());
  if (!session.GetWriter()->IsSyncedOnMachines(context_.storage_set.GetBlobCommitMachineCount()))
    return std::nullopt;
  open_records_.FinishInBackground(std::move(pending.session));
  return ChangeApplied{};
}

RecordCalls::Outcome RecordCalls::PollDelete(PendingCall& pending, const DeleteCall& call) {
  if (call.conversation) {
    return StartChange(pending, [this, &call] {
      return PreparedChange{.entries = BuildConversationMarkers(context_, call)};
    });
  }
  if (!pending.lookup) pending.lookup.emplace(context_, call.response_id, RecordPurpose::kDeletion);
  const std::optional<Result<FoundRecord>> found = pending.lookup->Poll();
  if (!found) return std::nullopt;
  if (context_.catalog.IsDeleted(call.response_id)) {
    return StartChange(pending, [error = found->error()]() -> Result<PreparedChange> {
      return std::unexpected(error);
    });
  }
  if (!*found) return MakeFailure(found->error());
  if ((*found)->longest_copy.metadata().principal() != call.principal) {
    return MakeFailure(MakeNotFoundError(call.response_id));
  }
  wire::ResponseHeader header;
  header.ParseFromString((*found)->longest_copy.header());
  return StartChange(pending, [this, record = (*found)->longest_copy.metadata(),
                               erasure = BuildContextErasure(header)] {
    PreparedChange change;
    *change.entries.Add() = context_.catalog.BuildErasureEntry(erasure, context_.core.unix_ms);
    *change.entries.Add() =
        context_.catalog.BuildMarker(wire::CatalogEntry::DELETION, record, std::nullopt);
    if (record.requires_key_decision() && !IsSuperseded(record))
      *change.entries.Add() = BuildKeyDeletionMarker(context_, record);
    return change;
  });
}

// A record whose resolution fails stays in the page, because a client can have received it.
bool RecordCalls::PollKeyResolutions(PendingCall& pending) {
  auto& resolutions = pending.key_resolutions;
  for (auto entry = resolutions.begin(); entry != resolutions.end();) {
    const std::optional<Result<KeyOutcome>> outcome = entry->second.Poll(/*writer=*/nullptr);
    if (outcome && *outcome && **outcome != KeyOutcome::kResponse) {
      std::erase_if(pending.page->records, [&](const wire::ListedRecord& record) {
        return record.metadata().response_id() == entry->first;
      });
    }
    entry = outcome ? resolutions.erase(entry) : ++entry;
  }
  return resolutions.empty();
}

RecordCalls::Outcome RecordCalls::PollList(PendingCall& pending, ListRecordsCall& call) {
  if (!pending.page) {
    if (!pending.listing) pending.listing.emplace(context_, call, "");
    std::optional<Result<RecordPage>> result = pending.listing->Poll();
    if (!result) return std::nullopt;
    if (!*result) return MakeFailure(result->error());
    pending.page = **std::move(result);
    pending.listing.reset();
    for (const wire::ListedRecord& record : pending.page->records) {
      const wire::RecordMetadata& metadata = record.metadata();
      call.cursor_response_id = metadata.response_id();
      call.cursor_created_unix_ms = metadata.created_unix_ms();
      if (call.prompt_key.empty() && !IsSuperseded(metadata) &&
          AwaitsKeyDecision(context_.catalog, metadata)) {
        pending.key_resolutions.try_emplace(metadata.response_id(), context_, metadata,
                                            KeyResolution::Purpose::kList);
      }
    }
    std::erase_if(pending.page->records,
                  [](const wire::ListedRecord& record) { return IsSuperseded(record.metadata()); });
  }
  if (!PollKeyResolutions(pending)) return std::nullopt;
  RecordPage page = *std::exchange(pending.page, std::nullopt);
  // A truncated page may not be empty, so the list continues at the cursor.
  if (page.is_truncated && page.records.empty()) return PollList(pending, call);
  RecordsListed listed{.is_truncated = page.is_truncated,
                       .missing_nodes = std::move(page.missing_nodes)};
  for (const wire::ListedRecord& record : page.records) {
    const wire::RecordMetadata& metadata = record.metadata();
    listed.records.push_back(
        {metadata.response_id(), metadata.created_unix_ms(), record.listed_metadata()});
    listed.records.back().created_setting_version = metadata.created_setting_version();
    const int64_t retention_ms = context_.clock.ComputeRetentionMs(metadata);
    if (retention_ms != kNoExpiryTimeMs) {
      listed.records.back().expires_unix_ms = metadata.created_unix_ms() + retention_ms;
    }
  }
  return listed;
}

RecordCalls::Outcome RecordCalls::StartChange(PendingCall& pending,
                                              CatalogChange::Builder build_change) {
  pending.queue_entry.reset();
  pending.change.emplace(services_,
                         [this, &call = pending.call,
                          build_change = std::move(build_change)]() -> Result<PreparedChange> {
                           SEQSPLIT_RETURN_IF_ERROR(CheckCaller(call));
                           return build_change();
                         });
  return std::nullopt;
}

Status RecordCalls::CheckCaller(const ClientCall& call) const {
  const auto check_call = [this](const auto& typed_call) -> Status {
    if constexpr (requires { typed_call.authorizing_key; }) {
      const wire::CatalogEntry* entry =
          context_.catalog.Find(wire::CatalogEntry::REGISTRY, typed_call.authorizing_key);
      if (!typed_call.authorizing_key.empty() && (entry == nullptr || entry->is_tombstone()))
        return MakeError(ErrorCode::kUnauthenticated, "The API key is unknown or was revoked.");
      if (typed_call.check_access)
        return typed_call.check_access(std::bind_front(&Catalog::ListRegistry, &context_.catalog));
    }
    return {};
  };
  return std::visit(check_call, call);
}

}  // namespace seqsplit
