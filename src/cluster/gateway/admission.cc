#include "cluster/gateway/admission.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "cluster/gateway/request_log.h"
#include "cluster/spans/span_identity.h"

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

Admission::Admission(SessionContext& context, GenerateCall call, Instant deadline,
                     wire::WorkClass work_class, bool is_admitted, wire::RequestSummary& summary)
    : context_(context),
      header_(std::move(call.header)),
      prompt_variants_(std::move(call.prompt_variants)),
      deadline_(deadline),
      summary_(summary),
      kept_tasks_(context),
      next_hedge_time_(context.GetTime()) {
  request_.set_principal(header_.principal());
  request_.set_max_answer_token_count(header_.sampling().max_tokens());
  request_.set_accuracy_floor(call.accuracy_floor);
  request_.set_work_class(work_class);
  request_.set_is_admitted(is_admitted);
  if (is_admitted) prompt_variants_.KeepOnlyShortest();
  RequestPlan({});
}

void Admission::RequestPlan(const std::set<NodeId>& excluded_nodes) {
  request_.set_request_id(context_.CreateId());
  prompt_variants_.DescribePrompts(header_, request_);
  reply_timeout_time_ =
      context_.GetTime() + (IsAdmitted() ? kAdmittedSchedulerTimeout : kSchedulerTimeout);
  request_.mutable_excluded_nodes()->Assign(excluded_nodes.begin(), excluded_nodes.end());
  SendPlanRequest();
}

// Any node can plan, but only the scheduler knows the caches, which an unseen prompt does not need.
const NodeId& Admission::SelectScheduler() const {
  const ClusterView& view = context_.view;
  const bool is_unseen_resplit = !summary_.plan_id().empty() && header_.cached_token_count() == 0;
  return is_unseen_resplit && view.IsSuspected(view.scheduler) ? view.self : view.scheduler;
}

void Admission::SendPlanRequest() {
  resend_time_ = context_.GetTime() + kResendInterval;
  asked_scheduler_ = SelectScheduler();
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
    const bool saves_time = lateness && predicted_time * 5 <= lateness->projected_time * 4;
    const std::optional<NodeId> suspected_node = FindSuspectedNode();
    const bool avoids_suspected_node =
        suspected_node && std::ranges::count(request_.excluded_nodes(), *suspected_node) > 0;
    if (!has_proposal || (!saves_time && !avoids_suspected_node)) return;
    context_.AddLogEntry(LogEntry::Level::kInfo, "response {} is re-split without late node {}",
                         header_.response_id(), fmt::join(request_.excluded_nodes(), " and "));
    excluded_nodes_.insert(request_.excluded_nodes().begin(), request_.excluded_nodes().end());
    ++hedge_count_;
    job_->KeepUnaffectedTasks(excluded_nodes_, kept_tasks_);
  }
  if (has_proposal) return StartJob(reply.proposal());

  if (!excluded_nodes_.empty() && request_.is_admitted()) {
    excluded_nodes_.clear();
    return RequestPlan({});
  }
  const wire::PlanReply::Refusal& refusal = reply.refusal();
  refusal_ = {.error = {static_cast<ErrorCode>(refusal.error_code()), refusal.message()},
              .retry_after = Duration(refusal.retry_after_us()),
              .suggested_deadline = Duration(refusal.suggested_deadline_us())};
  // The nodes that were excluded for refusing a grant can take the request later.
  if (!excluded_nodes_.empty()) RefuseAsBusy("a node has no capacity left");
  const Duration spent_time(summary_.deadline_us() - request_.deadline_us());
  if (refusal_->error.code == ErrorCode::kDeadlineUnreachable && spent_time >= kResendInterval) {
    RefuseAsBusy("too much of the deadline passed before a scheduler answered");
  }
}

void Admission::StartJob(const wire::PlanReply::Proposal& proposal) {
  prompt_variants_.ApplyProposal(proposal, header_);
  // What a re-split reuses of its own first attempt is no cache hit.
  const bool is_resplit = request_.is_admitted() && !summary_.plan_id().empty();
  if (!is_resplit && request_.kept_spans().empty()) {
    header_.set_cached_token_count(proposal.cached_token_count());
  }
  if (!is_resplit) admission_order_ = proposal.admission_order();
  header_.set_response_id(ComputeResponseId(header_));

  const Duration remaining_time = deadline_ - context_.GetTime();
  wire::JobAssignment assignment;
  *assignment.mutable_header() = header_;
  assignment.set_work_class(request_.work_class());
  assignment.set_admission_order(admission_order_);
  if (!request_.is_admitted()) assignment.set_deadline_us(std::max(remaining_time.count(), 1L));
  job_.reset();
  job_ = std::make_unique<GatewayJob>(context_, std::move(assignment), proposal.placement());
  job_->TakeKeptTasks(kept_tasks_);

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
  excluded_nodes_.insert(failure->nodes.begin(), failure->nodes.end());
  DescribeReplacedJob(excluded_nodes_);
  job_->KeepUnaffectedTasks(excluded_nodes_, kept_tasks_);
  job_.reset();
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

// If several nodes are silent at once, the cause is more likely this node's own link or CPU.
std::optional<NodeId> Admission::FindSuspectedNode() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, state] : context_.view.nodes) {
    if (state.is_reachable && state.is_suspected) nodes.push_back(node);
  }
  if (nodes.size() != 1 || !job_->GetProgress().ListRequiredNodes().contains(nodes.front())) {
    return std::nullopt;
  }
  return nodes.front();
}

// A suspected node is usually dead, and a false alarm costs only the work done so far.
void Admission::HedgeLateJob() {
  if (resend_time_ || hedge_count_ >= kMaxHedgeCount) return;
  const std::optional<NodeId> suspected_node = FindSuspectedNode();
  const bool is_first_suspicion = suspected_node && !std::exchange(has_suspected_, true);
  if (!is_first_suspicion && context_.GetTime() < next_hedge_time_) return;
  const std::optional<JobLateness> lateness = job_->FindLateness();
  if (!suspected_node && !lateness) return;
  std::set<NodeId> late_nodes =
      suspected_node ? std::set{*suspected_node} : lateness->bottleneck.nodes;
  next_hedge_time_ = context_.GetTime() + kHedgeInterval;
  request_.set_is_admitted(true);
  late_nodes.insert(excluded_nodes_.begin(), excluded_nodes_.end());
  DescribeReplacedJob(late_nodes);
  RequestPlan(late_nodes);
}

// Tells the scheduler which spans the job's unaffected tasks will hold, and which reservations in
// its view belong to the other tasks.
void Admission::DescribeReplacedJob(const std::set<NodeId>& failed_nodes) {
  request_.clear_replaced_tasks();
  request_.clear_kept_spans();
  *request_.mutable_replaced_plan() = header_.plan();
  const JobProgress& progress = job_->GetProgress();
  const Plan plan = DecodePlan(header_.plan());
  std::set<NodeId> kept_nodes;
  for (const wire::PlacedTask* task : progress.ListUnaffectedTasks(failed_nodes)) {
    kept_nodes.insert(task->node());
    std::vector<ContextSpan> spans = ListProducibleContext(plan, DecodeRange(task->range()));
    for (const wire::TaskInput& input : task->inputs()) {
      if (kept_nodes.contains(input.source())) spans.push_back(DecodeSpan(input.span()));
    }
    for (const ContextSpan& span : spans) {
      if (span.kind == ContextKind::kRows) continue;
      wire::TaskInput& kept = *request_.add_kept_spans();
      kept.set_source(task->node());
      kept.mutable_span()->set_kind(static_cast<int>(span.kind));
      *kept.mutable_span()->mutable_range() = EncodeRange(span.range);
    }
  }
  for (const wire::PlacedTask& task : progress.GetPlacement().tasks()) {
    if (kept_nodes.contains(task.node()) || !progress.GetReports().contains(task.node())) continue;
    wire::PlacedTask& replaced = *request_.add_replaced_tasks();
    replaced.set_node(task.node());
    replaced.set_predicted_busy_us(task.predicted_busy_us() * progress.CountRemainingLayers(task) /
                                   context_.GetModel().layer_count);
  }
}

void Admission::HandleTick() {
  if (refusal_) return;
  const Instant now = context_.GetTime();
  if (resend_time_ && (now >= *resend_time_ || asked_scheduler_ != SelectScheduler())) {
    SendPlanRequest();
  }
  kept_tasks_.HandleTick();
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
