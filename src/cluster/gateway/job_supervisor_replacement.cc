// The members of JobSupervisor that find, start and promote a candidate.

#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>

#include "cluster/gateway/job_supervisor.h"
#include "cluster/gateway/worker_eligibility.h"
#include "cluster/planner/node_capacity.h"
#include "cluster/prefill_order.h"
#include "cluster/scheduler/session_balance.h"

namespace seqsplit {
namespace {

constexpr int kMaxHedgeCount = 2;

}  // namespace

void JobSupervisor::StartReplacement(const ReplacementCause& cause) {
  if (replacement_) return;
  const Instant now = context_.GetTime();
  const NodeId& target = cause.move_target;
  if (!cause.late_node.empty()) {
    const bool is_due = cause.reason == ReplacementReason::kFailure || now >= next_hedge_time_;
    if (!is_due || hedge_count_ >= kMaxHedgeCount) return;
    next_hedge_time_ = now + context_.timing.GetMinLateness();
    replacement_.emplace(Replacement{cause.reason, excluded_nodes_})
        .avoided_nodes.insert(cause.late_node);
    if (cause.reason == ReplacementReason::kLateness && hedge_count_ == 0 &&
        CanKeepLateNode(*job_, cause.late_node))
      replacement_->kept_late_node = cause.late_node;
  } else if (header_ && !job_->IsInPrefill() && target != job_->GetOwner() &&
             context_.view.AcceptsTasks(target) && context_.view.IsReachable(job_->GetOwner()) &&
             !mismatched_nodes_.contains(target)) {
    const auto& nodes = context_.view.nodes;
    if (!nodes.at(target).parent.empty() &&
        (!CanPlanOnWorkers(context_, *header_) || !nodes.at(job_->GetOwner()).parent.empty()))
      return;
    if (cause.reason == ReplacementReason::kLoad && !is_flex_ &&
        !IsLoadMoveRepaid(context_.planner, nodes.at(job_->GetOwner()), nodes.at(target),
                          tokens_->CountReceived()))
      return;
    replacement_.emplace(Replacement{
        .reason = cause.reason,
        .move_target = target,
        .timeout_time = now + ComputeMoveTimeout(context_.view, context_.timing, *job_, target)});
    job_->SetMoveTarget(target);
  }
}

// A node that returns can hold the spans that are being recomputed or fetched, or take a share of
// the work.
bool JobSupervisor::IsRebuildOutdated() const {
  const bool is_recovery = is_rebuilding_ || !job_->GetAssignment().known_tokens().empty();
  return is_recovery && job_->IsInPrefill() && !IsLocalTakeover(*job_) &&
         std::ranges::any_of(context_.view.nodes, [&](const auto& entry) {
           return entry.second.AcceptsTasks() && !searched_nodes_.contains(entry.first);
         });
}

void JobSupervisor::AdvanceReplacement() {
  const NodeId& target = replacement_->move_target;
  const bool is_obsolete =
      target.empty() ? job_ && !job_->IsInPrefill() : !context_.view.AcceptsTasks(target);
  if (is_obsolete || context_.GetTime() > replacement_->timeout_time) return RetryReplacement();

  if (GetStep<Pending>() != nullptr) {
    if (context_.GetTime() >= retry_time_) RequestPlacement();
  } else if (GetStep<AwaitsPlan>() != nullptr) {
    if (!negotiation_->ResendIfDue() && !job_) failure_ = MakeBusyRefusal("no scheduler answered");
  } else if (const auto* search = GetStep<HoldingsSearch>();
             search != nullptr && search->IsComplete()) {
    FinishSearch(*search);
  }

  const Candidate* candidate = GetStep<Candidate>();
  if (candidate == nullptr) return;
  // Two prefills would compete for the same CPUs. A move's candidate is promoted by its tokens.
  if (!job_ || (job_->IsInPrefill() && (*candidate)->IsGranted())) return PromoteCandidate();
  if ((*candidate)->FindFailure()) RetryReplacement();
}

void JobSupervisor::RequestPlacement() {
  Replacement& replacement = *replacement_;
  if (!header_) {
    if (job_) {
      negotiation_->MarkAdmitted();
      negotiation_->DescribeReplacedJob(*job_, replacement.avoided_nodes);
    }
    replacement.step.emplace<AwaitsPlan>();
    std::set<NodeId> excluded_nodes = replacement.avoided_nodes;
    excluded_nodes.erase(replacement.kept_late_node);
    return negotiation_->RequestPlan(excluded_nodes);
  }
  const ClusterView& view = context_.view;
  if (!job_ && !mismatched_nodes_.empty() && !CanRetryAfterMismatch(view, mismatched_nodes_)) {
    failure_ = {MakeError(ErrorCode::kDataCorrupt, "generation failed on nodes {}: {}",
                          fmt::join(mismatched_nodes_, ", "), mismatch_cause_)
                    .error()};
    return;
  }
  std::vector<NodeId>& standbys = replacement.ready_standbys;
  if (!replacement.move_target.empty()) {
    standbys = job_->ListReadyStandbys();
    const bool is_failing =
        view.IsSuspected(job_->GetOwner()) || !view.AcceptsTasks(job_->GetOwner());
    // A leaving owner that can make no copy in time decodes on while its context is rebuilt.
    const bool is_copy_too_slow = DoesCopyOutlastDrain(view, *job_, replacement.move_target);
    if (is_copy_too_slow) replacement.avoided_nodes.insert(job_->GetOwner());
    const bool needs_rebuild =
        is_copy_too_slow || (!view.AcceptsTasks(job_->GetOwner()) && job_->GetStandby().empty());
    if (!needs_rebuild && std::ranges::count(standbys, replacement.move_target) == 0) {
      // An unfinished copy must not delay the move to a ready standby.
      if (is_failing && !standbys.empty()) CancelReplacement();
      return;
    }
    // The loads can have changed during the copy, and the target can have been given a prefill.
    if (replacement.reason == ReplacementReason::kLoad && !is_failing) {
      const NodeView& owner = view.nodes.at(job_->GetOwner());
      const NodeView& target = view.nodes.at(replacement.move_target);
      if (!(is_flex_ ? IsFlexMoveWorthwhile(context_.planner, owner, target)
                     : IsWorthMoving(context_.planner, owner, target, 1)))
        return;
    }
  }
  std::set<NodeId> ignored_nodes = replacement.avoided_nodes;
  // After a second mismatch any cached span may be the cause, so everything is recomputed.
  for (const auto& [node, state] : view.nodes) {
    if (mismatched_nodes_.size() > 1 || mismatched_nodes_.contains(node))
      ignored_nodes.insert(node);
  }
  // An owner that still answers has whatever the target of its move lacks.
  std::set<NodeId> expected_holders(standbys.begin(), standbys.end());
  if (!replacement.move_target.empty() && view.IsResponsive(job_->GetOwner()))
    expected_holders.insert(job_->GetOwner());
  replacement.step.emplace<HoldingsSearch>(context_, *header_, tokens_->GetBlockKeys().GetKeys(),
                                           std::move(expected_holders), std::move(ignored_nodes));
}

void JobSupervisor::HandlePlanReply(const wire::PlanReply& reply) {
  const wire::PlanRequest& request = negotiation_->GetRequest();
  wire::PlanReply::Proposal proposal = reply.proposal();
  const bool has_proposal = !proposal.placement().tasks().empty();
  if (has_proposal && !negotiation_->CheckProposal(proposal)) return RequestPlacement();
  const Duration predicted_time(proposal.predicted_first_token_us());
  if (job_ && !(has_proposal && IsHedgeWorthwhile(context_.view, *job_, replacement_->avoided_nodes,
                                                  predicted_time))) {
    return RetryReplacement();
  }
  if (const std::optional<Duration> time_to_refusal = negotiation_->GetTimeToRefusal();
      job_ && time_to_refusal &&
      !DoesHedgeSaveDeadline(context_.view, *job_, predicted_time, *time_to_refusal)) {
    return RetryReplacement();
  }
  const Duration required_time =
      reply.has_deferral() ? context_.timing.progress_interval : predicted_time;
  const bool is_admitted = request.is_admitted() || proposal.inherits_admission();
  if (!is_admitted && !reply.has_refusal() && required_time > negotiation_->GetRemainingTime()) {
    failure_ = MakeBusyRefusal("too much of the deadline passed while the request waited");
  } else if (has_proposal) {
    replacement_->step.emplace<Candidate>(std::make_unique<GatewayJob>(
        context_, negotiation_->AcceptProposal(proposal), proposal.placement()));
  } else if (reply.has_deferral() || (is_admitted && !request.excluded_nodes().empty())) {
    negotiation_->HandleDeferral(reply.deferral());
    RetryReplacement();
  } else if (negotiation_->ReduceDefaultTokenLimit(reply.refusal())) {
    RequestPlacement();
  } else {
    failure_ = negotiation_->DecodeRefusal(reply.refusal());
  }
}

void JobSupervisor::FinishSearch(const HoldingsSearch& search) {
  has_other_gateway_ = search.HasOtherGateway();
  searched_nodes_ = search.ListCoveredNodes();
  Replacement& replacement = *replacement_;
  const HoldingSet& holdings = search.GetHoldings();
  const bool is_move = !replacement.move_target.empty();
  const int prompt_token_count = header_->prompt_tokens_size();
  PlacementRequest request{
      .plan = DecodePlan(header_->plan()),
      .token_count = prompt_token_count + tokens_->CountReleased(),
      .max_token_count = prompt_token_count + header_->sampling().max_tokens(),
      .holdings = holdings.ListHoldings(),
      .excluded_nodes = replacement.avoided_nodes,
      .required_owner = is_move ? replacement.move_target : search.GetOrphanedOwner()};
  if (is_move && replacement.ready_standbys.empty()) request.required_owner.reset();
  request.excluded_nodes.merge(std::exchange(excluded_nodes_, {}));
  request.excluded_nodes.insert(mismatched_nodes_.begin(), mismatched_nodes_.end());
  // The owner has divided its sessions among their standbys, so gateways that follow its order
  // choose different nodes. Otherwise the node with most of the spans usually gives the next token
  // soonest. The planner alone weighs each node's sessions too, which a later move can balance.
  std::vector<NodeId> standbys = replacement.ready_standbys;
  if (standbys.empty()) standbys = search.ListStandbys();
  std::erase_if(standbys, [&](const NodeId& node) {
    return request.excluded_nodes.contains(node) || !context_.view.AcceptsTasks(node);
  });
  const std::string& response_id = header_->response_id();
  const std::optional<NodeId> holder =
      standbys.empty()
          ? holdings.FindLargestHolder(XXH3_64bits(response_id.data(), response_id.size()))
          : standbys.front();
  ClusterView view = context_.view;
  if (!CanPlanOnWorkers(context_, *header_)) {
    for (const auto& [node, state] : view.nodes) {
      if (!state.parent.empty()) request.excluded_nodes.insert(node);
    }
  }
  // An orphaned job has its memory already. On a draining node it decodes until it has moved.
  const bool adopts_job = !is_move && view.IsReachable(request.required_owner.value_or(NodeId()));
  if (adopts_job) {
    NodeView& owner = view.nodes.at(*request.required_owner);
    owner.memory_budget_bytes = 0;
    owner.is_draining = false;
  }
  Result<Placement> placement =
      SelectPlacement(context_.planner, std::move(view), request, holder, response_id);
  if (!job_ && !placement) placement = SelectStageOrWait(request, placement.error());
  if (!placement) return RetryReplacement();
  replacement.is_rebuild = !placement->last_task_generates || !IsTakeover(request.plan, *placement);
  // The prediction omits the candidate's wait behind other recoveries. Another rebuild would wait
  // for the same work as the current job.
  Duration time = placement->tasks.back().predicted_finish_time + context_.timing.GetMinLateness();
  if (job_ && replacement.is_rebuild)
    time += job_->GetProgress().GetLongestQueueTime(replacement.avoided_nodes);
  if (job_ && !is_move &&
      !IsHedgeWorthwhile(context_.view, *job_, replacement.avoided_nodes, time)) {
    return RetryReplacement();
  }
  if (replacement.reason == ReplacementReason::kLoad && !IsTakeover(request.plan, *placement))
    return RetryReplacement();
  wire::Placement encoded = holdings.EncodePlacement(*placement);
  if (is_move) encoded.add_holders(job_->GetOwner());
  // A move's timeout is derived from the time of a copy, which a rebuild can exceed.
  if (replacement.is_rebuild)
    replacement.timeout_time = std::max(replacement.timeout_time, context_.GetTime() + 2 * time);
  wire::JobAssignment assignment = BuildRecoveryAssignment(*placement);
  assignment.set_adopts_job(adopts_job);
  replacement.step.emplace<Candidate>(
      std::make_unique<GatewayJob>(context_, std::move(assignment), std::move(encoded)));
}

// A response that the idle nodes could place waits for memory, and keeps new requests out. Any
// other is rebuilt in stages. `error` is why it has no placement now.
Result<Placement> JobSupervisor::SelectStageOrWait(const PlacementRequest& request,
                                                   const Error& error) {
  const Planner& planner = context_.planner;
  ClusterView idle_view = context_.view;
  RemoveReservations(idle_view);
  const Result<Placement> idle_placement = planner.PlaceResponse(idle_view, request);
  awaits_memory_ = idle_placement.has_value();
  if (!idle_placement && idle_placement.error().code == ErrorCode::kBusy) {
    if (Result<Placement> stage = planner.PlaceRebuildStage(context_.view, request)) return stage;
    awaits_memory_ |= planner.PlaceRebuildStage(idle_view, request).has_value();
  }
  placement_obstacle_ = error.message;
  // That wait ends with the other answers.
  if (awaits_memory_) recovery_progress_time_ = context_.GetTime();
  return std::unexpected(error);
}

// A stream without an owner is overdue, so its recovery runs ahead of all other work, the shortest
// first. A rebuild that takes longer than the default deadline would make every new request miss
// it, so it yields to those. The rebuild for a resume, whose client may have left long ago, is due
// like a new request.
wire::JobAssignment JobSupervisor::BuildRecoveryAssignment(const Placement& placement) {
  wire::JobAssignment assignment;
  const Duration time = placement.tasks.back().predicted_finish_time;
  assignment.set_due_time_us(time.count());
  if (is_flex_) {
    assignment.set_work_class(wire::WORK_CLASS_FLEX);
    assignment.clear_due_time_us();
  } else if (!placement.last_task_generates ||
             (replacement_->is_rebuild && time > context_.default_deadline)) {
    SetDueTime(wire::WORK_CLASS_LONG_REBUILD,
               context_.CreateDueTime(context_.default_deadline + time), assignment);
  } else if (replacement_->is_rebuild && is_resuming_) {
    SetDueTime(wire::WORK_CLASS_DEADLINE, context_.CreateDueTime(context_.default_deadline),
               assignment);
  }
  assignment.set_is_balancing(replacement_->reason == ReplacementReason::kLoad);
  *assignment.mutable_header() = *header_;
  for (int index = 0; index < GetTokens().size(); ++index)
    *assignment.add_known_tokens() = GetTokens()[index];
  return assignment;
}

// A running job simply continues. Without one, the next attempt may use every node.
void JobSupervisor::RetryReplacement() {
  retry_time_ = context_.GetTime() + context_.timing.progress_interval;
  if (!replacement_->move_target.empty()) job_->SetMoveTarget({});
  if (job_) return CancelReplacement();
  replacement_->avoided_nodes.clear();
  replacement_->ready_standbys.clear();
  replacement_->step.emplace<Pending>();
}

void JobSupervisor::CancelReplacement() {
  if (const Candidate* candidate = GetStep<Candidate>()) (*candidate)->ReleaseTasks();
  replacement_.reset();
}

void JobSupervisor::PromoteCandidate() {
  Replacement replacement = *std::move(replacement_);
  replacement_.reset();
  is_rebuilding_ = replacement.is_rebuild;
  is_resuming_ &= is_rebuilding_;
  if (job_ && replacement.move_target.empty() &&
      replacement.reason != ReplacementReason::kNewNode) {
    ++hedge_count_;
    context_.AddLogEntry(LogEntry::Level::kInfo, "response {} is re-split without late node {}",
                         job_->GetAssignment().header().response_id(),
                         fmt::join(replacement.avoided_nodes, " and "));
  }
  if (job_) RetireJob(replacement.avoided_nodes);
  job_ = std::get<Candidate>(std::move(replacement.step));
  const JobProgress& progress = job_->GetProgress();
  const int first_position = progress.GetPlacement().tasks(0).range().begin();
  kept_tasks_.ReleaseTasksAfter(header_ ? 0 : first_position);
  if (!header_) {
    excluded_nodes_ = std::move(replacement.avoided_nodes);
    return status_.RecordPlan(*job_, *negotiation_);
  }
  constexpr std::array kReasonNames{"admission", "resume", "failure", "failure",
                                    "drain",     "load",   "failure"};
  const char* reason_name = kReasonNames[std::to_underlying(replacement.reason)];
  status_.RecordReplacement(*job_, reason_name, tokens_->CountReleased());
  context_.AddLogEntry(LogEntry::Level::kInfo,
                       "response {} continues at token {} on node {} ({}): {} tasks from position "
                       "{}, predicted to take {} ms",
                       header_->response_id(), tokens_->CountReleased(), job_->GetOwner(),
                       reason_name, progress.GetPlacement().tasks_size(), first_position,
                       progress.GetGeneratingTask().predicted_finish_us() / 1000);
}

}  // namespace seqsplit
