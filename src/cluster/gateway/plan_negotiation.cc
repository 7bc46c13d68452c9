#include "cluster/gateway/plan_negotiation.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "cluster/gateway/worker_eligibility.h"
#include "cluster/planner/node_capacity.h"
#include "cluster/retry_key.h"
#include "cluster/spans/span_identity.h"

namespace seqsplit {
namespace {

// A request that took this long to reach the gateway has waited for the work of others.
constexpr std::chrono::seconds kMinParsingDelay(2);

constexpr Duration kSpeculativeDeadline = std::chrono::minutes(10);
constexpr int kMaxRefusalMarginDivisor = 20;
constexpr int kTokenLimitDivisor = 4;
constexpr int kMinReducedTokenLimit = 64;

}  // namespace

CallFailed MakeBusyRefusal(const std::string& cause) {
  return {MakeError(ErrorCode::kBusy, "the cluster is busy: {}", cause).error(), kRetryAfter};
}

PlanNegotiation::PlanNegotiation(SessionContext& context, uint64_t request_number,
                                 GenerateCall call, bool is_speculative)
    : context_(context),
      header_(std::move(call.header)),
      prompt_variants_(std::move(call.prompt_variants), std::move(call.document_ranges)),
      creation_time_(context.GetTime()),
      start_time_(creation_time_ - call.elapsed),
      deadline_(is_speculative ? kSpeculativeDeadline
                               : call.deadline.value_or(call.is_flex ? kFlexDeadline
                                                                     : context.default_deadline)),
      on_time_limit_(call.is_flex || call.is_review_step ? Duration()
                     : call.has_key_deadline             ? context.default_deadline
                                                         : deadline_),
      has_default_token_limit_(call.has_default_token_limit) {
  header_.set_is_background(call.is_background);
  request_.set_request_number(request_number);
  request_.set_principal(header_.principal());
  request_.set_max_answer_token_count(header_.sampling().max_tokens());
  request_.set_accuracy_floor(call.accuracy_floor);
  request_.set_work_class(is_speculative                         ? wire::WORK_CLASS_SPECULATIVE
                          : call.is_flex                         ? wire::WORK_CLASS_FLEX
                          : deadline_ > context.default_deadline ? wire::WORK_CLASS_LONG_DEADLINE
                                                                 : wire::WORK_CLASS_DEADLINE);
  if (is_speculative && !FindStoredContextKey(header_.context_tags()).empty()) {
    deadline_ = on_time_limit_ = kFlexDeadline;
    request_.set_work_class(wire::WORK_CLASS_FLEX);
    request_.set_storing_node(context.view.self);
  }
  if (!GetIdempotencyKey().empty()) {
    request_.set_retry_key(ComputeRetryKey(header_.principal(), GetIdempotencyKey()));
  }
}

void PlanNegotiation::DescribeReplacedJob(const GatewayJob& job,
                                          const std::set<NodeId>& failed_nodes) {
  request_.clear_replaced_tasks();
  request_.clear_kept_spans();
  request_.clear_kept_tasks();
  // A node reports its rate after each task, which is too late only for a long one.
  if (request_.work_class() > wire::WORK_CLASS_DEADLINE) {
    const std::map<NodeId, double> rates = job.ListMispredictedComputeRates();
    *request_.mutable_measured_compute_rates() = {rates.begin(), rates.end()};
  }
  *request_.mutable_replaced_plan() = job.GetAssignment().header().plan();
  const JobProgress& progress = job.GetProgress();
  const Plan plan = DecodePlan(request_.replaced_plan());
  std::set<NodeId> kept_nodes;
  // The tasks of one prompt are of no use to another.
  const bool keeps_prompt =
      !CanShortenPrompt() &&
      header_.prompt_tokens_size() == job.GetAssignment().header().prompt_tokens_size();
  for (const wire::PlacedTask* task : progress.ListUnaffectedTasks(failed_nodes)) {
    if (!keeps_prompt) break;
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
    if (!progress.GetReports().contains(task.node())) continue;
    wire::PlacedTask& replaced = kept_nodes.contains(task.node()) ? *request_.add_kept_tasks()
                                                                  : *request_.add_replaced_tasks();
    replaced.set_node(task.node());
    replaced.set_generates(task.generates() && request_.max_answer_token_count() > 1);
    replaced.set_predicted_busy_us(
        ScaleDuration(Duration(task.predicted_busy_us()), progress.GetRemainingShare(task))
            .count());
  }
}

// After its first plan, a request reads less only if that can save its deadline.
bool PlanNegotiation::CanShortenPrompt() const {
  return prompt_variants_.HasShorterPrompts() &&
         (proposal_id_ == 0 ||
          (GetRemainingTime() > Duration() && GetRemainingTime() < context_.default_deadline));
}

std::optional<Duration> PlanNegotiation::GetTimeToRefusal() const {
  if (request_.work_class() != wire::WORK_CLASS_DEADLINE || has_inherited_admission_ ||
      IsRefusalDue(context_.timing.delivery_interval))
    return std::nullopt;
  return GetRemainingTime() - context_.timing.delivery_interval;
}

bool PlanNegotiation::IgnoreCache(const NodeId& node) {
  if (std::ranges::count(request_.stale_cache_nodes(), node) > 0) return false;
  request_.add_stale_cache_nodes(node);
  return true;
}

void PlanNegotiation::RequestPlan(const std::set<NodeId>& excluded_nodes) {
  request_.set_request_id(context_.CreateId());
  prompt_variants_.DescribePrompts(header_, CanShortenPrompt(), request_);
  request_.mutable_excluded_nodes()->Assign(excluded_nodes.begin(), excluded_nodes.end());
  request_time_ = context_.GetTime();
  SendRequest();
}

// Any node can plan, but only the scheduler knows the caches, which an unseen prompt does not need.
const NodeId& PlanNegotiation::SelectScheduler() const {
  const ClusterView& view = context_.view;
  const bool is_unseen_resplit = proposal_id_ != 0 && header_.cached_token_count() == 0;
  return has_rejected_proposal_ || (is_unseen_resplit && view.IsSuspected(view.scheduler))
             ? view.self
             : view.scheduler;
}

void PlanNegotiation::SendRequest() {
  send_time_ = context_.GetTime();
  asked_scheduler_ = SelectScheduler();
  if (asked_scheduler_.empty()) return;
  request_.set_deadline_us(GetRemainingTime().count());
  request_.clear_unreachable_nodes();
  const bool may_use_workers = CanPlanOnWorkers(context_, header_);
  for (const auto& [node, state] : context_.view.nodes) {
    if (!state.is_reachable || (!state.parent.empty() && !may_use_workers))
      request_.add_unreachable_nodes(node);
  }
  *context_.AddMessage(asked_scheduler_).mutable_plan_request() = request_;
}

bool PlanNegotiation::ResendIfDue() {
  const Instant now = context_.GetTime();
  const Timing& timing = context_.timing;
  if (now - send_time_ >= timing.renewal_interval || asked_scheduler_ != SelectScheduler())
    SendRequest();
  return GetRemainingTime() > Duration() ||
         now - request_time_ <=
             (request_.is_admitted() ? timing.outage_timeout : timing.scheduler_timeout);
}

// The scheduler needs no lease, so its floors and its table can predate a confirmed change.
bool PlanNegotiation::CheckProposal(wire::PlanReply::Proposal& proposal) {
  NewRequest request{.prompt_token_count = request_.prompt_token_count(),
                     .accuracy_floor = request_.accuracy_floor(),
                     .selection_step = request_.selection_step()};
  const int index = std::min(proposal.prompt_index(), request_.shorter_prompts_size());
  if (index > 0) {
    request.prompt_token_count = request_.shorter_prompts(index - 1).prompt_token_count();
    request.selection_step = request_.shorter_prompts(index - 1).selection_step();
  }
  const std::optional<PlanAccuracy> accuracy =
      context_.planner.LookUpPlanAccuracy(DecodePlan(proposal.plan()), request);
  if (!accuracy) {
    context_.AddLogEntry(LogEntry::Level::kWarning,
                         "the plan of scheduler {} is below this node's floors; this node plans "
                         "the request itself",
                         asked_scheduler_);
    has_rejected_proposal_ = true;
    return false;
  }
  proposal.set_calibrated_accuracy(accuracy->calibrated_accuracy);
  proposal.set_selection_score(accuracy->selection_score);
  return true;
}

wire::JobAssignment PlanNegotiation::AcceptProposal(const wire::PlanReply::Proposal& proposal) {
  prompt_variants_.ApplyProposal(proposal, header_);
  if (request_.is_admitted() && proposal_id_ != 0) {
    ++resplit_count_;
  } else {
    // What a request reuses of its own first attempt is no cache hit.
    if (request_.kept_spans().empty())
      header_.set_cached_token_count(proposal.cached_token_count());
    request_.set_due_time_us(proposal.has_due_time_us()
                                 ? proposal.due_time_us()
                                 : context_.CreateDueTime(GetRemainingTime()).count());
    predicted_time_ = GetElapsedTime() + Duration(proposal.predicted_first_token_us());
  }
  has_inherited_admission_ |= proposal.inherits_admission() && !request_.is_admitted();
  if (proposal.inherits_admission()) MarkAdmitted();
  proposal_id_ = request_.request_id();
  header_.set_response_id(ComputeResponseId(header_));

  wire::JobAssignment assignment;
  *assignment.mutable_header() = header_;
  assignment.set_work_class(request_.work_class());
  assignment.set_due_time_us(request_.due_time_us());
  assignment.set_time_left_us(GetRemainingTime().count());
  if (!request_.is_admitted()) assignment.set_deadline_us(std::max(GetRemainingTime().count(), 1L));
  return assignment;
}

bool PlanNegotiation::IsRefusalDue(Duration margin) const {
  if (request_.work_class() == wire::WORK_CLASS_FLEX || has_inherited_admission_) return false;
  // However short the deadline is, the scheduler may first reply that it is unreachable.
  if (proposal_id_ == 0 && context_.GetTime() - creation_time_ < context_.timing.renewal_interval)
    return false;
  return GetRemainingTime() <= std::min(margin, deadline_ / kMaxRefusalMarginDivisor);
}

bool PlanNegotiation::ReduceDefaultTokenLimit(const wire::PlanReply::Refusal& refusal) {
  if (static_cast<ErrorCode>(refusal.error_code()) != ErrorCode::kLimitExceeded ||
      proposal_id_ != 0 || !has_default_token_limit_) {
    return false;
  }
  int prompt_token_count = request_.prompt_token_count();
  for (const auto& prompt : request_.shorter_prompts())
    prompt_token_count = std::min(prompt_token_count, prompt.prompt_token_count());
  const int remaining_count =
      context_.planner.FindContextLimit(context_.view, CanPlanOnWorkers(context_, header_)) -
      prompt_token_count;
  wire::SamplingSettings& sampling = *header_.mutable_sampling();
  // A prompt above the limit can fit with compression, or once a node that is off has returned.
  const int token_count = remaining_count >= std::max(sampling.min_tokens(), 1)
                              ? remaining_count
                              : std::max({sampling.max_tokens() / kTokenLimitDivisor,
                                          sampling.min_tokens(), kMinReducedTokenLimit});
  if (token_count >= sampling.max_tokens()) return false;
  sampling.set_max_tokens(token_count);
  request_.set_max_answer_token_count(token_count);
  return true;
}

CallFailed PlanNegotiation::DecodeRefusal(const wire::PlanReply::Refusal& refusal) const {
  const auto code = static_cast<ErrorCode>(refusal.error_code());
  // The nodes that were excluded for refusing a grant can take the request later.
  if (!request_.excluded_nodes().empty()) return MakeBusyRefusal("a node has no capacity left");
  if (refusal.fits_absent_worker() && CanPlanOnWorkers(context_, header_))
    return MakeBusyRefusal("the request needs the memory of a worker that is absent");
  if (code == ErrorCode::kDeadlineUnreachable &&
      (send_time_ - creation_time_ >= context_.timing.progress_interval ||
       (deadline_ >= kMinParsingDelay &&
        creation_time_ - start_time_ > std::max<Duration>(deadline_ / 2, kMinParsingDelay)))) {
    return MakeBusyRefusal("too much of the deadline passed while the request waited");
  }
  return {.error = {code, refusal.message()},
          .retry_after = Duration(refusal.retry_after_us()),
          .suggested_deadline = Duration(refusal.suggested_deadline_us())};
}

void PlanNegotiation::HandleDeferral(const wire::PlanReply::Deferral& deferral) {
  if (!deferral.response_id().empty()) request_.set_known_response_id(deferral.response_id());
}

}  // namespace seqsplit
