#include "cluster/session/admission.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "cluster/session/request_log.h"
#include "cluster/session/span_identity.h"

namespace seqsplit {
namespace {

constexpr Duration kResendInterval = std::chrono::milliseconds(400);
constexpr Duration kHedgeInterval = std::chrono::milliseconds(600);
// The wait for a scheduler's reply covers the replacement of a dead scheduler.
constexpr Duration kSchedulerTimeout = std::chrono::seconds(2);
constexpr Duration kAdmittedSchedulerTimeout = std::chrono::seconds(10);
constexpr int kMaxRefusedGrantCount = 3;
constexpr int kMaxFailureCount = 8;
constexpr int kMaxHedgeCount = 2;

}  // namespace

Admission::Admission(SessionContext& context, wire::ResponseHeader header, Instant deadline,
                     wire::WorkClass work_class, bool is_admitted, wire::RequestSummary& summary)
    : context_(context),
      header_(std::move(header)),
      deadline_(deadline),
      summary_(summary),
      next_hedge_time_(context.GetTime()) {
  request_.set_principal(header_.principal());
  request_.set_prompt_token_count(header_.prompt_tokens_size());
  request_.set_max_answer_token_count(header_.sampling().max_tokens());
  request_.set_block_keys(BlockKeyChain(header_).GetKeys());
  request_.set_work_class(work_class);
  request_.set_is_admitted(is_admitted);
  RequestPlan({});
}

void Admission::RequestPlan(const std::set<NodeId>& excluded_nodes) {
  request_.set_request_id(context_.CreateId());
  reply_timeout_time_ =
      context_.GetTime() + (IsAdmitted() ? kAdmittedSchedulerTimeout : kSchedulerTimeout);
  request_.mutable_excluded_nodes()->Assign(excluded_nodes.begin(), excluded_nodes.end());
  SendPlanRequest();
}

void Admission::SendPlanRequest() {
  resend_time_ = context_.GetTime() + kResendInterval;
  asked_scheduler_ = context_.view.scheduler;
  if (asked_scheduler_.empty()) return;
  request_.set_deadline_us((deadline_ - context_.GetTime()).count());
  *context_.AddMessage(asked_scheduler_).mutable_plan_request() = request_;
}

void Admission::HandleMessage(const NodeId& sender, const wire::SessionMessage& message) {
  if (refusal_) return;
  if (message.has_plan_reply() && resend_time_ &&
      message.plan_reply().request_id() == request_.request_id()) {
    HandlePlanReply(message.plan_reply());
  } else if (message.has_job_report() && job_ && message.job_report().job_id() == job_->GetId()) {
    job_->HandleReport(sender, message.job_report(), 0);
    CheckJob();
  }
}

void Admission::HandlePlanReply(const wire::PlanReply& reply) {
  resend_time_.reset();
  const bool has_proposal = !reply.proposal().placement().tasks().empty();
  if (job_) {
    // This answers a hedge. Starting again must save at least a fifth of the projected time.
    const std::optional<JobLateness> lateness = job_->FindLateness();
    const Duration predicted_time(reply.proposal().predicted_first_token_us());
    if (!has_proposal || !lateness || predicted_time * 5 > lateness->projected_time * 4) return;
    context_.AddLogEntry(LogEntry::Level::kInfo, "response {} is re-split without late node {}",
                         header_.response_id(), fmt::join(request_.excluded_nodes(), " and "));
    excluded_nodes_.insert(request_.excluded_nodes().begin(), request_.excluded_nodes().end());
    ++hedge_count_;
  }
  if (has_proposal) return StartJob(reply.proposal());

  if (!excluded_nodes_.empty() && request_.is_admitted()) {
    excluded_nodes_.clear();
    return RequestPlan({});
  }
  const wire::PlanReply::Refusal& refusal = reply.refusal();
  refusal_ = {.error = {static_cast<ErrorCode>(refusal.error_code()), refusal.message()},
              .retry_after = Duration(refusal.retry_after_us())};
  // The nodes that were excluded for refusing a grant can take the request later.
  if (!excluded_nodes_.empty()) RefuseAsBusy("a node has no capacity left");
  const Duration spent_time(summary_.deadline_us() - request_.deadline_us());
  if (refusal_->error.code == ErrorCode::kDeadlineUnreachable && spent_time >= kResendInterval) {
    RefuseAsBusy("too much of the deadline passed before a scheduler answered");
  }
}

void Admission::StartJob(const wire::PlanReply::Proposal& proposal) {
  *header_.mutable_plan() = proposal.plan();
  header_.set_calibrated_accuracy(proposal.calibrated_accuracy());
  // What a re-split reuses of its own first attempt is no cache hit.
  const bool is_resplit = request_.is_admitted() && !summary_.plan_id().empty();
  if (!is_resplit) {
    header_.set_cached_token_count(proposal.cached_token_count());
    admission_order_ = proposal.admission_order();
  }
  header_.set_response_id(ComputeResponseId(header_));

  const Duration remaining_time = deadline_ - context_.GetTime();
  wire::JobAssignment assignment;
  *assignment.mutable_header() = header_;
  assignment.set_work_class(request_.work_class());
  assignment.set_admission_order(admission_order_);
  if (!request_.is_admitted()) assignment.set_deadline_us(std::max(remaining_time.count(), 1L));
  job_.reset();
  job_ = std::make_unique<GatewayJob>(context_, std::move(assignment), proposal.placement());

  SummarizeHeader(header_, summary_);
  summary_.set_assignment_us(summary_.deadline_us() - remaining_time.count());
  if (is_resplit) {
    summary_.set_resplit_count(summary_.resplit_count() + 1);
  } else {
    summary_.set_predicted_first_token_us(summary_.assignment_us() +
                                          proposal.predicted_first_token_us());
  }
  SummarizeJob(*job_, summary_);
}

void Admission::CheckJob() {
  SummarizeJob(*job_, summary_);
  if (job_->IsGranted()) request_.set_is_admitted(true);
  const std::optional<JobFailure> failure = job_->FindFailure();
  if (!failure) return;
  context_.AddLogEntry(LogEntry::Level::kWarning, "response {} needs a new plan: node {}: {}",
                       header_.response_id(), fmt::join(failure->nodes, " and "), failure->cause);
  request_.clear_replaced_tasks();
  job_.reset();
  excluded_nodes_.insert(failure->nodes.begin(), failure->nodes.end());
  if (failure->kind != JobFailure::Kind::kRefused) request_.set_is_admitted(true);
  ++failure_count_;
  if (!request_.is_admitted() && failure_count_ >= kMaxRefusedGrantCount) {
    RefuseAsBusy(failure->cause);
  } else if (failure_count_ >= kMaxFailureCount) {
    refusal_ = {MakeError(ErrorCode::kUnavailable, "the prefill failed {} times; the last time: {}",
                          failure_count_, failure->cause)
                    .error(),
                kRetryAfter};
  } else {
    RequestPlan(excluded_nodes_);
  }
}

void Admission::HedgeLateJob() {
  if (resend_time_ || hedge_count_ >= kMaxHedgeCount || context_.GetTime() < next_hedge_time_) {
    return;
  }
  std::optional<JobLateness> lateness = job_->FindLateness();
  if (!lateness) return;
  next_hedge_time_ = context_.GetTime() + kHedgeInterval;
  request_.set_is_admitted(true);
  request_.clear_replaced_tasks();
  const JobProgress& progress = job_->GetProgress();
  for (const wire::PlacedTask& task : progress.GetPlacement().tasks()) {
    wire::PlacedTask& replaced = *request_.add_replaced_tasks();
    replaced.set_node(task.node());
    replaced.set_predicted_busy_us(task.predicted_busy_us() * progress.CountRemainingLayers(task) /
                                   context_.GetModel().layer_count);
  }
  lateness->bottleneck.nodes.insert(excluded_nodes_.begin(), excluded_nodes_.end());
  RequestPlan(lateness->bottleneck.nodes);
}

void Admission::HandleTick() {
  if (refusal_) return;
  const Instant now = context_.GetTime();
  if (resend_time_ && (now >= *resend_time_ || asked_scheduler_ != context_.view.scheduler)) {
    SendPlanRequest();
  }
  if (job_) {
    job_->HandleTick();
    CheckJob();
  }
  if (job_) {
    HedgeLateJob();
  } else if (!refusal_ && now > reply_timeout_time_) {
    RefuseAsBusy("no scheduler answered");
  }
}

void Admission::RefuseAsBusy(const std::string& cause) {
  refusal_ = {MakeError(ErrorCode::kBusy, "the cluster is busy: {}", cause).error(), kRetryAfter};
}

}  // namespace seqsplit
