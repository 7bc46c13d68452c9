#include "cluster/gateway/response_stream.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "cluster/library_keys.h"

namespace seqsplit {

ResponseStream::ResponseStream(SessionContext& context, RecordService& records, CallId call_id,
                               GenerateCall call, bool is_speculative)
    : context_(context),
      records_(records),
      state_(Admitting{.reports_progress = is_speculative || call.reports_progress,
                       .ends_with_caller = call.ends_with_caller,
                       .previous_response_id = call.previous_response_id}) {
  if (!is_speculative) records_.PrepareRecord(call.header);
  negotiation_.emplace(context, request_number_, std::move(call), is_speculative);
  supervisor_.emplace(context, status_, *negotiation_);
  status_.RecordRequest(*negotiation_);
  AddClient(call_id, negotiation_->GetRequest().principal());
}

ResponseStream::ResponseStream(SessionContext& context, RecordService& records,
                               std::string response_id)
    : context_(context), records_(records), response_id_(std::move(response_id)) {
  records_.OpenRecord(response_id_);
}

void ResponseStream::AddClient(CallId call_id, const std::string& principal, bool knows_id) {
  clients_[call_id] = {.principal = principal, .knows_id = knows_id};
  AdvanceState();
}

std::optional<std::string> ResponseStream::FinishLookup(const IdempotentResponseFound& outcome) {
  auto* admitting = std::get_if<Admitting>(&state_);
  if (admitting == nullptr || !clients_.contains(outcome.call_id)) return std::nullopt;
  admitting->awaits_lookup = false;
  admitting->next_lookup_time = context_.GetTime() + context_.timing.progress_interval;
  if (outcome.error) {
    EndStream(CallFailed{*outcome.error, kRetryAfter});
    return std::nullopt;
  }
  if (!outcome.response_id) {
    AdvanceState();
    return std::nullopt;
  }
  clients_.clear();
  EndStream(StreamEnded{});
  return negotiation_->GetRequest().principal();
}

std::map<CallId, std::string> ResponseStream::ReleaseClients() {
  std::map<CallId, std::string> principals;
  std::erase_if(clients_, [&](const auto& entry) {
    if (!entry.second.knows_id) principals[entry.first] = entry.second.principal;
    return !entry.second.knows_id;
  });
  EndStream(CallFailed{{ErrorCode::kNotFound, "the Idempotency-Key has another response"}});
  return principals;
}

// The record that their lookup found has expired, or was deleted or lost. A 404 would be final.
void ResponseStream::RefuseKeyClients() {
  std::erase_if(clients_, [&](const auto& entry) {
    if (entry.second.knows_id) return false;
    context_.core.outbox.client_events.emplace_back(
        entry.first, CallFailed{{ErrorCode::kUnavailable,
                                 "no node has a copy of the Idempotency-Key's response"},
                                kRetryAfter});
    return true;
  });
}

void ResponseStream::HandleMessage(const NodeId& sender, const wire::SessionMessage& message) {
  if (supervisor_ && supervisor_->HandleMessage(sender, message)) AdvanceState();
}

void ResponseStream::HandleRecordEvent(RecordEvent event) {
  if (std::holds_alternative<Ended>(state_)) return;
  const auto cancel_response = [&](auto& record_event) {
    if (supervisor_) supervisor_->ReleaseJobs();
    supervisor_.reset();
    state_ = Cancelled{SerializedTokens(record_event.tokens), record_event.is_failure};
  };
  std::visit(Overloaded{[&](RecordOpened& opened) {
                          header_ = std::move(opened.header);
                          is_restored_ = opened.is_restored;
                          status_.RecordHeader(*header_);
                          CheckAuthor();
                          if (opened.is_cancelled) return cancel_response(opened);
                          state_ = Streaming{static_cast<int>(opened.tokens.size())};
                          supervisor_.emplace(context_, status_, header_, opened.tokens);
                        },
                        [&](const RecordCommitted& committed) {
                          committed_token_count_ = committed.token_count;
                          commit_wait_start_time_ = context_.GetTime();
                        },
                        [&](RecordCancelled& cancelled) {
                          committed_token_count_ = static_cast<int>(cancelled.tokens.size());
                          cancel_response(cancelled);
                        },
                        [&](const RecordFailed& failed) {
                          if (failed.error.code == ErrorCode::kNotFound && !header_)
                            RefuseKeyClients();
                          const bool can_retry = failed.error.code == ErrorCode::kUnavailable;
                          EndStream(CallFailed{failed.error, can_retry ? kRetryAfter : Duration()});
                        },
                        [](const auto&) {}},
             event);
  AdvanceState();
}

void ResponseStream::HandleTick() {
  if (std::holds_alternative<Ended>(state_)) return;
  // A request without a record gets no RecordFailed, and can outlive its client.
  if (std::holds_alternative<Admitting>(state_) &&
      context_.is_deleted(response_id_, negotiation_->GetPrincipal())) {
    if (IsMatterPrincipal(negotiation_->GetPrincipal()))
      return EndStream(CallFailed{{ErrorCode::kNotFound, "The matter has been deleted."}});
    return EndStream(CallFailed{{ErrorCode::kUnauthenticated, "The API key's person was purged."}});
  }
  if (!AwaitsCommit()) commit_wait_start_time_ = context_.GetTime();
  if (const std::optional<CallFailed> refusal = FindCommitRefusal()) {
    // Its replicas would continue it. With a key, a repeat can have received its ID elsewhere.
    if (header_->is_background() && header_->idempotency_key().empty())
      records_.CancelRecord(response_id_);
    return EndStream(*refusal);
  }
  if (const std::vector<NodeId> nodes = ListOverdueFailedStores(); !nodes.empty()) {
    const std::string message = fmt::format(
        "response {} cannot continue, because the disks of these nodes are full or have failed: "
        "{}; resume it when they accept writes",
        response_id_, fmt::join(nodes, ", "));
    context_.AddLogEntry(LogEntry::Level::kWarning, "{}", message);
    return EndStream(CallFailed{{ErrorCode::kUnavailable, message}, kRetryAfter});
  }
  CheckAuthor();
  status_.HandleTick();
  if (supervisor_) supervisor_->HandleTick();
  AdvanceState();
}

void ResponseStream::CheckAuthor() {
  if (!header_ || !header_->is_background()) return;
  if (!author_) author_ = ParseResponseAuthor(*header_);
  is_author_revoked_ = IsAuthorRevoked(context_.read_registry, *author_, context_.core.unix_ms);
}

// A rotation or a new membership continues a stopped response, but nothing undoes a purge or the
// erasure of a credential. The final length of a restored record would truncate the longer copy of
// a later merge.
void ResponseStream::CancelIfAuthorErased() {
  if (!is_author_revoked_ || is_restored_ || !supervisor_ || !records_.HasLease()) return;
  if (supervisor_->GetTokens().IsFinished()) return;
  if (context_.is_deleted(response_id_, author_->person_id) ||
      IsCredentialErased(context_.read_registry, *author_, context_.core.unix_ms))
    records_.CancelRecord(response_id_);
}

bool ResponseStream::AwaitsCommit() const {
  if (const auto* streaming = std::get_if<Streaming>(&state_))
    return committed_token_count_ != streaming->appended_token_count;
  const auto* cancelled = std::get_if<Cancelled>(&state_);
  return cancelled != nullptr && committed_token_count_ != cancelled->tokens.size();
}

// A stream pauses for a machine that is unreachable, which can be restarting. A full disk needs an
// administrator, and keep-alive comments would hide it from the client's timeouts.
std::vector<NodeId> ResponseStream::ListOverdueFailedStores() const {
  if (context_.GetTime() - commit_wait_start_time_ < context_.timing.outage_timeout) return {};
  return records_.ListBlockingFailedStores();
}

std::optional<CallFailed> ResponseStream::FindCommitRefusal() const {
  if (!negotiation_ || !header_ || has_opened_client_) return std::nullopt;
  // Replicas whose acknowledgements are late can run a background response, so it is not refused as
  // busy. It waits for its commit.
  const bool is_due = !header_->is_background() && negotiation_->IsRefusalDue(kTickInterval);
  if (!records_.CanCommit() &&
      (is_due || negotiation_->GetRemainingTime() < -context_.timing.outage_timeout ||
       !ListOverdueFailedStores().empty())) {
    std::string message = "fewer than two machines can store the answer";
    if (header_->is_background()) {
      message += fmt::format("; background response {} can still run if other machines stored it",
                             response_id_);
    }
    return CallFailed{
        .error = {ErrorCode::kUnavailable, std::move(message)},
        .retry_after = kRetryAfter,
        .is_repeat_unsafe = header_->is_background() && header_->idempotency_key().empty()};
  }
  if (is_due) return MakeBusyRefusal("the first token was not stored by the deadline");
  return std::nullopt;
}

void ResponseStream::AdvanceState() {
  if (auto* admitting = std::get_if<Admitting>(&state_)) AdvanceAdmission(*admitting);
  if (auto* streaming = std::get_if<Streaming>(&state_)) {
    const SerializedTokens& tokens = supervisor_->GetTokens();
    const std::vector<wire::Token> new_tokens =
        tokens.ParseTokens(streaming->appended_token_count, tokens.size());
    streaming->appended_token_count = tokens.size();
    if (!new_tokens.empty()) records_.AppendTokens(response_id_, new_tokens);
    DeliverTokens(tokens);
  } else if (const auto* cancelled = std::get_if<Cancelled>(&state_);
             cancelled != nullptr && header_) {
    DeliverTokens(cancelled->tokens);
  }
  RenewRequestLease();
}

void ResponseStream::AdvanceAdmission(Admitting& state) {
  const wire::PlanRequest& request = negotiation_->GetRequest();
  const bool needs_key = !request.retry_key().empty() && !clients_.empty();
  if (needs_key && !records_.CanCommit()) state.was_cut_off = true;
  if (needs_key && !state.awaits_lookup) StartLookupIfDue(state);
  if (const GatewayJob* job = supervisor_->GetJob(); job != nullptr && state.reports_progress) {
    const double share = job->GetProgress().GetCompletedShare();
    if (std::exchange(state.reported_share, share) != share)
      SendToClients(PrefillAdvanced{share, negotiation_->GetPredictedTime()});
  }
  if (supervisor_->GetFailure() && (!state.awaits_lookup || clients_.empty()))
    return EndStream(*supervisor_->GetFailure());
  // The margin leaves the time to commit a first token.
  if (!clients_.empty() && negotiation_->IsRefusalDue(context_.timing.delivery_interval))
    return RefuseAtDeadline();
  if (needs_key && state.awaits_lookup) return;
  // That deletion could not list this turn, which has no record yet.
  if (const std::string& id = state.previous_response_id;
      !id.empty() && context_.is_deleted(id, request.principal()))
    return EndStream(CallFailed{MakeNotFoundError(id)});
  if (!supervisor_->GetHeader()) return;
  if (negotiation_->IsPrefillOnly() || clients_.empty()) {
    return EndStream(
        PrefillCompleted{request.prompt_token_count() / kBlockTokenCount * kBlockTokenCount});
  }
  header_ = supervisor_->GetHeader();
  response_id_ = header_->response_id();
  state_ = Streaming{};
  records_.CreateRecord(header_, supervisor_->GetFirstOwnerAndStandby());
}

void ResponseStream::StartLookupIfDue(Admitting& state) {
  const wire::PlanRequest& request = negotiation_->GetRequest();
  const bool is_due = state.was_cut_off && records_.CanCommit() && !supervisor_->GetHeader() &&
                      context_.GetTime() >= state.next_lookup_time;
  // It is also repeated when the scheduler names a response that was stored after the last one.
  if (!is_due && state.looked_up_response_id == request.known_response_id()) return;
  state.awaits_lookup = true;
  state.looked_up_response_id = request.known_response_id();
  records_.FindIdempotentResponse(clients_.begin()->first, request.principal(),
                                  negotiation_->GetIdempotencyKey());
}

// An admitted prefill continues, so that the client's retry finds its spans.
void ResponseStream::RefuseAtDeadline() {
  const CallFailed refusal = MakeBusyRefusal("the first token is not ready at the deadline");
  if (!negotiation_->GetRequest().is_admitted()) return EndStream(refusal);
  SendToClients(refusal);
  clients_.clear();
  refusal_message_ = refusal.error.message;
  status_.PublishEnd(refusal_message_);
  lease_state_ = wire::RequestLease::STATE_UNADMITTED;  // The lease is sent at once.
}

void ResponseStream::DeliverTokens(const SerializedTokens& tokens) {
  auto& events = context_.core.outbox.client_events;
  std::erase_if(clients_, [&](const auto& entry) {
    if (entry.second.principal == header_->principal()) return false;
    events.emplace_back(entry.first, CallFailed{MakeNotFoundError(response_id_)});
    return true;
  });

  const int token_count = std::min(committed_token_count_.value_or(0), tokens.size());
  if (negotiation_ && token_count > 0 && !first_token_time_) {
    first_token_time_ = negotiation_->GetElapsedTime();
    status_.RecordFirstToken(*first_token_time_);
  }
  const bool is_cancelled = std::holds_alternative<Cancelled>(state_);
  const bool is_finished = tokens.IsFinished();
  const bool has_visible_id =
      !negotiation_ || token_count > 0 ||
      (committed_token_count_ && (header_->is_background() || is_cancelled));
  for (auto& [call_id, client] : clients_) {
    if (!has_visible_id || (!committed_token_count_ && !client.knows_id)) continue;
    if (!std::exchange(client.is_opened, true)) {
      has_opened_client_ = true;
      events.emplace_back(
          call_id,
          StreamOpened{header_, negotiation_ ? negotiation_->GetPredictedTime() : Duration(),
                       tokens.size(), is_finished || is_cancelled});
    }
    if (client.delivered_token_count >= token_count) continue;
    events.emplace_back(
        call_id, TokensCommitted{tokens.ParseTokens(client.delivered_token_count, token_count)});
    client.delivered_token_count = token_count;
  }

  if (committed_token_count_ != tokens.size()) return;
  if (is_finished) {
    EndStream(StreamEnded{RecordState::kCompleted});
  } else if (is_cancelled && std::get<Cancelled>(state_).is_failure) {
    EndStream(CallFailed{{ErrorCode::kConflict, kReplacedModelMessage}});
  } else if (is_cancelled) {
    EndStream(StreamEnded{RecordState::kCancelled});
  } else if (supervisor_->GetFailure()) {
    EndStream(*supervisor_->GetFailure());
  }
}

void ResponseStream::SendToClients(const ClientEvent& event) {
  for (const auto& [call_id, client] : clients_)
    context_.core.outbox.client_events.emplace_back(call_id, event);
}

void ResponseStream::EndStream(const ClientEvent& last_event) {
  SendToClients(last_event);
  clients_.clear();
  if (supervisor_) supervisor_->ReleaseJobs();
  supervisor_.reset();
  state_ = Ended{};
  if (!response_id_.empty()) records_.CloseRecord(response_id_);
  RenewRequestLease();
  const auto* failure = std::get_if<CallFailed>(&last_event);
  status_.PublishEnd(failure != nullptr ? failure->error.message : refusal_message_);
}

// A record that is being opened may turn out to be a background response. A prefill that yields to
// requests with the default deadline is completed once it has started, if its caller can have left
// for a timeout, so that a retry finds it.
bool ResponseStream::IsNeededWithoutClients() const {
  if (std::holds_alternative<Opening>(state_)) return true;
  if (const auto* admitting = std::get_if<Admitting>(&state_)) {
    if (!refusal_message_.empty()) {
      return !context_.GetSelf().is_draining &&
             -negotiation_->GetRemainingTime() <
                 std::max(negotiation_->GetDeadline(), context_.timing.outage_timeout);
    }
    return !admitting->ends_with_caller &&
           negotiation_->GetRequest().work_class() > wire::WORK_CLASS_DEADLINE &&
           negotiation_->GetRequest().storing_node().empty() && HasJob() &&
           supervisor_->GetJob()->GetProgress().GetCompletedShare() > 0 &&
           !context_.HasDeletedBlob(
               supervisor_->GetJob()->GetAssignment().header().context_tags()) &&
           negotiation_->GetRemainingTime() > Duration() && !context_.GetSelf().is_draining;
  }
  return supervisor_ && header_->is_background() && (!negotiation_ || has_opened_client_) &&
         !supervisor_->HasOtherGateway() && !is_author_revoked_;
}

bool ResponseStream::EndIfUnused() {
  if (std::holds_alternative<Ended>(state_)) return true;
  if (!clients_.empty() || IsNeededWithoutClients()) return false;
  CancelIfAuthorErased();
  // The client of a draining node is about to resume through another one.
  if (supervisor_) supervisor_->ReleaseJobs(/*keeps_owner=*/context_.GetSelf().is_draining);
  EndStream(StreamEnded{});
  return true;
}

wire::RequestLease::State ResponseStream::GetLeaseState() const {
  if (supervisor_ && supervisor_->AwaitsMemory()) return wire::RequestLease::STATE_INTERRUPTED;
  if (!negotiation_) return wire::RequestLease::STATE_UNADMITTED;
  if (!supervisor_ || first_token_time_) return wire::RequestLease::STATE_RELEASED;
  return negotiation_->GetRequest().is_admitted() ? wire::RequestLease::STATE_ADMITTED
                                                  : wire::RequestLease::STATE_UNADMITTED;
}

void ResponseStream::RenewRequestLease() {
  const wire::RequestLease::State state = GetLeaseState();
  const bool is_held =
      state == wire::RequestLease::STATE_ADMITTED || state == wire::RequestLease::STATE_INTERRUPTED;
  if (std::exchange(lease_state_, state) == state &&
      !(is_held && lease_.RenewIfDue(/*reports_progress=*/false)))
    return;
  wire::SessionMessage message;
  wire::RequestLease& lease = *message.mutable_request_lease();
  lease.set_request_number(request_number_);
  lease.set_state(state);
  if (HasJob()) {
    lease.set_admission_order(context_.core.GetScheduleTime().count());
    lease.set_remaining_prefill_us(supervisor_->GetJob()->ProjectRemainingTime().count());
  }
  if (negotiation_) {
    lease.set_is_refused(!refusal_message_.empty());
    lease.set_proposal_id(negotiation_->GetProposalId());
    lease.set_prompt_token_count(negotiation_->GetRequest().prompt_token_count());
    if (!clients_.empty() || committed_token_count_)
      lease.set_retry_key(negotiation_->GetRequest().retry_key());
    if (committed_token_count_) lease.set_response_id(response_id_);
    // A fault dominates the error of a re-split request.
    if (first_token_time_ && negotiation_->CountResplits() == 0 &&
        negotiation_->GetRequest().work_class() == wire::WORK_CLASS_DEADLINE) {
      lease.set_first_token_us(first_token_time_->count());
      lease.set_predicted_first_token_us(negotiation_->GetPredictedTime().count());
    }
  }
  context_.BroadcastMessage(message);
}

}  // namespace seqsplit
