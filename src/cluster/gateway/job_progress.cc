#include "cluster/gateway/job_progress.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "cluster/planner/node_capacity.h"
#include "plan/record.h"

namespace seqsplit {
namespace {

// One interval alone would show page faults and brief stalls.
constexpr size_t kSpeedSampleCount = 3;

}  // namespace

JobProgress::JobProgress(wire::Placement placement, const Planner& planner, Plan plan)
    : placement_(std::move(placement)), layer_count_(planner.GetSettings().model.layer_count) {
  for (int layer = 0; layer < layer_count_; ++layer) {
    has_window_.push_back(planner.GetSettings().model.GetLayer(layer).has_window);
  }
  // During a change of model, a scheduler can propose a plan of another shape, which workers
  // reject.
  if (plan.slices.empty() || !ValidatePlan(plan, plan.slices.back().end,
                                           planner.GetSettings().model.GetTotalKvHeadCount())) {
    plan = {.slices = {TokenRange{}}};
  }
  for (const wire::PlacedTask& task : placement_.tasks()) {
    operation_shares_.emplace(task.range().begin(),
                              planner.ComputeOperationShares(plan, DecodeRange(task.range())));
    recent_progress_[task.range().begin()].resize(1);
  }
}

void JobProgress::SetReport(const NodeId& node, const wire::JobReport& report) {
  reports_[node] = report;
  for (const wire::PlacedTask& task : placement_.tasks()) {
    if (task.node() != node) continue;
    std::deque<wire::TaskProgress>& samples = recent_progress_.at(task.range().begin());
    const int layer_count = GetTaskProgress(task).completed_layer_count();
    if (layer_count <= samples.back().completed_layer_count()) continue;
    samples.push_back(GetTaskProgress(task));
    if (samples.size() > kSpeedSampleCount) samples.pop_front();
  }
}

const wire::JobReport& JobProgress::GetOwnerReport() const {
  const auto found = reports_.find(GetGeneratingTask().node());
  return found == reports_.end() ? wire::JobReport::default_instance() : found->second;
}

const wire::TaskProgress& JobProgress::GetTaskProgress(const wire::PlacedTask& task) const {
  if (const auto report = reports_.find(task.node()); report != reports_.end()) {
    for (const wire::TaskProgress& progress : report->second.tasks()) {
      if (progress.range().begin() == task.range().begin()) return progress;
    }
  }
  return wire::TaskProgress::default_instance();
}

int JobProgress::CountRemainingLayers(const wire::PlacedTask& task) const {
  return layer_count_ - GetTaskProgress(task).completed_layer_count();
}

double JobProgress::GetRemainingShare(const wire::PlacedTask& task) const {
  return 1 -
         GetOperationShares(task).GetCompletedShare(GetTaskProgress(task).completed_layer_count());
}

double JobProgress::GetWaitPeriodShare(const wire::PlacedTask& task, int first_layer,
                                       int end_layer) const {
  for (int layer = std::max(first_layer, 0); layer < std::min(end_layer, layer_count_); ++layer) {
    if (has_window_[layer]) continue;
    while (first_layer > 0 && has_window_[first_layer - 1]) --first_layer;
  }
  const OperationShares& shares = GetOperationShares(task);
  return shares.GetCompletedShare(end_layer) - shares.GetCompletedShare(first_layer);
}

double JobProgress::GetCompletedShare() const {
  double share_sum = 0;
  for (const wire::PlacedTask& task : placement_.tasks()) share_sum += 1 - GetRemainingShare(task);
  return share_sum / placement_.tasks_size();
}

int JobProgress::CountSteps() const {
  int step_count = 0;
  for (const auto& [node, report] : reports_) {
    for (const auto& task : report.tasks()) step_count += task.completed_layer_count();
    for (const auto& span : report.spans()) step_count += span.layer_count();
  }
  return step_count;
}

const wire::SpanProgress* JobProgress::FindSpanProgress(const NodeId& node, int kind,
                                                        const wire::TokenRange& range) const {
  const auto report = reports_.find(node);
  if (report == reports_.end()) return nullptr;
  for (const wire::SpanProgress& span : report->second.spans()) {
    if (span.kind() == kind && DecodeRange(span.range()) == DecodeRange(range)) return &span;
  }
  return nullptr;
}

bool JobProgress::AwaitsInput(const wire::PlacedTask& task, const wire::TaskInput& input) const {
  const auto* span = FindSpanProgress(task.node(), input.span().kind(), input.span().range());
  return CountRemainingLayers(task) > 0 && (span == nullptr || span->layer_count() < layer_count_);
}

std::vector<const wire::PlacedTask*> JobProgress::ListUnaffectedTasks(
    const std::set<NodeId>& failed_nodes) const {
  std::set<NodeId> stopped_nodes = failed_nodes;
  for (const wire::PlacedTask& task : placement_.tasks()) stopped_nodes.insert(task.node());
  std::vector<const wire::PlacedTask*> tasks;
  for (const wire::PlacedTask& task : placement_.tasks()) {
    const int remaining_layer_count = CountRemainingLayers(task);
    if (task.generates() || remaining_layer_count == layer_count_) break;
    if (failed_nodes.contains(task.node())) {
      if (remaining_layer_count > 0) break;
      continue;
    }
    stopped_nodes.erase(task.node());
    if (std::ranges::any_of(task.inputs(), [&](const wire::TaskInput& input) {
          return stopped_nodes.contains(input.source()) && AwaitsInput(task, input);
        })) {
      break;
    }
    tasks.push_back(&task);
  }
  return tasks;
}

std::set<NodeId> JobProgress::ListRequiredNodes() const {
  std::set<NodeId> nodes = {GetGeneratingTask().node()};
  if (CountRemainingLayers(GetGeneratingTask()) == 0) return nodes;
  for (const wire::PlacedTask& task : placement_.tasks()) {
    if (CountRemainingLayers(task) == 0) continue;
    nodes.insert(task.node());
    for (const wire::TaskInput& input : task.inputs()) {
      if (AwaitsInput(task, input)) nodes.insert(input.source());
    }
  }
  return nodes;
}

// Returns the input that is furthest behind, if the task is within a layer of running out of it.
const wire::SpanProgress* JobProgress::FindAwaitedInput(const wire::PlacedTask& task) const {
  const wire::SpanProgress* awaited = nullptr;
  int fewest_layer_count =
      std::min(layer_count_, GetTaskProgress(task).completed_layer_count() + 2);
  for (const wire::TaskInput& input : task.inputs()) {
    const auto* span = FindSpanProgress(task.node(), input.span().kind(), input.span().range());
    if (span != nullptr && span->layer_count() < fewest_layer_count) {
      awaited = span;
      fewest_layer_count = span->layer_count();
    }
  }
  return awaited;
}

// A source that does not report the span has finished it, or held it from the start.
bool JobProgress::IsTransferLate(const wire::SpanProgress& input) const {
  if (input.source().empty() || input.layer_count() == layer_count_) return false;
  const auto* at_source = FindSpanProgress(input.source(), input.kind(), input.range());
  return at_source == nullptr || at_source->layer_count() == layer_count_ ||
         at_source->layer_count() > input.layer_count() + 2;
}

// Either end's removal removes the link. The last report of a silent node makes its link look
// stalled, and so does a node whose CPU is too busy to read its sockets.
NodeId JobProgress::SelectSlowEnd(const ClusterView& view, const NodeId& source,
                                  const NodeId& consumer) const {
  const std::set<NodeId> slow_link_nodes = view.ListSlowLinkNodes();
  return std::ranges::max(consumer, source, {}, [&](const NodeId& node) {
    int late_transfer_count = 0;
    for (const auto& [reporter, report] : reports_) {
      for (const wire::SpanProgress& span : report.spans()) {
        late_transfer_count += (reporter == node || span.source() == node) && IsTransferLate(span);
      }
    }
    return std::tuple(view.IsSuspected(node), HasSlowCpu(node), slow_link_nodes.contains(node),
                      late_transfer_count);
  });
}

Bottleneck JobProgress::FindBottleneck(const ClusterView& view) const {
  NodeId node = GetGeneratingTask().node();
  const wire::SpanProgress* awaited = FindAwaitedInput(GetGeneratingTask());
  // Each step moves to a relay or to an earlier task, and routes have no cycles.
  const int step_limit = placement_.tasks_size() * placement_.tasks_size();
  for (int step = 0; awaited != nullptr && step < step_limit; ++step) {
    const NodeId source = awaited->source();
    const auto producer = std::ranges::find_if(placement_.tasks(), [&](const auto& task) {
      return task.node() == source &&
             DecodeRange(task.range()).Contains(DecodeRange(awaited->range()));
    });
    // An incomplete local input is the output of a task of a replaced job.
    if (source == node && producer == placement_.tasks().end()) return {true, node};
    if (IsTransferLate(*awaited)) return {true, SelectSlowEnd(view, source, node)};
    const auto* at_source = FindSpanProgress(source, awaited->kind(), awaited->range());
    node = source;
    awaited = producer == placement_.tasks().end() ? at_source : FindAwaitedInput(*producer);
  }
  return {false, node};
}

Duration JobProgress::ProjectTaskTime(const wire::PlacedTask& task) const {
  const wire::TaskProgress& progress = GetTaskProgress(task);
  if (progress.completed_layer_count() == 0) return Duration(task.predicted_compute_us());
  return ScaleDuration(Duration(progress.compute_us()), 1 / (1 - GetRemainingShare(task)));
}

bool JobProgress::HasSlowCpu(const NodeId& node) const {
  return std::ranges::any_of(placement_.tasks(), [&](const wire::PlacedTask& task) {
    return task.node() == node &&
           ProjectTaskTime(task) > Duration(task.predicted_compute_us()) * kMaxComputeTimeError;
  });
}

std::optional<double> JobProgress::MeasureRelativeSpeed(const NodeId& node) const {
  for (const wire::PlacedTask& task : placement_.tasks()) {
    if (task.node() != node) continue;
    const std::deque<wire::TaskProgress>& samples = recent_progress_.at(task.range().begin());
    if (samples.size() < kSpeedSampleCount) continue;
    const OperationShares& shares = GetOperationShares(task);
    double speed = 0;
    for (size_t index = 1; index < samples.size(); ++index) {
      const wire::TaskProgress& first = samples[index - 1];
      const wire::TaskProgress& last = samples[index];
      const double share = shares.GetCompletedShare(last.completed_layer_count()) -
                           shares.GetCompletedShare(first.completed_layer_count());
      const Duration time(std::max<int64_t>(last.compute_us() - first.compute_us(), 1));
      speed = std::max(speed, share * Duration(task.predicted_compute_us()) / time);
    }
    return speed;
  }
  return std::nullopt;
}

std::optional<NodeId> JobProgress::FindSlowestCpu(Duration min_lost_time) const {
  std::optional<NodeId> slowest_node;
  double lowest_speed = 1 / kMaxComputeTimeError;
  for (const wire::PlacedTask& task : placement_.tasks()) {
    const double speed = MeasureRelativeSpeed(task.node()).value_or(1);
    const Duration lost_time =
        Duration(GetTaskProgress(task).compute_us()) -
        ScaleDuration(Duration(task.predicted_compute_us()), 1 - GetRemainingShare(task));
    if (speed >= lowest_speed || CountRemainingLayers(task) == 0 || lost_time < min_lost_time)
      continue;
    slowest_node = task.node();
    lowest_speed = speed;
  }
  return slowest_node;
}

double JobProgress::MeasureSlowdown(const std::set<NodeId>& ignored_nodes) const {
  Duration measured_time{0};
  Duration predicted_time{1};
  for (const wire::PlacedTask& task : placement_.tasks()) {
    if (ignored_nodes.contains(task.node())) continue;
    measured_time += ProjectTaskTime(task);
    predicted_time += Duration(task.predicted_compute_us());
  }
  return std::max(1.0, 1.0 * measured_time / predicted_time);
}

Duration JobProgress::GetQueueTime(const wire::PlacedTask& task) const {
  const auto report = reports_.find(task.node());
  return Duration(
      report != reports_.end() && CountRemainingLayers(task) > 0 ? report->second.queue_us() : 0);
}

Duration JobProgress::GetLongestQueueTime(const std::set<NodeId>& ignored_nodes) const {
  Duration longest_time{0};
  for (const wire::PlacedTask& task : placement_.tasks()) {
    if (!ignored_nodes.contains(task.node()))
      longest_time = std::max(longest_time, GetQueueTime(task));
  }
  return longest_time;
}

Duration JobProgress::ProjectComputeTime() const {
  Duration longest_time{0};
  for (const wire::PlacedTask& task : placement_.tasks()) {
    longest_time =
        std::max(longest_time, GetQueueTime(task) +
                                   ScaleDuration(ProjectTaskTime(task), GetRemainingShare(task)));
  }
  return longest_time;
}

}  // namespace seqsplit
