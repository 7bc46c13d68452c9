#include "cluster/replication/record_calls.h"

#include "base/overloaded.h"
#include "cluster/replication/replica.h"

namespace seqsplit {
namespace {

constexpr Duration kLeaseWaitTimeout = std::chrono::milliseconds(1500);
constexpr Duration kCallTimeout = std::chrono::seconds(6);
constexpr size_t kMaxPendingCallCount = 1024;
constexpr size_t kMaxRegistryKeySize = 256;
constexpr size_t kMaxRegistryValueSize = 16 << 10;

CallFailed MakeFailure(Error error) {
  const bool is_transient = error.code == ErrorCode::kUnavailable;
  return {std::move(error), is_transient ? kRetryAfter : Duration(0)};
}

std::optional<ClientEvent> PollChange(CatalogChange& change,
                                      const std::vector<WriteRegistryCall>& writes) {
  const std::optional<Result<ChangeApplied>> applied = change.Poll();
  if (!applied) return std::nullopt;
  if (!*applied) return MakeFailure(applied->error());
  return ChangeApplied{(*applied)->unreached_nodes, writes};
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
}

void RecordCalls::Poll() {
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    Outcome outcome = PollCall(entry->second);
    if (!outcome) {
      ++entry;
      continue;
    }
    context_.core.outbox.client_events.emplace_back(entry->first, *std::move(outcome));
    entry = calls_.erase(entry);
  }
}

RecordCalls::Outcome RecordCalls::PollCall(PendingCall& pending) {
  const Duration elapsed_time = context_.core.now - pending.start_time;
  if (pending.change) return PollChange(*pending.change, pending.writes);
  if (!sync_.HasLease()) {
    if (elapsed_time < kLeaseWaitTimeout) return std::nullopt;
    return MakeFailure(MakeLeaseError());
  }
  if (elapsed_time >= kCallTimeout) {
    return MakeFailure({ErrorCode::kUnavailable, "Fewer than two machines can store the record."});
  }
  return std::visit(
      Overloaded{[&](const ReadRecordCall& call) {
                   return PollRead(pending, call.response_id, call.principal, /*cancels=*/false);
                 },
                 [&](const CancelCall& call) {
                   return PollRead(pending, call.response_id, call.principal, /*cancels=*/true);
                 },
                 [&](const DeleteCall& call) { return PollDelete(pending, call); },
                 [&](const ListRecordsCall& call) { return PollList(pending, call); },
                 [&](const WriteRegistryCall& call) { return PollRegistryWrite(pending, call); },
                 [&](const ChangeRegistryCall& call) { return PollRegistryChange(pending, call); },
                 [&](const ReadRegistryCall& call) -> Outcome {
                   return RegistryRead{context_.catalog.ListRegistry(call.key_prefix),
                                       !call.checks_completeness || sync_.HasCompleteCatalog()};
                 },
                 [](const auto&) -> Outcome { return std::nullopt; }},
      pending.call);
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
    // The session's next lookup carries the marker to the replicas. This tells the other nodes.
    const CatalogChange announcement(
        context_, context_.catalog.Write(wire::CatalogEntry::CANCELLATION, response_id, ""));
    session.Poll();
    return std::nullopt;
  }
  if (!session.GetWriter()->IsFullyCommitted()) return std::nullopt;
  RecordRead read{session.GetHeader(), session.CopyTokens(), session.GetState()};
  open_records_.FinishInBackground(std::move(pending.session));
  return read;
}

RecordCalls::Outcome RecordCalls::PollDelete(PendingCall& pending, const DeleteCall& call) {
  if (!pending.lookup) pending.lookup.emplace(context_, call.response_id, RecordPurpose::kDeletion);
  const std::optional<Result<FoundRecord>> found = pending.lookup->Poll();
  if (!found) return std::nullopt;
  if (!*found) return MakeFailure(found->error());
  if ((*found)->longest_copy.metadata().principal() != call.principal) {
    return MakeFailure(MakeNotFoundError(call.response_id));
  }
  pending.change.emplace(context_, context_.catalog.Write(wire::CatalogEntry::DELETION,
                                                          call.response_id, std::nullopt));
  return std::nullopt;
}

RecordCalls::Outcome RecordCalls::PollList(PendingCall& pending, const ListRecordsCall& call) {
  if (!pending.listing) pending.listing.emplace(context_, call, "");
  const auto summaries = pending.listing->Poll();
  if (!summaries) return std::nullopt;
  RecordsListed listed{.is_truncated = std::ssize(*summaries) == kMaxListedRecordCount};
  for (const wire::RecordSummary& summary : *summaries) {
    const wire::RecordMetadata& metadata = summary.metadata();
    listed.records.push_back(
        {metadata.response_id(), metadata.created_unix_ms(), metadata.api_metadata()});
  }
  return listed;
}

RecordCalls::Outcome RecordCalls::PollRegistryChange(PendingCall& pending,
                                                     const ChangeRegistryCall& call) {
  Catalog& catalog = context_.catalog;
  if (!call.authorizing_key.empty() && catalog.ListRegistry(call.authorizing_key).empty()) {
    return MakeFailure({ErrorCode::kUnauthenticated, "The API key is unknown or was revoked."});
  }
  const Result<RegistryChange> change =
      call.build_change(std::bind_front(&Catalog::ListRegistry, &catalog));
  if (!change) return MakeFailure(change.error());
  std::vector<wire::CatalogEntry> entries;
  for (const auto& [key, value] : change->writes) {
    entries.push_back(catalog.Write(wire::CatalogEntry::REGISTRY, key, value));
  }
  pending.writes = change->writes;
  pending.change.emplace(context_, entries);
  return std::nullopt;
}

RecordCalls::Outcome RecordCalls::PollRegistryWrite(PendingCall& pending,
                                                    const WriteRegistryCall& call) {
  const size_t value_size = call.value ? call.value->size() : 0;
  if (call.key.size() > kMaxRegistryKeySize || value_size > kMaxRegistryValueSize) {
    return MakeFailure(
        {ErrorCode::kLimitExceeded,
         fmt::format("The registry key has {} bytes and its value {}; the limits are {} and {}.",
                     call.key.size(), value_size, kMaxRegistryKeySize, kMaxRegistryValueSize)});
  }
  const wire::CatalogEntry* previous =
      context_.catalog.Find(wire::CatalogEntry::REGISTRY, call.key);
  if (call.value && previous != nullptr && previous->is_tombstone()) {
    return MakeFailure(
        {ErrorCode::kConflict, "The registry key was deleted and cannot be written again."});
  }
  pending.change.emplace(
      context_, context_.catalog.Write(wire::CatalogEntry::REGISTRY, call.key, call.value));
  return std::nullopt;
}

}  // namespace seqsplit
