#include "cluster/scheduler/scheduler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/planner/prompt_choice.h"
#include "cluster/scheduler/session_balance.h"
#include "cluster/spans/span_identity.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

// A proposal is added to the view for this long. After that, heartbeats include its reservations.
constexpr Duration kReportDelay = milliseconds(250);
constexpr Duration kReplyLifetime = std::chrono::seconds(2);
constexpr Duration kUnlimitedDeadline = std::chrono::hours(1);
constexpr Duration kActivePrincipalLifetime = std::chrono::minutes(10);
// A prefill is long if its last task takes this part of the deadline.
constexpr int kLongPrefillDivisor = 16;
constexpr size_t kOverloadRefusalCount = 6;
constexpr Duration kOverloadWindow = std::chrono::seconds(5);
constexpr double kOverloadErrorFactor = 1.3;
constexpr Duration kBalancingInterval = milliseconds(250);
// Neither end of a move takes part in another until its load reports include the first.
constexpr Duration kMoveInterval = milliseconds(1500);
constexpr double kMaxLinkRatio = 6;
// A shorter imbalance is measurement noise.
constexpr Duration kMinOverloadDuration = milliseconds(750);

Instant GetPrefillEndTime(Instant start_time, const wire::PlanReply& reply) {
  return start_time + Duration(reply.proposal().predicted_first_token_us());
}

// Returns when each node of `placement` has both its CPU and its uplink free again.
std::map<NodeId, Instant> PredictBacklogEndTimes(const ClusterView& view,
                                                 const Placement& placement, Instant now) {
  std::map<NodeId, Instant> end_times;
  for (const PlacedTask& task : placement.tasks) {
    const Instant start_time = now + view.nodes.at(task.node).prefill_backlog;
    end_times.try_emplace(task.node, start_time).first->second +=
        std::max(task.predicted_busy_time, task.predicted_send_time);
  }
  return end_times;
}

// Returns `request` as it would be with each of its prompts, longest first.
std::vector<wire::PlanRequest> ListVariants(const wire::PlanRequest& request) {
  std::vector<wire::PlanRequest> variants = {request};
  variants.front().clear_shorter_prompts();
  for (const wire::PlanRequest::Prompt& prompt : request.shorter_prompts()) {
    wire::PlanRequest variant = variants.front();
    variant.set_prompt_token_count(prompt.prompt_token_count());
    variant.set_block_keys(prompt.block_keys());
    variant.set_selection_step(prompt.selection_step());
    variants.push_back(std::move(variant));
  }
  return variants;
}

}  // namespace

void Scheduler::HandleMessage(const NodeId& sender, const wire::SessionMessage& message) {
  if (message.has_plan_request()) HandlePlanRequest(sender, message.plan_request());
  if (message.has_cache_update()) directory_.ApplyUpdate(sender, message.cache_update());
  if (message.has_request_summary()) {
    RecordOutcome(sender, message.request_summary());
    ForgetEndedProposal(sender, message.request_summary());
  }
}

// A prefill that its client abandoned would otherwise count as backlog until its predicted end.
void Scheduler::ForgetEndedProposal(const NodeId& gateway, const wire::RequestSummary& summary) {
  if (summary.is_active() || summary.first_token_us() > 0) return;
  const auto ended = std::ranges::find_if(recent_proposals_, [&](const RecentProposal& recent) {
    return recent.gateway == gateway &&
           ComputePlanId(DecodePlan(recent.reply.proposal().plan())) == summary.plan_id();
  });
  if (ended != recent_proposals_.end()) recent_proposals_.erase(ended);
}

// Fixed delays dominate the error of a short request, and a fault that of a re-split one.
void Scheduler::RecordOutcome(const NodeId& gateway, const wire::RequestSummary& summary) {
  if (summary.kind() != wire::RequestSummary::KIND_NEW || summary.first_token_us() <= 0 ||
      summary.resplit_count() > 0 || Duration(summary.deadline_us()) > context_.default_deadline ||
      Duration(summary.predicted_first_token_us()) <= context_.default_deadline / 3) {
    return;
  }
  prediction_errors_.RecordOutcome(context_.GetTime(), gateway, summary.request_number(),
                                   static_cast<double>(summary.first_token_us()) /
                                       static_cast<double>(summary.predicted_first_token_us()));
}

void Scheduler::HandlePlanRequest(const NodeId& gateway, const wire::PlanRequest& request) {
  for (const RecentProposal& recent : recent_proposals_) {
    if (recent.gateway == gateway && recent.reply.request_id() == request.request_id()) {
      *context_.AddMessage(gateway).mutable_plan_reply() = recent.reply;
      return;
    }
  }
  last_request_times_[request.principal()] = context_.GetTime();
  auto proposal = ProposePlan(gateway, request);

  wire::PlanReply& reply = *context_.AddMessage(gateway).mutable_plan_reply();
  reply.set_request_id(request.request_id());
  if (!proposal) {
    wire::PlanReply::Refusal& refusal = *reply.mutable_refusal();
    refusal.set_error_code(static_cast<int>(proposal.error().error.code));
    refusal.set_message(proposal.error().error.message);
    refusal.set_retry_after_us(proposal.error().retry_after.count());
    refusal.set_suggested_deadline_us(proposal.error().suggested_deadline.count());
    return;
  }
  *reply.mutable_proposal() = *std::move(proposal);
}

std::vector<SpanDirectory::Match> Scheduler::FindMatches(const ClusterView& view,
                                                         const wire::PlanRequest& request) const {
  std::vector<SpanDirectory::Match> matches =
      directory_.FindMatches(view, request.block_keys(),
                             {request.excluded_nodes().begin(), request.excluded_nodes().end()});
  if (request.kept_spans().empty() || !request.has_replaced_plan()) return matches;
  const Plan plan = DecodePlan(request.replaced_plan());
  HoldingSet holdings(plan, request.block_keys());
  for (const SpanDirectory::Match& match : matches) holdings.AddSpans(match.holdings);
  for (const wire::TaskInput& kept : request.kept_spans()) {
    holdings.AddSpan(kept.source(),
                     IdentifySpan(plan, request.block_keys(), DecodeSpan(kept.span())));
  }
  std::erase_if(matches, [&](const SpanDirectory::Match& match) { return match.plan == plan; });
  matches.push_back({plan, std::move(holdings)});
  return matches;
}

// Returns the view with the reservations that heartbeats do not report: those of proposals that
// are too recent, and those of work that yields to requests with the default deadline.
ClusterView Scheduler::PredictView(const wire::PlanRequest& request) const {
  const Instant now = context_.GetTime();
  ClusterView view = context_.view;
  for (const RecentProposal& recent : recent_proposals_) {
    const bool is_unreported = now - recent.time < kReportDelay;
    const bool is_ahead = recent.work_class <= request.work_class() &&
                          (is_unreported || recent.work_class > wire::WORK_CLASS_DEADLINE);
    for (const wire::PlacedTask& task : recent.reply.proposal().placement().tasks()) {
      if (!view.nodes.contains(task.node())) continue;
      NodeView& node = view.nodes.at(task.node());
      if (is_ahead) {
        node.prefill_backlog =
            std::max(node.prefill_backlog, recent.backlog_end_times.at(task.node()) - now);
      }
      if (!is_unreported) continue;
      node.memory_reserved_bytes += task.memory_bytes();
      if (task.generates()) {
        ++node.generating_session_count;
        node.generating_context_token_count += recent.context_token_count;
      }
    }
  }
  for (const wire::PlacedTask& task : request.replaced_tasks()) {
    if (!view.nodes.contains(task.node())) continue;
    Duration& backlog = view.nodes.at(task.node()).prefill_backlog;
    backlog = std::max(Duration(), backlog - Duration(task.predicted_busy_us()));
  }
  return view;
}

std::expected<wire::PlanReply::Proposal, Refusal> Scheduler::ProposePlan(
    const NodeId& gateway, const wire::PlanRequest& request) {
  const ClusterView view = PredictView(request);
  const std::vector<wire::PlanRequest> variants = ListVariants(request);
  std::vector<NewRequest> new_requests;
  std::vector<std::vector<SpanDirectory::Match>> matches;
  for (const wire::PlanRequest& variant : variants) {
    NewRequest& new_request = new_requests.emplace_back(NewRequest{
        .prompt_token_count = variant.prompt_token_count(),
        .max_answer_token_count = request.max_answer_token_count(),
        .deadline = request.is_admitted() ? kUnlimitedDeadline : Duration(request.deadline_us()),
        .excluded_nodes = {request.excluded_nodes().begin(), request.excluded_nodes().end()},
        .prediction_error_factor = GetErrorFactor(),
        .accuracy_floor = request.accuracy_floor(),
        .selection_step = variant.selection_step()});
    for (const SpanDirectory::Match& match : matches.emplace_back(FindMatches(view, variant))) {
      new_request.reusable.push_back({match.plan, match.holdings.ListHoldings()});
    }
  }
  // Work of a later class yields to new requests, so it need not leave room for them.
  ExpectedArrivals arrivals{.deadline = context_.default_deadline};
  if (request.work_class() == wire::WORK_CLASS_DEADLINE && !request.is_admitted()) {
    arrivals.requests_per_second = arrival_rate_.GetRequestsPerSecond(context_.GetTime());
    arrival_rate_.RecordArrival(context_.GetTime());
  }
  const auto choice = ChoosePrompt(context_.planner, view, new_requests, arrivals);
  if (!choice) {
    if (choice.error().error.code == ErrorCode::kBusy) RecordBusyRefusal();
    return std::unexpected(choice.error());
  }
  const auto& [prompt_index, proposal] = *choice;
  const wire::PlanRequest& variant = variants[prompt_index];
  if (ExceedsFairShare(request, proposal)) {
    return std::unexpected(
        Refusal{{ErrorCode::kBusy, "the cluster is busy, and this key has requests in progress"},
                proposal.placement.tasks.back().predicted_compute_time});
  }

  // The proposal does not name the match that it reuses, so all of them are checked against it.
  HoldingSet holdings(proposal.plan, variant.block_keys());
  for (const SpanDirectory::Match& match : matches[prompt_index]) holdings.AddSpans(match.holdings);
  last_admission_order_ = std::max(last_admission_order_ + 1, context_.core.unix_ms);
  wire::PlanReply::Proposal encoded;
  *encoded.mutable_plan() = EncodePlan(proposal.plan);
  *encoded.mutable_placement() = holdings.EncodePlacement(proposal.placement);
  encoded.set_calibrated_accuracy(proposal.calibrated_accuracy);
  encoded.set_cached_token_count(proposal.cached_token_count);
  encoded.set_predicted_first_token_us(proposal.predicted_first_token_time.count());
  encoded.set_prompt_index(prompt_index);
  encoded.set_selection_score(proposal.selection_score);
  encoded.set_admission_order(last_admission_order_);

  RecentProposal& recent = recent_proposals_.emplace_back(RecentProposal{
      .gateway = gateway,
      .principal = request.principal(),
      .work_class = request.work_class(),
      .time = context_.GetTime(),
      .context_token_count = variant.prompt_token_count(),
      .backlog_end_times = PredictBacklogEndTimes(view, proposal.placement, context_.GetTime())});
  recent.reply.set_request_id(request.request_id());
  *recent.reply.mutable_proposal() = encoded;
  return encoded;
}

// While other people are active, a key with a long prefill in progress must leave enough of the
// deadline for one more request of the same size.
bool Scheduler::ExceedsFairShare(const wire::PlanRequest& request, const Proposal& proposal) const {
  if (request.is_admitted() || request.work_class() != wire::WORK_CLASS_DEADLINE ||
      last_request_times_.size() < 2) {
    return false;
  }
  const bool has_prefill = std::ranges::any_of(recent_proposals_, [&](const auto& recent) {
    const Duration task_time(
        recent.reply.proposal().placement().tasks().rbegin()->predicted_compute_us());
    return recent.principal == request.principal() && recent.work_class == request.work_class() &&
           task_time > context_.default_deadline / kLongPrefillDivisor &&
           GetPrefillEndTime(recent.time, recent.reply) > context_.GetTime();
  });
  const Duration compute_time =
      std::ranges::max(proposal.placement.tasks, {}, &PlacedTask::predicted_compute_time)
          .predicted_compute_time;
  return has_prefill &&
         (proposal.predicted_first_token_time + compute_time * 3 / 2) * GetErrorFactor() >
             context_.default_deadline;
}

void Scheduler::RecordBusyRefusal() {
  busy_refusal_times_.push_back(context_.GetTime());
  if (busy_refusal_times_.size() > kOverloadRefusalCount) busy_refusal_times_.pop_front();
}

// Under sustained overload another request always follows, so a wider margin costs no throughput.
double Scheduler::GetErrorFactor() const {
  const Instant now = context_.GetTime();
  const bool is_overloaded = busy_refusal_times_.size() == kOverloadRefusalCount &&
                             now - busy_refusal_times_.front() < kOverloadWindow;
  return std::max(prediction_errors_.GetErrorFactor(now), is_overloaded ? kOverloadErrorFactor : 1);
}

void Scheduler::HandleTick() {
  const Instant now = context_.GetTime();
  if (now < next_balancing_time_) return;
  next_balancing_time_ = now + kBalancingInterval;
  std::erase_if(recent_proposals_, [&](const RecentProposal& recent) {
    return now >
           std::max(recent.time + kReplyLifetime, GetPrefillEndTime(recent.time, recent.reply));
  });
  std::erase_if(last_request_times_,
                [&](const auto& entry) { return now - entry.second > kActivePrincipalLifetime; });
  std::erase_if(move_end_times_, [&](const auto& entry) { return entry.second < now; });
  directory_.RemoveFormerMembers(context_.view);
  if (context_.view.scheduler == context_.view.self) BalanceSessions();
}

void Scheduler::BalanceSessions() {
  if (context_.balancing == Balancing::kOff || context_.balancing == Balancing::kHeads) return;
  std::set<NodeId> moving_nodes;
  for (const auto& [node, time] : move_end_times_) moving_nodes.insert(node);
  const std::optional<SessionMove> move =
      FindSessionMove(context_.view, context_.planner, moving_nodes);
  const NodeId source = move ? move->source : NodeId();
  if (source != overloaded_node_) overload_start_time_ = context_.GetTime();
  overloaded_node_ = source;
  if (!move || context_.GetTime() - overload_start_time_ < kMinOverloadDuration) return;
  // While a slow target receives its copies, the source's uplink can serve another target.
  const double link_ratio = context_.view.nodes.at(move->source).send_bits_per_second /
                            context_.view.nodes.at(move->target).receive_bits_per_second;
  move_end_times_[move->source] = context_.GetTime() + kMoveInterval;
  move_end_times_[move->target] =
      context_.GetTime() + kMoveInterval * std::lround(std::clamp(link_ratio, 1.0, kMaxLinkRatio));
  wire::MoveAdvice& advice = *context_.AddMessage(move->source).mutable_move_advice_for_owner();
  advice.set_target(move->target);
  advice.set_session_count(move->session_count);
}

}  // namespace seqsplit
