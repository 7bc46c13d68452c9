#include "cluster/gateway/response_stream.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "cluster/gateway/orphaned_admissions.h"
#include "cluster/gateway/request_log.h"

namespace seqsplit {
namespace {

constexpr Duration kSummaryInterval = std::chrono::milliseconds(500);
// An unchanged summary is repeated for nodes that have restarted or were cut off.
constexpr Duration kSummaryRepeatInterval = std::chrono::seconds(5);
constexpr Duration kSpeculativeDeadline = std::chrono::minutes(10);
// A new response fails if its record cannot be committed this long after its deadline.
constexpr Duration kFirstCommitTimeout = std::chrono::seconds(10);

}  // namespace

ResponseStream::ResponseStream(SessionContext& context, RecordService& records, GenerateCall call,
                               Origin origin)
    : context_(context),
      records_(records),
      next_summary_time_(context.GetTime()),
      start_time_(context.GetTime() - call.elapsed),
      is_background_(call.is_background),
      is_speculative_(origin == Origin::kSpeculative),
      reports_progress_(is_speculative_ || call.reports_progress) {
  const Duration deadline =
      is_speculative_ ? kSpeculativeDeadline : call.deadline.value_or(context.default_deadline);
  const wire::WorkClass work_class = is_speculative_ ? wire::WORK_CLASS_SPECULATIVE
                                     : deadline > context.default_deadline
                                         ? wire::WORK_CLASS_LONG_DEADLINE
                                         : wire::WORK_CLASS_DEADLINE;
  awaits_idempotency_lookup_ = !call.header.idempotency_key().empty();
  call.header.set_is_background(call.is_background);
  summary_.set_request_number(context.CreateId());
  summary_.set_kind(is_speculative_ ? wire::RequestSummary::KIND_SPECULATIVE
                                    : wire::RequestSummary::KIND_NEW);
  summary_.set_created_unix_ms(context.core.unix_ms);
  summary_.set_prompt_token_count(call.header.prompt_tokens_size());
  summary_.set_deadline_us(deadline.count());
  summary_.set_is_active(true);
  summary_.set_retry_key(ComputeRetryKey(call.header));
  admission_.emplace(context, std::move(call), start_time_ + deadline, work_class,
                     /*is_admitted=*/origin == Origin::kOrphaned, summary_);
}

ResponseStream::ResponseStream(SessionContext& context, RecordService& records,
                               std::string response_id)
    : context_(context),
      records_(records),
      next_summary_time_(context.GetTime()),
      start_time_(context.GetTime()),
      response_id_(std::move(response_id)) {
  summary_.set_request_number(context.CreateId());
  summary_.set_kind(wire::RequestSummary::KIND_RESUME);
  summary_.set_created_unix_ms(context.core.unix_ms);
  summary_.set_is_active(true);
  records_.OpenRecord(response_id_);
}

ResponseStream::~ResponseStream() {
  if (generation_ && !has_ended_ && context_.GetSelf().is_draining) generation_->AbandonOwner();
  if (!response_id_.empty()) records_.CloseRecord(response_id_);
  summary_.set_is_active(false);
  PublishSummary();
}

void ResponseStream::AddClient(CallId call_id, const std::string& principal, bool knows_id) {
  clients_[call_id] = {.principal = principal, .knows_id = knows_id};
  AdvanceState();
}

void ResponseStream::HandleIdempotencyMiss(CallId call_id) {
  if (!clients_.contains(call_id)) return;
  awaits_idempotency_lookup_ = false;
  AdvanceState();
}

void ResponseStream::HandleMessage(const NodeId& sender, const wire::SessionMessage& message) {
  if (has_ended_) return;
  if (admission_) {
    admission_->HandleMessage(sender, message);
    const GatewayJob* job = admission_->GetJob();
    const bool has_token = job != nullptr && message.has_token_delivery() &&
                           message.token_delivery().job_id() == job->GetId();
    if (has_token && is_speculative_) {
      return EndStream(
          PrefillCompleted{summary_.prompt_token_count() / kBlockTokenCount * kBlockTokenCount});
    }
    if (has_token || (is_background_ && job != nullptr && job->IsGranted())) FixPlan();
  }
  if (generation_) generation_->HandleMessage(sender, message);
  AdvanceState();
}

void ResponseStream::FixPlan() {
  header_ = std::make_shared<const wire::ResponseHeader>(admission_->GetHeader());
  response_id_ = header_->response_id();
  std::unique_ptr<GatewayJob> job = admission_->TakeJob();
  admission_.reset();
  compute_nodes_ = std::vector{job->GetOwner(), job->GetStandby()};
  generation_.emplace(context_, header_, std::vector<wire::Token>(), std::move(job), summary_);
}

void ResponseStream::HandleRecordEvent(RecordEvent event) {
  if (has_ended_) return;
  const auto cancel = [&](std::vector<wire::Token> tokens) {
    generation_.reset();
    cancelled_tokens_ = std::move(tokens);
  };
  std::visit(
      Overloaded{
          [&](RecordOpened& opened) {
            header_ = std::move(opened.header);
            is_background_ = header_->is_background();
            appended_token_count_ = static_cast<int>(opened.tokens.size());
            SummarizeHeader(*header_, summary_);
            if (opened.is_cancelled) return cancel(std::move(opened.tokens));
            generation_.emplace(context_, header_, std::move(opened.tokens), nullptr, summary_);
          },
          [&](const RecordCommitted& committed) { committed_token_count_ = committed.token_count; },
          [&](RecordCancelled& cancelled) {
            committed_token_count_ = static_cast<int>(cancelled.tokens.size());
            cancel(std::move(cancelled.tokens));
          },
          [&](const RecordFailed& failed) {
            const bool can_retry = failed.error.code == ErrorCode::kUnavailable;
            EndStream(CallFailed{failed.error, can_retry ? kRetryAfter : Duration()});
          },
          [](const auto&) {}},
      event);
  AdvanceState();
}

void ResponseStream::HandleTick() {
  if (has_ended_) return;
  if (admission_) admission_->HandleTick();
  if (generation_) generation_->HandleTick();
  AdvanceState();

  const Instant now = context_.GetTime();
  if (summary_.kind() == wire::RequestSummary::KIND_NEW && header_ && !has_opened_client_ &&
      now > start_time_ + Duration(summary_.deadline_us()) + kFirstCommitTimeout &&
      !records_.CanCommit()) {
    EndStream(CallFailed{{ErrorCode::kUnavailable, "fewer than two machines can store the answer"},
                         kRetryAfter});
  }
  if (now >= next_summary_time_) PublishSummary();
}

const std::vector<wire::Token>& ResponseStream::GetTokens() const {
  return cancelled_tokens_ ? *cancelled_tokens_ : generation_->GetTokens();
}

void ResponseStream::AdvanceState() {
  if (has_ended_) return;
  if (admission_ && admission_->GetRefusal()) return EndStream(*admission_->GetRefusal());
  if (admission_ && reports_progress_) ReportPrefillProgress();
  if (!header_ || awaits_idempotency_lookup_) return;
  if (compute_nodes_) records_.CreateRecord(header_, *std::exchange(compute_nodes_, std::nullopt));

  const std::vector<wire::Token>& tokens = GetTokens();
  for (; generation_ && appended_token_count_ < std::ssize(tokens); ++appended_token_count_) {
    records_.AppendToken(response_id_, tokens[appended_token_count_]);
  }
  DeliverTokens();
  if (committed_token_count_ != std::ssize(tokens)) return;
  if (!tokens.empty() && tokens.back().finish_reason() != wire::FINISH_REASON_NONE) {
    EndStream(StreamEnded{RecordState::kCompleted});
  } else if (cancelled_tokens_) {
    EndStream(StreamEnded{RecordState::kCancelled});
  } else if (generation_->GetError()) {
    EndStream(CallFailed{*generation_->GetError()});
  }
}

void ResponseStream::DeliverTokens() {
  auto& events = context_.core.outbox.client_events;
  std::erase_if(clients_, [&](const auto& entry) {
    if (entry.second.principal == header_->principal()) return false;
    events.emplace_back(entry.first, CallFailed{MakeNotFoundError(response_id_)});
    return true;
  });

  const std::vector<wire::Token>& tokens = GetTokens();
  const int token_count =
      std::min(committed_token_count_.value_or(0), static_cast<int>(tokens.size()));
  const bool is_new = summary_.kind() == wire::RequestSummary::KIND_NEW;
  if (is_new && token_count > 0 && summary_.first_token_us() == 0) {
    summary_.set_first_token_us((context_.GetTime() - start_time_).count());
  }
  const bool has_visible_id = !is_new || token_count > 0 ||
                              (committed_token_count_ && (is_background_ || cancelled_tokens_));
  if (!has_visible_id) return;
  for (auto& [call_id, client] : clients_) {
    if (!committed_token_count_ && !client.knows_id) continue;
    if (!std::exchange(client.is_opened, true)) {
      has_opened_client_ = true;
      events.emplace_back(call_id,
                          StreamOpened{header_, Duration(summary_.predicted_first_token_us())});
    }
    if (client.delivered_token_count >= token_count) continue;
    events.emplace_back(call_id, TokensCommitted{{tokens.begin() + client.delivered_token_count,
                                                  tokens.begin() + token_count}});
    client.delivered_token_count = token_count;
  }
}

void ResponseStream::ReportPrefillProgress() {
  const GatewayJob* job = admission_->GetJob();
  if (job == nullptr) return;
  const double share = job->GetProgress().GetCompletedShare();
  if (std::exchange(reported_prefill_share_, share) == share) return;
  for (const auto& [call_id, client] : clients_) {
    context_.core.outbox.client_events.emplace_back(
        call_id, PrefillAdvanced{share, Duration(summary_.predicted_first_token_us())});
  }
}

void ResponseStream::EndStream(const ClientEvent& last_event) {
  has_ended_ = true;
  if (const auto* failure = std::get_if<CallFailed>(&last_event)) {
    summary_.set_error_message(failure->error.message);
  }
  for (const auto& [call_id, client] : std::exchange(clients_, {})) {
    context_.core.outbox.client_events.emplace_back(call_id, last_event);
  }
}

bool ResponseStream::IsDone() const {
  if (has_ended_) return true;
  if (!clients_.empty()) return false;
  // A record that is being opened may turn out to be a background response.
  if (!header_) return admission_.has_value();
  if (summary_.kind() == wire::RequestSummary::KIND_NEW && !has_opened_client_) return true;
  return !is_background_ || (generation_ && generation_->HasOtherGateway());
}

void ResponseStream::PublishSummary() {
  // A resume is of interest only if it generates, and a new request once it is admitted or ended.
  const bool is_of_interest =
      summary_.kind() == wire::RequestSummary::KIND_RESUME
          ? !summary_.owner().empty()
          : !admission_ || admission_->IsAdmitted() || !summary_.is_active();
  if (!is_of_interest) return;
  next_summary_time_ = context_.GetTime() + kSummaryInterval;
  std::string serialized = summary_.SerializeAsString();
  if (serialized == published_summary_ && context_.GetTime() < summary_repeat_time_) return;
  summary_repeat_time_ = context_.GetTime() + kSummaryRepeatInterval;
  published_summary_ = std::move(serialized);
  wire::SessionMessage message;
  *message.mutable_request_summary() = summary_;
  context_.BroadcastMessage(message);
}

}  // namespace seqsplit
