#include "cluster/replication/open_records.h"

#include <algorithm>

#include "base/overloaded.h"

namespace seqsplit {
namespace {

constexpr Duration kClosedSessionTimeout = std::chrono::seconds(3);
// A request that is refused after the opening, for its person or its parameters, has closed the
// record by then.
constexpr std::chrono::milliseconds kRenewalDelay(1000);
constexpr size_t kMaxClosedSessionCount = 256;

bool IsRestoredRecord(const ReplicationContext& context, const wire::RecordMetadata& record) {
  const wire::ClusterIdentity& identity = context.storage_set.GetConfiguration().identity();
  return record.created_cluster_id() != identity.cluster_id() ||
         record.created_epoch() != identity.epoch();
}

}  // namespace

void OpenRecords::Create(SharedHeader header, std::vector<NodeId> compute_nodes) {
  OpenRecord& record = records_[header->response_id()];
  const uint64_t generation_id = generations_.SelectGeneration(*header);
  record = {.session = std::make_unique<RecordSession>(context_, std::move(header), generation_id,
                                                       std::move(compute_nodes)),
            .has_reported_opening = true};
  if (generations_.IsUnconfirmed(generation_id)) record.unconfirmed_generation_id = generation_id;
  const wire::RecordMetadata& metadata = record.session->GetWriter()->GetRecord().metadata();
  if (!metadata.idempotency_key().empty())
    record.key_decision = std::make_unique<KeyDecision>(context_, metadata);
}

void OpenRecords::Open(const std::string& response_id) {
  Close(response_id);
  records_[response_id].open_deadline = context_.core.now + kCatalogLeaseWaitTimeout;
  Poll();
}

void OpenRecords::AppendTokens(const std::string& response_id,
                               std::span<const wire::Token> tokens) {
  const auto found = records_.find(response_id);
  if (found != records_.end() && found->second.session) found->second.session->AppendTokens(tokens);
}

void OpenRecords::Cancel(const std::string& response_id) {
  const auto found = records_.find(response_id);
  if (found != records_.end() && found->second.session)
    found->second.session->AnnounceCancellation();
}

void OpenRecords::Close(const std::string& response_id) {
  const auto closed = records_.extract(response_id);
  if (closed.empty()) return;
  if (closed.mapped().session) FinishInBackground(std::move(closed.mapped().session));
  std::erase_if(events_, [&](const RecordEvent& event) {
    return std::visit(
        Overloaded{[](const RecordDeleted&) { return false; },
                   [](const IdempotentResponseFound&) { return false; },
                   [&](const auto& other) { return other.response_id == response_id; }},
        event);
  });
}

void OpenRecords::FindIdempotentResponse(CallId call_id, const std::string& principal,
                                         const std::string& idempotency_key) {
  if (idempotency_key.empty()) {
    events_.emplace_back(IdempotentResponseFound{call_id});
  } else {
    idempotency_lookups_.try_emplace(call_id, context_, principal, idempotency_key);
  }
}

void OpenRecords::FinishInBackground(std::unique_ptr<RecordSession> session) {
  // RecordRepair completes what a session leaves undone.
  if (session->GetWriter() == nullptr || closed_sessions_.size() >= kMaxClosedSessionCount) return;
  closed_sessions_.push_back({std::move(session), context_.core.now + kClosedSessionTimeout});
}

void OpenRecords::ReportDeletion(const std::string& response_id) {
  events_.emplace_back(RecordDeleted{response_id});
}

void OpenRecords::Poll() {
  generations_.Poll();
  for (auto record = records_.begin(); record != records_.end();) {
    std::optional<RecordEvent> last_event = PollKeyDecision(record->first, record->second);
    if (!last_event && !record->second.key_decision) {
      if (std::optional<Error> error = PollRecord(record->first, record->second))
        last_event = RecordFailed{record->first, *std::move(error)};
    }
    if (last_event) {
      events_.push_back(*std::move(last_event));
      record = records_.erase(record);
    } else {
      ++record;
    }
  }
  std::erase_if(closed_sessions_, [&](const ClosedSession& closed) {
    closed.session->Poll();
    RecordWriter* writer = closed.session->GetWriter();
    return writer == nullptr || writer->PublishLocations() || context_.core.now >= closed.deadline;
  });
  PollIdempotencyLookups();
}

std::optional<RecordEvent> OpenRecords::PollKeyDecision(const std::string& response_id,
                                                        OpenRecord& record) {
  if (!record.key_decision) return std::nullopt;
  record.session->Poll();
  if (const std::optional<Error>& failure = record.session->GetFailure()) {
    const wire::RecordMetadata& candidate = record.key_decision->GetCandidate();
    if (!context_.catalog.IsDeleted(response_id) ||
        context_.catalog.IsConversationDeleted(candidate) ||
        context_.catalog.IsPurged(candidate.principal())) {
      return RecordFailed{response_id, *failure};
    }
    // A KeyResolver has deleted it. A 404 would be final for the client.
    return RecordFailed{response_id,
                        {ErrorCode::kUnavailable,
                         "The record was deleted before its Idempotency-Key was decided."}};
  }
  RecordWriter* writer = record.session->GetWriter();
  const std::optional<Result<std::string>> decided_id = record.key_decision->Poll(writer);
  if (!decided_id) return std::nullopt;
  if (!*decided_id) return RecordFailed{response_id, decided_id->error()};
  if (**decided_id == response_id) {
    record.key_decision.reset();
    if (writer != nullptr) writer->RecountCommit();  // A replica can have been lost meanwhile.
    return std::nullopt;
  }
  context_.catalog.MergeEntry(context_.catalog.BuildMarker(
      wire::CatalogEntry::DELETION, record.key_decision->GetCandidate(), std::nullopt));
  return RecordSuperseded{response_id, **decided_id};
}

// The lifetime of a temporary record starts at its last delivery, so its renewal has no delay.
bool OpenRecords::IsRenewalDue(const wire::RecordMetadata& metadata, Instant open_time) const {
  if (context_.core.now == open_time) return false;  // The gateway has not checked the person.
  return context_.core.now >= open_time + kRenewalDelay || metadata.is_temporary() ||
         context_.clock.IsExpired(metadata, /*margin_ms=*/2 * kRenewalDelay.count());
}

std::optional<Error> OpenRecords::PollRecord(const std::string& response_id, OpenRecord& record) {
  if (!record.has_reported_opening && !lease_.IsHeld()) {
    // Without a lease even the member list can be stale, so no lookup result is kept.
    record.session.reset();
    if (context_.core.now < record.open_deadline) return std::nullopt;
    return lease_.MakeQuorumError();
  }
  if (!record.session) {
    record.session = std::make_unique<RecordSession>(context_, response_id, RecordPurpose::kClient);
  }
  RecordSession& session = *record.session;
  session.Poll();
  RecordWriter* writer = session.GetWriter();
  if (writer == nullptr) return session.GetFailure();
  if (record.unconfirmed_generation_id) {
    if (generations_.IsUnconfirmed(*record.unconfirmed_generation_id)) return std::nullopt;
    record.unconfirmed_generation_id.reset();
    writer->RecountCommit();  // A replica can have been lost meanwhile.
  }

  if (!record.has_reported_opening) {
    record.has_reported_opening = true;
    record.open_time = context_.core.now;
    record.has_reported_cancellation = session.IsCancelled();
    events_.emplace_back(RecordOpened{response_id, session.GetHeader(), session.CopyTokens(),
                                      session.GetState() == RecordState::kCancelled,
                                      session.IsCancelledAsFailure(),
                                      IsRestoredRecord(context_, writer->GetRecord().metadata())});
  }
  if (IsRenewalDue(writer->GetRecord().metadata(), record.open_time)) writer->StartRenewal();
  // The writer renews only the copies. The other stores' votes must not expire before those.
  if (writer->IsRenewing() && !writer->GetRecord().metadata().idempotency_key().empty() &&
      context_.core.now >= record.vote_renewal_time) {
    record.vote_renewal_time = BroadcastRenewal(context_, response_id);
  }
  if (session.IsCancelled() && !record.has_reported_cancellation) {
    if (!writer->IsFullyCommitted()) return std::nullopt;
    if (writer->GetCommittedCount() < record.reported_count) {
      return Error{ErrorCode::kUnavailable,
                   fmt::format("The last tokens of response {} are on no replica.", response_id)};
    }
    record.has_reported_cancellation = true;
    record.reported_count = writer->GetCommittedCount();
    events_.emplace_back(
        RecordCancelled{response_id, session.CopyTokens(), session.IsCancelledAsFailure()});
  } else if (writer->GetCommittedCount() > record.reported_count) {
    record.reported_count = writer->GetCommittedCount();
    events_.emplace_back(RecordCommitted{response_id, *record.reported_count});
  }
  return std::nullopt;
}

void OpenRecords::PollIdempotencyLookups() {
  for (auto lookup = idempotency_lookups_.begin(); lookup != idempotency_lookups_.end();) {
    const std::optional<Result<std::string>> response_id = lookup->second.Poll();
    if (!response_id) {
      ++lookup;
      continue;
    }
    IdempotentResponseFound found{lookup->first};
    if (!*response_id) {
      found.error = response_id->error();
    } else if (!(*response_id)->empty()) {
      found.response_id = **response_id;
    }
    events_.emplace_back(std::move(found));
    lookup = idempotency_lookups_.erase(lookup);
  }
}

}  // namespace seqsplit
