#include "cluster/gateway/request_status.h"

#include <utility>

#include "cluster/heads/head_scheduler.h"

namespace seqsplit {
namespace {

void CopyWithoutInputs(const wire::PlacedTask& task, wire::PlacedTask& copy) {
  copy.set_node(task.node());
  *copy.mutable_range() = task.range();
  copy.set_predicted_compute_us(task.predicted_compute_us());
  copy.set_predicted_finish_us(task.predicted_finish_us());
}

}  // namespace

RequestStatus::RequestStatus(SessionContext& context, uint64_t request_number)
    : context_(context), start_time_(context.GetTime()) {
  summary_.set_request_number(request_number);
  summary_.set_kind(wire::RequestSummary::KIND_RESUME);
  summary_.set_created_unix_ms(context.core.unix_ms);
  summary_.set_is_active(true);
}

void RequestStatus::RecordRequest(const PlanNegotiation& negotiation) {
  const wire::PlanRequest& request = negotiation.GetRequest();
  summary_.set_kind(negotiation.IsPrefillOnly() ? wire::RequestSummary::KIND_SPECULATIVE
                                                : wire::RequestSummary::KIND_NEW);
  summary_.set_prompt_token_count(request.prompt_token_count());
  summary_.set_deadline_us(negotiation.GetOnTimeLimit().count());
  summary_.set_principal(negotiation.GetPrincipal());
  summary_.set_retry_key(request.retry_key());
}

void RequestStatus::RecordPlan(const GatewayJob& job, const PlanNegotiation& negotiation) {
  summary_.set_assignment_us(negotiation.GetElapsedTime().count());
  summary_.set_predicted_first_token_us(negotiation.GetPredictedTime().count());
  summary_.set_resplit_count(negotiation.CountResplits());
  RecordHeader(job.GetAssignment().header());
  RecordProgress(job);
}

void RequestStatus::RecordHeader(const wire::ResponseHeader& header) {
  summary_.set_response_id(header.response_id());
  summary_.set_plan_id(ComputePlanId(DecodePlan(header.plan())));
  summary_.set_prompt_token_count(header.prompt_tokens_size());
  summary_.set_cached_token_count(header.cached_token_count());
  summary_.set_calibrated_accuracy(header.calibrated_accuracy());
  *summary_.mutable_slices() = header.plan().slices();
}

void RequestStatus::RecordProgress(const GatewayJob& job) {
  summary_.set_owner(job.GetOwner());
  const wire::JobReport& owner_report = job.GetProgress().GetOwnerReport();
  summary_.set_standby(owner_report.standby());
  summary_.set_is_standby_ready(owner_report.is_standby_ready());
  *summary_.mutable_other_ready_standbys() = owner_report.other_ready_standbys();
  // The moves of a replaced job are over.
  for (wire::HeadMove& move : *summary_.mutable_head_moves()) move.set_is_active(false);
  for (const auto& [node, report] : job.GetProgress().GetReports()) {
    for (const wire::HeadMove& move : report.head_moves()) {
      UpdateHeadMoves(move, *summary_.mutable_head_moves());
    }
  }
  // The timeline stays that of the first prefill.
  if (!summary_.moves().empty()) return;
  summary_.clear_tasks();
  for (const wire::PlacedTask& placed : job.GetProgress().GetPlacement().tasks()) {
    wire::RequestSummary::Task& task = *summary_.add_tasks();
    CopyWithoutInputs(placed, *task.mutable_placed());
    *task.mutable_progress() = job.GetProgress().GetTaskProgress(placed);
  }
}

void RequestStatus::RecordReplacement(const GatewayJob& job, const std::string& reason,
                                      int token_index) {
  if (summary_.moves_size() == kMaxListedMoveCount) summary_.mutable_moves()->DeleteSubrange(0, 1);
  wire::RequestSummary::Move& move = *summary_.add_moves();
  move.set_source(summary_.owner());
  move.set_target(job.GetOwner());
  move.set_reason(reason);
  move.set_token_index(token_index);
  summary_.clear_rebuilt_tasks();
  for (const wire::PlacedTask& task : job.GetProgress().GetPlacement().tasks()) {
    CopyWithoutInputs(task, *summary_.add_rebuilt_tasks());
  }
  RecordProgress(job);
}

void RequestStatus::HandleTick() {
  if (!summary_.owner().empty() && context_.GetTime() >= next_publication_time_) PublishSummary();
}

// A resume is of interest only if it generated.
void RequestStatus::PublishEnd(const std::string& error_message) {
  summary_.set_is_active(false);
  summary_.set_error_message(error_message);
  if (!summary_.owner().empty() || summary_.kind() != wire::RequestSummary::KIND_RESUME)
    PublishSummary();
}

// An unchanged summary is repeated for nodes that have restarted or were cut off.
void RequestStatus::PublishSummary() {
  const Instant now = context_.GetTime();
  next_publication_time_ = now + context_.timing.renewal_interval;
  std::string serialized = summary_.SerializeAsString();
  if (serialized == published_summary_ && now < repetition_time_) return;
  repetition_time_ = now + context_.timing.lease_duration;
  published_summary_ = std::move(serialized);
  wire::SessionMessage message;
  *message.mutable_request_summary() = summary_;
  message.mutable_request_summary()->set_age_us((now - start_time_).count());
  context_.BroadcastMessage(message);
}

}  // namespace seqsplit
