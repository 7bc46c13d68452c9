#include "cluster/planner/capacity.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <utility>

#include "cluster/planner/link_reservations.h"
#include "cluster/planner/node_capacity.h"
#include "cluster/planner/selection_placement.h"

namespace seqsplit {
namespace {

constexpr double kSecondsPerHour = 3600;
// With the last sentence of the document, the excerpt note and the end of the chat template.
constexpr int kTypicalQuestionTokenCount = 96;

NewRequest BuildRequest(const Traffic& traffic) {
  return {.prompt_token_count = traffic.prompt_token_count,
          .max_answer_token_count = traffic.answer_token_count,
          .deadline = traffic.deadline,
          .selection_step = traffic.selection_step,
          .document_ranges = {{0, traffic.prompt_token_count - kTypicalQuestionTokenCount}}};
}

// The reservations of a cluster whose tasks run as predicted.
class SimulatedCluster {
 public:
  SimulatedCluster(const Planner& planner, ClusterView view, const Traffic& traffic)
      : planner_(planner), traffic_(traffic), view_(std::move(view)) {}

  const ClusterView& GetView() const { return view_; }

  bool IsIdle() const { return tasks_.empty(); }

  void StartTasks(const Placement& placement) {
    for (const PlacedTask& task : placement.tasks) {
      const bool generates = &task == &placement.tasks.back();
      NodeView& node = view_.nodes.at(task.node);
      tasks_.push_back({.node = &node,
                        .prefill_time = std::max(task.predicted_finish_time,
                                                 node.prefill_backlog + task.predicted_send_time),
                        .token_count = generates ? traffic_.answer_token_count - 1.0 : 0,
                        .memory_bytes = task.memory_bytes});
    }
    tasks_.back().link_reservations = {view_, placement};
  }

  void AdvanceTime(Duration interval) {
    for (Task& task : tasks_) {
      const Duration prefill_time = std::min(task.prefill_time, interval);
      task.prefill_time -= prefill_time;
      task.age += interval;
      if (task.token_count > 0) task.token_count -= CountTokens(*task.node, prefill_time, interval);
    }
    std::erase_if(tasks_, [](const Task& task) {
      return task.prefill_time == Duration{0} && task.token_count <= 0;
    });
    RemoveReservations(view_);
    for (const Task& task : tasks_) {
      NodeView& node = *task.node;
      node.prefill_backlog = std::max(node.prefill_backlog, task.prefill_time);
      node.memory_reserved_bytes += task.memory_bytes;
      task.link_reservations.AddBacklogs(task.age, view_.link_backlogs);
      if (task.token_count <= 0) continue;
      ++node.generating_session_count;
      node.generating_context_token_count += traffic_.prompt_token_count;
    }
  }

 private:
  struct Task {
    NodeView* node = nullptr;
    Duration prefill_time{0};  // Remaining, as is token_count.
    double token_count = 0;
    int64_t memory_bytes = 0;
    LinkReservations link_reservations;  // Of the whole placement, on its last task.
    Duration age{0};
  };

  // Returns the tokens that a session on `node` generates between the times `begin` and `end`.
  double CountTokens(const NodeView& node, Duration begin, Duration end) const {
    const int session_count = std::max(node.generating_session_count, 1);
    const double step_seconds = ConvertToSeconds(planner_.PredictDecodeStepTime(
        node, session_count, int64_t{session_count} * traffic_.prompt_token_count));
    const Duration busy_end = std::clamp(node.prefill_backlog, begin, end);
    const bool is_urgent = HasShortTasks(view_, traffic_.prompt_token_count);
    return ConvertToSeconds(busy_end - begin) /
               ComputeStepIntervalSeconds(step_seconds, is_urgent) +
           ConvertToSeconds(end - busy_end) / step_seconds;
  }

  const Planner& planner_;
  const Traffic& traffic_;
  ClusterView view_;
  std::vector<Task> tasks_;
};

// Stops after more than `max_miss_count` misses, and counts the remaining requests as misses.
TrafficOutcome RunTraffic(const Planner& planner, const ClusterView& view, Traffic traffic,
                          int max_miss_count) {
  const Duration selection_time = PredictSelectionTime(planner, view, traffic);
  traffic.deadline = std::max(traffic.deadline - selection_time, Duration(1));
  SimulatedCluster cluster(planner, view, traffic);
  std::mt19937 random;
  std::vector<Duration> times;
  double task_count = 0;
  const auto idle_proposal = planner.ProposePlan(view, BuildRequest(traffic));
  int planner_call_count = 1;
  for (int index = 0;
       index < traffic.simulated_request_count && index - std::ssize(times) <= max_miss_count;
       ++index) {
    // The output of std::exponential_distribution differs between standard libraries.
    const double uniform = (random() + 0.5) / (std::mt19937::max() + 1.0);
    cluster.AdvanceTime(
        ConvertToDuration(-std::log(uniform) * kSecondsPerHour / traffic.requests_per_hour));
    planner_call_count += cluster.IsIdle() ? 0 : 1;
    const auto proposal = cluster.IsIdle()
                              ? idle_proposal
                              : planner.ProposePlan(cluster.GetView(), BuildRequest(traffic));
    if (!proposal) continue;
    cluster.StartTasks(proposal->placement);
    times.push_back(selection_time + proposal->predicted_first_token_time);
    task_count += static_cast<double>(proposal->placement.tasks.size());
  }
  if (times.empty()) return {.planner_call_count = planner_call_count};
  std::ranges::sort(times);
  const auto admitted_count = static_cast<double>(times.size());
  return {admitted_count / traffic.simulated_request_count, times[times.size() / 2],
          times[times.size() * 99 / 100], task_count / admitted_count, planner_call_count};
}

bool CanServe(const Planner& planner, const ClusterView& view, const Traffic& traffic) {
  if (!planner.ProposePlan(view, BuildRequest(traffic))) return false;
  if (traffic.requests_per_hour <= 0) return true;
  const int max_miss_count =
      static_cast<int>((1 - kTargetOnTimeShare) * traffic.simulated_request_count) + 1;
  return RunTraffic(planner, view, traffic, max_miss_count).on_time_share >= kTargetOnTimeShare;
}

// Returns the smallest value in (low, high] that satisfies `predicate`, which `high` does.
int FindFirstSatisfying(int low, int high, auto predicate) {
  while (high - low > 1) {
    const int middle = (low + high) / 2;
    (predicate(middle) ? high : low) = middle;
  }
  return high;
}

}  // namespace

Traffic ApplySelectionFloor(const PlannerSettings& settings, Traffic traffic) {
  for (const SelectionStep& step : settings.calibration.selection_steps) {
    const int token_count = CountKeptTokens(step, traffic.prompt_token_count);
    if (IsStepPermitted(step, settings.selection_floor) &&
        IsScoredWithRanking(step, GetDefaultRanking(settings.calibration)) &&
        traffic.prompt_token_count <= GetDocumentTokenLimit(step) &&
        token_count < traffic.prompt_token_count) {
      traffic.document_token_count = std::exchange(traffic.prompt_token_count, token_count);
      traffic.selection_step = step.name;
      break;
    }
  }
  return traffic;
}

Duration PredictSelectionTime(const Planner& planner, const ClusterView& view,
                              const Traffic& traffic) {
  if (traffic.document_token_count == 0) return {};
  const PlannerSettings& settings = planner.GetSettings();
  return PredictSelectionTime(view, settings.model, settings.calibration,
                              traffic.document_token_count);
}

Result<Proposal> ProposeIdlePlan(const Planner& planner, const ClusterView& view,
                                 const Traffic& traffic) {
  NewRequest request = BuildRequest(traffic);
  auto proposal = planner.ProposePlan(view, request);
  request.deadline = std::chrono::hours(24 * 365);
  if (!proposal) proposal = planner.ProposePlan(view, request);
  if (!proposal) return std::unexpected(proposal.error().error);
  proposal->predicted_first_token_time += PredictSelectionTime(planner, view, traffic);
  return *std::move(proposal);
}

TrafficOutcome SimulateTraffic(const Planner& planner, const ClusterView& view,
                               const Traffic& traffic) {
  return RunTraffic(planner, view, traffic, traffic.simulated_request_count);
}

double FindMaxRequestsPerHour(const Planner& planner, const ClusterView& view, Traffic traffic) {
  const auto proposal = planner.ProposePlan(view, BuildRequest(traffic));
  if (!proposal) return 0;
  // No rate is sustained above that at which the prefills alone occupy every node.
  double high_rate = 2 * kSecondsPerHour / ConvertToSeconds(proposal->predicted_first_token_time) *
                     static_cast<double>(view.nodes.size()) /
                     static_cast<double>(proposal->placement.tasks.size());
  double low_rate = high_rate;
  do {
    high_rate = low_rate;
    traffic.requests_per_hour = low_rate /= 2;
  } while (!CanServe(planner, view, traffic));
  while (high_rate > 1.03 * low_rate) {
    traffic.requests_per_hour = std::sqrt(low_rate * high_rate);
    (CanServe(planner, view, traffic) ? low_rate : high_rate) = traffic.requests_per_hour;
  }
  return low_rate;
}

ClusterView RepeatMachines(const ClusterView& view, int machine_count) {
  std::vector<NodeView> machines;
  std::map<NodeId, int> indexes;
  for (const auto& [id, node] : view.nodes) {
    if (!node.AcceptsTasks()) continue;
    indexes[id] = static_cast<int>(machines.size());
    machines.push_back(node);
  }
  const auto format_id = [](int index) { return fmt::format("machine{:03}", index + 1); };
  ClusterView repeated;
  for (int index = 0; index < machine_count && !machines.empty(); ++index) {
    NodeView& node = repeated.nodes[format_id(index)] = machines[index % machines.size()];
    node.machine_id = format_id(index);
    if (indexes.contains(node.parent)) node.parent = format_id(indexes.at(node.parent));
    for (const NodeId& peer : std::exchange(node.topology.unreachable_peers, {})) {
      if (!indexes.contains(peer)) continue;
      for (int copy = indexes.at(peer); copy < machine_count;
           copy += static_cast<int>(machines.size()))
        node.topology.unreachable_peers.insert(format_id(copy));
    }
  }
  return repeated;
}

std::optional<int> CountRequiredMachines(const Planner& planner, const ClusterView& view,
                                         const Traffic& traffic) {
  const auto is_enough = [&](int count) {
    return CanServe(planner, RepeatMachines(view, count), traffic);
  };
  // A token is delivered only once it is on two machines.
  for (int count = 2; count <= kMaxSizedMachineCount; count *= 2) {
    if (is_enough(count)) return FindFirstSatisfying(count / 2, count, is_enough);
  }
  return std::nullopt;
}

Traffic LimitToContext(Traffic traffic, const ModelShape& shape) {
  traffic.prompt_token_count =
      std::min(traffic.prompt_token_count, shape.max_position_count - traffic.answer_token_count);
  return traffic;
}

std::optional<std::string> DescribeUnreachableDeadline(const Planner& planner,
                                                       const ClusterView& view, Duration deadline) {
  ClusterView idle_view = view;
  RemoveReservations(idle_view);
  Traffic traffic =
      LimitToContext({.deadline = deadline, .requests_per_hour = 0}, planner.GetSettings().model);
  const int token_count = traffic.prompt_token_count;
  const Result<Proposal> proposal = ProposeIdlePlan(planner, idle_view, traffic);
  if (!proposal || proposal->predicted_first_token_time <= deadline ||
      CanServe(planner, idle_view, ApplySelectionFloor(planner.GetSettings(), traffic))) {
    return std::nullopt;
  }

  const std::optional<int> machine_count = CountRequiredMachines(planner, idle_view, traffic);
  constexpr int kTokenStep = 100;
  const int refused_step_count =
      FindFirstSatisfying(0, token_count / kTokenStep + 1, [&](int count) {
        traffic.prompt_token_count = count * kTokenStep;
        return !CanServe(planner, idle_view, traffic);
      });
  const double seconds = ConvertToSeconds(proposal->predicted_first_token_time);
  return fmt::format(
      "Even when idle, this cluster needs about {:.2f} s for the first token of a {}-token prompt, "
      "but the deadline is {:.1f} s, so prompts over about {} tokens are refused. Choices: prefill "
      "each document while the question is typed (POST /v1/prefill, as the web page does); run "
      "`seqsplit settings deadline_ms={}`, which lets one request wait behind another; or "
      "{}.{}",
      seconds, token_count, ConvertToSeconds(deadline), (refused_step_count - 1) * kTokenStep,
      SuggestDeadline(proposal->predicted_first_token_time) / std::chrono::milliseconds(1),
      machine_count ? fmt::format("use {} machines like these", *machine_count)
                    : "use faster machines or links, since more of these do not meet the deadline",
      planner.GetSettings().calibration.compression_steps.empty()
          ? " The model is not calibrated yet; a calibration table enables faster plans."
          : "");
}

}  // namespace seqsplit
