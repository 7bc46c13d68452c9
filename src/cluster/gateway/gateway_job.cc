#include "cluster/gateway/gateway_job.h"

#include <algorithm>

#include "cluster/planner/node_capacity.h"
#include "cluster/prefill_order.h"
#include "cluster/serialized_tokens.h"
#include "cluster/spans/span_identity.h"
#include "plan/record.h"

namespace seqsplit {

GatewayJob::GatewayJob(SessionContext& context, wire::JobAssignment assignment,
                       wire::Placement placement)
    : context_(context),
      assignment_(std::move(assignment)),
      progress_(std::move(placement), context.planner, DecodePlan(assignment_.header().plan())),
      lease_(context),
      start_time_(context.GetTime()),
      last_progress_time_(start_time_) {
  layer_history_.fill({start_time_, 0});
  assignment_.set_job_id(context_.CreateId());
  assignment_.set_proposed_standby(progress_.GetPlacement().proposed_standby());
  *assignment_.mutable_holders() = progress_.GetPlacement().holders();
  for (const wire::PlacedTask& task : progress_.GetPlacement().tasks()) {
    if (grants_.emplace(task.node(), false).second) SendAssignment(task.node());
    if (const auto node = context.view.nodes.find(task.node()); node != context.view.nodes.end())
      planned_compute_rates_[task.node()] = node->second.operations_per_second;
  }
}

void GatewayJob::ReleaseTasks() {
  for (const auto& [node, is_granted] : std::exchange(grants_, {})) SendRelease(node);
}

void GatewayJob::SendAssignment(const NodeId& node) {
  wire::JobAssignment assignment = assignment_;
  assignment.mutable_header()->clear_api_metadata();  // It can have megabytes.
  if (FindPrivateTag(assignment.header().context_tags()))
    BlockKeyChain(assignment.header()).CopyToAssignment(assignment);
  for (const wire::PlacedTask& task : progress_.GetPlacement().tasks()) {
    if (task.node() == node) *assignment.add_tasks() = task;
  }
  const Lane lane = assignment_lanes_[node] = SelectLaneBySize(assignment);
  *context_.AddMessage(node, lane).mutable_job_assignment() = std::move(assignment);
}

void GatewayJob::SendRenewal(const NodeId& node, std::optional<int> resend_from_token_index) {
  // A renewal that overtook the assignment would be answered with STATE_UNKNOWN, and repeat it.
  const auto grant = grants_.find(node);
  const Lane lane =
      grant != grants_.end() && !grant->second ? assignment_lanes_.at(node) : Lane::kControl;
  wire::LeaseRenewal& renewal = *context_.AddMessage(node, lane).mutable_lease_renewal();
  renewal.set_job_id(GetId());
  renewal.set_move_target(move_target_);
  renewal.set_keeps_only_outputs(!IsInPrefill() && node != GetOwner());
  if (resend_from_token_index) renewal.set_resend_from_token_index(*resend_from_token_index);
}

// One release stops a running job at once, and the other follows an assignment in transit.
void GatewayJob::SendRelease(const NodeId& node) {
  for (const Lane lane : std::set{Lane::kControl, assignment_lanes_.at(node)})
    context_.AddMessage(node, lane).mutable_job_release()->set_job_id(GetId());
}

void GatewayJob::SetMoveTarget(const NodeId& target) {
  move_target_ = target;
  SendRenewal(GetOwner());
}

void GatewayJob::KeepUnaffectedTasks(const std::set<NodeId>& failed_nodes, KeptTasks& destination) {
  for (const wire::PlacedTask* task : progress_.ListUnaffectedTasks(failed_nodes)) {
    if (grants_.erase(task->node()) > 0) destination.AddTask(GetId(), *task);
  }
}

void GatewayJob::HandleReport(const NodeId& sender, const wire::JobReport& report,
                              int token_count) {
  const auto grant = grants_.find(sender);
  if (grant == grants_.end() || failure_) return;
  if (report.state() == wire::JobReport::STATE_UNKNOWN && !grant->second) {
    return SendAssignment(sender);
  }
  if (report.state() != wire::JobReport::STATE_GRANTED) {
    using enum JobFailure::Kind;
    const JobFailure::Kind kind = report.state() == wire::JobReport::STATE_REFUSED  ? kRefused
                                  : report.state() == wire::JobReport::STATE_FAILED ? kFailed
                                                                                    : kLost;
    if (kind != kLost || progress_.ListRequiredNodes().contains(sender)) {
      failure_ = {kind, {sender}, report.error_message(), report.lacks_input()};
    }
    return;
  }
  // A granted assignment is not sent again.
  if (!std::exchange(grant->second, true) && IsGranted())
    std::ranges::for_each(*assignment_.mutable_known_tokens(), FreeTopLogprobs);
  const int step_count = progress_.CountSteps();
  progress_.SetReport(sender, report);
  if (report.queue_us() > 0) last_queued_time_ = context_.GetTime();
  // It stays paused until the last chunk of the other job has left.
  if (report.has_queue_us() && CanWait(assignment_.work_class()) && IsInPrefill()) {
    last_queued_time_ = context_.GetTime();
    const wire::PlacedTask& task = progress_.GetGeneratingTask();
    finish_time_ = std::max(
        start_time_ + Duration(task.predicted_finish_us()),
        last_queued_time_ + progress_.GetLongestQueueTime({}) +
            ScaleDuration(Duration(task.predicted_busy_us()), progress_.GetRemainingShare(task)));
  }
  if (progress_.CountSteps() != step_count ||
      (report.has_queue_us() && (IsInPrefill() || IsFlex())))
    last_progress_time_ = context_.GetTime();
  if (sender != GetOwner()) return;

  const int layer_count =
      progress_.GetTaskProgress(progress_.GetGeneratingTask()).completed_layer_count();
  if (layer_count != layer_history_.back().second) {
    layer_history_ = {layer_history_.back(), {context_.GetTime(), layer_count}};
  }
  if (std::exchange(owner_token_count_, report.token_count()) != report.token_count()) {
    last_progress_time_ = context_.GetTime();
  }
  // Tokens precede the report on the same lane, so any that are missing now were lost.
  if (report.token_count() > token_count) SendRenewal(sender, token_count);
}

void GatewayJob::HandleTick() {
  if (!lease_.RenewIfDue(/*reports_progress=*/IsInPrefill())) return;
  // Until a standby is ready, the other nodes have the only second copy of their outputs.
  const bool awaits_standby =
      !GetStandby().empty() && !progress_.GetOwnerReport().is_standby_ready();
  std::erase_if(grants_, [&](const auto& grant) {
    const bool is_released = !IsInPrefill() && !awaits_standby && grant.first != GetOwner();
    is_released ? SendRelease(grant.first) : SendRenewal(grant.first);
    return is_released;
  });
}

std::vector<NodeId> GatewayJob::ListReadyStandbys() const {
  const wire::JobReport& report = progress_.GetOwnerReport();
  std::vector<NodeId> nodes(report.other_ready_standbys().begin(),
                            report.other_ready_standbys().end());
  if (report.is_standby_ready()) nodes.insert(nodes.begin(), report.standby());
  std::erase_if(nodes, [&](const NodeId& node) { return !context_.view.IsResponsive(node); });
  return nodes;
}

bool GatewayJob::IsGranted() const {
  return std::ranges::all_of(grants_, [](const auto& grant) { return grant.second; });
}

bool GatewayJob::IsInPrefill() const {
  return progress_.CountRemainingLayers(progress_.GetGeneratingTask()) > 0;
}

bool GatewayJob::IsIdle() const {
  return context_.GetTime() - last_progress_time_ >= context_.timing.lease_duration;
}

std::optional<JobFailure> GatewayJob::FindFailure() const {
  if (failure_) return failure_;
  std::set<NodeId> lost_nodes = progress_.ListRequiredNodes();
  std::erase_if(lost_nodes, [&](const NodeId& node) { return context_.view.IsReachable(node); });
  if (lost_nodes.empty()) return FindStall();
  return JobFailure{JobFailure::Kind::kLost, std::move(lost_nodes), "the node is unreachable"};
}

std::optional<JobFailure> GatewayJob::FindStall() const {
  const Duration idle_time = context_.GetTime() - last_progress_time_;
  // A node that drops the assignment answers each renewal with STATE_UNKNOWN.
  for (const auto& [node, is_granted] : grants_) {
    if (!is_granted && idle_time >= context_.timing.outage_timeout)
      return JobFailure{JobFailure::Kind::kStalled, {node}, "the node has not granted the job"};
  }
  if (!IsInPrefill()) {
    if (idle_time < context_.timing.outage_timeout) return std::nullopt;
    return JobFailure{JobFailure::Kind::kStalled, {GetOwner()}, "the owner produces no tokens"};
  }
  const wire::PlacedTask& task = progress_.GetGeneratingTask();
  const int layer = progress_.GetTaskProgress(task).completed_layer_count();
  const Duration layer_time = ScaleDuration(
      Duration(task.predicted_busy_us()), progress_.GetOperationShares(task).GetLayerShare(layer));
  if (idle_time < context_.timing.lease_duration + 2 * layer_time) return std::nullopt;
  const Bottleneck bottleneck = progress_.FindBottleneck(context_.view);
  if (!bottleneck.is_link) return std::nullopt;
  // On a slow link, one chunk can take longer than the predicted `layer_time`. A hedge then
  // compares the remaining time with that of a restart, which a stall would force.
  const Duration measured_layer_time =
      layer_history_.back().first - std::max(layer_history_.front().first, last_queued_time_);
  if (idle_time < measured_layer_time &&
      context_.view.ListSlowLinkNodes().contains(bottleneck.node))
    return std::nullopt;
  return JobFailure{JobFailure::Kind::kStalled, {bottleneck.node}, "no chunk arrives"};
}

std::optional<JobLateness> GatewayJob::FindLateness() const {
  if (!IsInPrefill() || IsFlex()) return std::nullopt;
  const Instant now = context_.GetTime();
  const wire::PlacedTask& task = progress_.GetGeneratingTask();
  const int layer = progress_.GetTaskProgress(task).completed_layer_count();
  const double later_share = 1 - progress_.GetOperationShares(task).GetCompletedShare(layer + 1);
  const Duration finish_time(task.predicted_finish_us());
  const Instant next_layer_time =
      finish_time_ - ScaleDuration(Duration(task.predicted_compute_us()), later_share);
  const Duration min_lateness = context_.timing.GetMinLateness();
  const bool is_late =
      now - next_layer_time >= std::max(min_lateness, finish_time / kSignificanceDivisor);
  // A slow CPU shows long before a long prefill is significantly late, and by then a new plan would
  // discard too much work.
  const std::optional<NodeId> slow_node = assignment_.known_tokens().empty()
                                              ? progress_.FindSlowestCpu(2 * min_lateness)
                                              : std::nullopt;
  if (!is_late && !slow_node) return std::nullopt;

  const Bottleneck bottleneck = is_late ? progress_.FindBottleneck(context_.view)
                                        : Bottleneck{.node = slow_node.value_or("")};
  // A CPU that runs other work first is not slow. The transfers of a recovery, or of a job that can
  // wait, wait for that work too.
  const bool omits_queue = !bottleneck.is_link || !assignment_.known_tokens().empty() ||
                           CanWait(assignment_.work_class());
  const WallTime wall_time = ProjectWallTime(omits_queue ? last_queued_time_ : start_time_);
  return JobLateness{.bottleneck = bottleneck,
                     .projected_time = std::max(
                         ScaleDuration(wall_time.estimate, progress_.GetRemainingShare(task)),
                         progress_.ProjectComputeTime()),
                     .is_falling_behind = IsSignificantlyShorter(Duration(task.predicted_busy_us()),
                                                                 wall_time.lower_bound)};
}

// This includes what compute times omit: the waits for inputs, and the decode steps in between.
GatewayJob::WallTime GatewayJob::ProjectWallTime(Instant first_time) const {
  const auto& [earlier, later] = layer_history_;
  const Instant later_time = std::max(later.first, first_time);
  const wire::PlacedTask& task = progress_.GetGeneratingTask();
  const int layer = progress_.GetTaskProgress(task).completed_layer_count();
  // The last layer has few operations, but waits for as many bytes as the one before it.
  const double layer_share = std::max(progress_.GetWaitPeriodShare(task, layer, layer + 1),
                                      progress_.GetWaitPeriodShare(task, layer - 1, layer));
  const Duration report_interval = context_.timing.progress_interval;
  const Duration time_by_current_layer =
      ScaleDuration(context_.GetTime() - later_time - report_interval, 1 / layer_share);
  const Duration interval = later_time - std::max(earlier.first, first_time);
  const double share = earlier.second < later.second
                           ? progress_.GetWaitPeriodShare(task, earlier.second, later.second)
                           : layer_share;
  // A report follows the end of a layer by up to `report_interval`, and by less than one layer.
  return {.estimate = std::max(time_by_current_layer, ScaleDuration(interval, 1 / share)),
          .lower_bound =
              std::max({time_by_current_layer, ScaleDuration(interval - report_interval, 1 / share),
                        ScaleDuration(interval, 1 / (share + layer_share))})};
}

std::map<NodeId, double> GatewayJob::ListMispredictedComputeRates() const {
  std::map<NodeId, double> rates;
  for (const auto& [node, planned_rate] : planned_compute_rates_) {
    const double speed = progress_.MeasureRelativeSpeed(node).value_or(1);
    if (speed > kMaxComputeTimeError || speed < 1 / kMaxComputeTimeError)
      rates[node] = speed * planned_rate;
  }
  return rates;
}

Duration GatewayJob::ProjectRemainingTime() const {
  if (!IsInPrefill()) return {};
  if (const std::optional<JobLateness> lateness = FindLateness()) return lateness->projected_time;
  return std::max(finish_time_ - context_.GetTime(), progress_.ProjectComputeTime());
}

}  // namespace seqsplit
