#include "cluster/gateway/recovery_policy.h"

#include <algorithm>
#include <vector>

#include "cluster/node_draw.h"
#include "cluster/planner/node_capacity.h"
#include "cluster/scheduler/session_balance.h"
#include "plan/record.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxMismatchCount = 3;
// A slower node adds too little for the risk that it slows down further.
constexpr double kMinKeptRelativeSpeed = 1.0 / 3;

// If several nodes are silent at once, the cause is more likely this node's own link or CPU.
std::optional<NodeId> FindSuspectedNode(const ClusterView& view, const GatewayJob& job) {
  std::vector<NodeId> nodes;
  for (const auto& [node, state] : view.nodes) {
    // Among many worker nodes, some are always being suspended.
    if (state.is_reachable && state.is_suspected &&
        (state.parent.empty() || job.GetProgress().ListRequiredNodes().contains(node)))
      nodes.push_back(node);
  }
  if (nodes.size() != 1 || !job.GetProgress().ListRequiredNodes().contains(nodes.front()))
    return std::nullopt;
  return nodes.front();
}

// A suspected node is usually dead, and a false alarm costs only the work done so far.
std::optional<ReplacementCause> FindHedgeCause(const ClusterView& view, const GatewayJob& job) {
  if (const std::optional<NodeId> node = FindSuspectedNode(view, job)) {
    return ReplacementCause{.reason = ReplacementReason::kFailure, .late_node = *node};
  }
  // Its first layer includes reading its files and allocating its cache, so that layer's time says
  // nothing about the others. Another node would have to do both again.
  if (IsLocalTakeover(job) && !job.IsIdle()) return std::nullopt;
  const std::optional<JobLateness> lateness = job.FindLateness();
  if (!lateness || !lateness->is_falling_behind) return std::nullopt;
  const auto& [is_link, node] = lateness->bottleneck;
  // Only a request with the default deadline has a prediction that covers all work ahead of it. The
  // transfers of other jobs can be late on a healthy link, and a restart would add to its load.
  const wire::JobAssignment& assignment = job.GetAssignment();
  const bool has_reserved_links =
      assignment.work_class() == wire::WORK_CLASS_DEADLINE && assignment.known_tokens().empty();
  if (is_link && !has_reserved_links && !view.ListSlowLinkNodes().contains(node))
    return std::nullopt;
  // A recovery's prediction omits all queues, and its generating task also waits while earlier
  // tasks catch up after theirs. So only a node's own compute time shows that its CPU is slow.
  if (!is_link && !assignment.known_tokens().empty() && !job.GetProgress().HasSlowCpu(node) &&
      !job.IsIdle())
    return std::nullopt;
  return ReplacementCause{.reason = ReplacementReason::kLateness, .late_node = node};
}

// Many responses lose all their spans at once, and the planner would give them the same owner.
std::optional<NodeId> DrawOwner(const ClusterView& view, const std::string& response_id) {
  const std::set<NodeId> slow_nodes = view.ListSlowLinkNodes();
  std::vector<NodeId> nodes;
  for (const auto& [node, state] : view.nodes) {
    if (state.AcceptsTasks() && !slow_nodes.contains(node)) nodes.push_back(node);
  }
  if (nodes.empty()) return std::nullopt;
  return DrawNode(nodes, response_id,
                  [&](const NodeId& node) { return view.nodes.at(node).GetLinkRate(); });
}

}  // namespace

// A move off a suspected owner starts the takeover early, and is harmless if the owner is alive.
std::optional<ReplacementCause> FindReplacementCause(const ClusterView& view, const GatewayJob& job,
                                                     const std::set<NodeId>& mismatched_nodes) {
  if (job.IsInPrefill()) return FindHedgeCause(view, job);
  const bool is_leaving = !view.AcceptsTasks(job.GetOwner());
  if (!is_leaving && !view.IsSuspected(job.GetOwner())) return std::nullopt;
  std::vector<NodeId> targets = job.ListReadyStandbys();
  if (is_leaving) targets.push_back(job.GetStandby());
  if (is_leaving && job.GetStandby().empty())
    targets.push_back(
        DrawOwner(view, job.GetAssignment().header().response_id()).value_or(NodeId()));
  for (const NodeId& target : targets) {
    if (!view.AcceptsTasks(target) || mismatched_nodes.contains(target)) continue;
    return ReplacementCause{
        .reason = is_leaving ? ReplacementReason::kDrain : ReplacementReason::kFailure,
        .move_target = target};
  }
  return std::nullopt;
}

// The scheduler moves only the sessions that nodes report.
std::optional<ReplacementCause> FindFlexMove(const Planner& planner, const ClusterView& view,
                                             const GatewayJob& job, int token_count) {
  if (job.IsInPrefill() || !view.IsReachable(job.GetOwner())) return std::nullopt;
  const NodeView& owner = view.nodes.at(job.GetOwner());
  const wire::ResponseHeader& header = job.GetAssignment().header();
  std::vector<NodeId> targets;
  for (const auto& [node, state] : view.nodes) {
    if (state.parent.empty() && state.AcceptsTasks() &&
        IsFlexMoveWorthwhile(planner, owner, state) &&
        OutlastsMove(planner, owner, state, header.sampling().max_tokens() - token_count) &&
        (state.memory_budget_bytes == 0 ||
         job.GetProgress().GetPlacement().cache_bytes() <= CountMovableBytes(state)))
      targets.push_back(node);
  }
  if (targets.empty()) return std::nullopt;
  return ReplacementCause{
      .reason = ReplacementReason::kLoad,
      .move_target = DrawNode(targets, header.response_id(), [&](const NodeId& node) {
        return view.nodes.at(node).GetLinkRate();
      })};
}

// Leaving a suspected node gains at most the time until it is unreachable, so the work that a false
// alarm discards must not be many times that.
bool IsHedgeWorthwhile(const ClusterView& view, const GatewayJob& job,
                       const std::set<NodeId>& avoided_nodes, Duration predicted_time) {
  const Duration remaining_time = job.ProjectRemainingTime();
  const std::optional<NodeId> node = FindSuspectedNode(view, job);
  if (node && avoided_nodes.contains(*node)) {
    return predicted_time - remaining_time <
           kSignificanceDivisor * (kSilenceTimeout - kSuspicionTimeout);
  }
  // A prediction that is too short for all nodes is so for the candidate too.
  predicted_time = ConvertToDuration(ConvertToSeconds(predicted_time) *
                                     job.GetProgress().MeasureSlowdown(avoided_nodes));
  return IsSignificantlyShorter(predicted_time, remaining_time);
}

bool CanKeepLateNode(const GatewayJob& job, const NodeId& late_node) {
  const double speed = job.GetProgress().MeasureRelativeSpeed(late_node).value_or(0);
  return job.GetAssignment().work_class() > wire::WORK_CLASS_DEADLINE &&
         speed > kMinKeptRelativeSpeed && speed < 1 / kMaxComputeTimeError;
}

// A node that has stalled briefly can catch up, but a candidate that is too slow cannot.
bool DoesHedgeSaveDeadline(const ClusterView& view, const GatewayJob& job, Duration predicted_time,
                           Duration time_to_refusal) {
  return predicted_time <= time_to_refusal &&
         (FindSuspectedNode(view, job) ||
          !IsSignificantlyShorter(job.ProjectRemainingTime(), time_to_refusal));
}

bool IsTakeover(const Plan& plan, const Placement& placement) {
  return placement.tasks.front().range.begin + kBlockTokenCount >= plan.slices.back().end;
}

bool IsLocalTakeover(const GatewayJob& job) {
  const wire::PlacedTask& task = job.GetProgress().GetPlacement().tasks(0);
  return !job.GetAssignment().known_tokens().empty() && task.generates() &&
         DecodeRange(task.range()).GetLength() <= 2 * kBlockTokenCount &&
         std::ranges::all_of(task.inputs(),
                             [&](const auto& input) { return input.source() == task.node(); });
}

Result<Placement> SelectPlacement(const Planner& planner, ClusterView view,
                                  PlacementRequest request,
                                  const std::optional<NodeId>& preferred_owner,
                                  const std::string& response_id) {
  // The backlog is ignored. A takeover runs ahead of it. A rebuild is spread over all nodes, so
  // that the queues stay level when many gateways place responses at the same moment.
  for (auto& [node, state] : view.nodes) state.prefill_backlog = {};
  if (request.required_owner) return planner.PlaceResponse(view, request);
  request.required_owner = preferred_owner ? preferred_owner : DrawOwner(view, response_id);
  Result<Placement> placement = planner.PlaceResponse(view, request);
  const auto has_local_inputs = [](const PlacedTask& task) {
    return std::ranges::count(task.inputs, task.node, &TaskInput::source) ==
           std::ssize(task.inputs);
  };
  // Simultaneous takeovers would all choose the one standby that is predicted to be fastest.
  if (placement && (!preferred_owner || (IsTakeover(request.plan, *placement) &&
                                         has_local_inputs(placement->tasks.back())))) {
    return placement;
  }
  request.required_owner.reset();
  Result<Placement> other = planner.PlaceResponse(view, request);
  const bool is_other_better =
      !placement ||
      (other && IsSignificantlyShorter(other->tasks.back().predicted_finish_time,
                                       placement->tasks.back().predicted_finish_time));
  return is_other_better ? other : placement;
}

bool CanRetryAfterMismatch(const ClusterView& view, const std::set<NodeId>& mismatched_nodes) {
  return mismatched_nodes.size() < kMaxMismatchCount &&
         std::ranges::any_of(
             view.nodes,
             [&](const auto& entry) {
               return entry.second.AcceptsTasks() && !mismatched_nodes.contains(entry.first);
             });
}

// The sessions of one move share the link, and their copies yield to prefills.
Duration ComputeMoveTimeout(const ClusterView& view, const Timing& timing, const GatewayJob& job,
                            const NodeId& target) {
  const int64_t byte_count = job.GetProgress().GetGeneratingTask().memory_bytes();
  return timing.outage_timeout +
         kMaxMovedSessionCount *
             PredictCopyTime(view.nodes.at(job.GetOwner()), view.nodes.at(target), byte_count);
}

bool DoesCopyOutlastDrain(const ClusterView& view, const GatewayJob& job, const NodeId& target) {
  if (view.AcceptsTasks(job.GetOwner()) || !job.ListReadyStandbys().empty()) return false;
  const int64_t byte_count = job.GetProgress().GetGeneratingTask().memory_bytes();
  return PredictCopyTime(view.nodes.at(job.GetOwner()), view.nodes.at(target), byte_count) >
         kMaxDrainTime;
}

Duration ComputeHandoverInterval(const Planner& planner, const Timing& timing,
                                 const NodeView& target) {
  NodeView loaded_target = target;
  ++loaded_target.generating_session_count;
  // A prefill can run on the target meanwhile.
  const Duration step_interval =
      planner.PredictStepInterval(loaded_target, PrefillUrgency::kOrdinary);
  return std::max(timing.progress_interval, step_interval) * kSignificanceDivisor /
         (kSignificanceDivisor - 1);
}

}  // namespace seqsplit
