#include "cluster/planner/capacity.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <utility>

#include "cluster/planner/link_reservations.h"
#include "cluster/planner/node_capacity.h"
#include "cluster/planner/selection_placement.h"
#include "cluster/selection_floor.h"

namespace seqsplit {
namespace {

constexpr double kSecondsPerHour = 3600;
// With the last sentence of the document, the excerpt note and the end of the chat template.
constexpr int kTypicalQuestionTokenCount = 96;
// With selection, this share of the requests is still read whole, as a translation is. See
// journal/predicting-the-office-mix.md.
constexpr double kUnselectedShare = 0.04;

NewRequest BuildRequest(const Traffic& traffic) {
  return {.prompt_token_count = traffic.prompt_token_count,
          .max_answer_token_count = traffic.answer_token_count,
          .deadline = traffic.deadline,
          .selection_step = traffic.selection_step,
          .document_ranges = {{0, traffic.prompt_token_count - kTypicalQuestionTokenCount}}};
}

struct RequestClass {
  double share = 1;
  NewRequest request;
  bool is_sized = true;  // It counts in TrafficOutcome::selected_on_time_share.
};

// The shares sum to 1.
std::vector<RequestClass> ListRequestClasses(const Traffic& traffic) {
  if (traffic.selection_step.empty()) return {{.request = BuildRequest(traffic)}};
  const double summary_share = (1 - kUnselectedShare) * traffic.whole_document_share;
  Traffic whole_traffic = traffic;
  whole_traffic.digest_step.clear();
  std::vector<RequestClass> classes = {
      {1 - kUnselectedShare - summary_share, BuildRequest(traffic)},
      {summary_share, BuildRequest(ExtractWholeDocumentRequests(traffic)),
       !traffic.digest_step.empty()},
      {kUnselectedShare, BuildRequest(ExtractWholeDocumentRequests(whole_traffic)), false}};
  std::erase_if(classes, [](const RequestClass& entry) { return entry.share <= 0; });
  return classes;
}

// The reservations of a cluster whose tasks run as predicted.
class SimulatedCluster {
 public:
  SimulatedCluster(const Planner& planner, ClusterView view, const Traffic& traffic)
      : planner_(planner), traffic_(traffic), view_(std::move(view)) {}

  const ClusterView& GetView() const { return view_; }

  bool IsIdle() const { return tasks_.empty(); }

  void StartTasks(const Placement& placement) {
    const int prompt_token_count = placement.tasks.back().range.end;
    for (const PlacedTask& task : placement.tasks) {
      const bool generates = &task == &placement.tasks.back();
      NodeView& node = view_.nodes.at(task.node);
      tasks_.push_back({.node = &node,
                        .prefill_time = std::max(task.predicted_finish_time,
                                                 node.prefill_backlog + task.predicted_send_time),
                        .token_count = generates ? traffic_.answer_token_count - 1.0 : 0,
                        .prompt_token_count = prompt_token_count,
                        .memory_bytes = task.memory_bytes});
    }
    tasks_.back().link_reservations = {view_, placement};
  }

  void AdvanceTime(Duration interval) {
    for (Task& task : tasks_) {
      const Duration prefill_time = std::min(task.prefill_time, interval);
      task.prefill_time -= prefill_time;
      task.age += interval;
      if (task.token_count > 0) task.token_count -= CountTokens(task, prefill_time, interval);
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
      node.generating_context_token_count += task.prompt_token_count;
    }
  }

 private:
  struct Task {
    NodeView* node = nullptr;
    Duration prefill_time{0};  // Remaining, as is token_count.
    double token_count = 0;
    int prompt_token_count = 0;
    int64_t memory_bytes = 0;
    LinkReservations link_reservations;  // Of the whole placement, on its last task.
    Duration age{0};
  };

  // Returns the tokens that the session of `task` generates between the times `begin` and `end`.
  double CountTokens(const Task& task, Duration begin, Duration end) const {
    const NodeView& node = *task.node;
    NodeView loaded_node = node;
    loaded_node.generating_session_count = std::max(node.generating_session_count, 1);
    loaded_node.generating_context_token_count =
        int64_t{loaded_node.generating_session_count} * task.prompt_token_count;
    const double step_seconds = ConvertToSeconds(planner_.PredictDecodeStepTime(
        node, loaded_node.generating_session_count, loaded_node.generating_context_token_count));
    const Duration busy_end = std::clamp(node.prefill_backlog, begin, end);
    const PrefillUrgency urgency = HasShortTasks(view_, traffic_.prompt_token_count)
                                       ? PrefillUrgency::kUrgent
                                       : PrefillUrgency::kOrdinary;
    return ConvertToSeconds(busy_end - begin) /
               ConvertToSeconds(planner_.PredictStepInterval(loaded_node, urgency)) +
           ConvertToSeconds(end - busy_end) / step_seconds;
  }

  const Planner& planner_;
  const Traffic& traffic_;
  ClusterView view_;
  std::vector<Task> tasks_;
};

// Stops once selected_on_time_share cannot reach `min_share`. The shares are then too low.
TrafficOutcome RunTraffic(const Planner& planner, const ClusterView& view, Traffic traffic,
                          double min_share) {
  const Duration selection_time = PredictSelectionTime(planner, view, traffic);
  traffic.deadline = std::max(traffic.deadline - selection_time, Duration(1));
  SimulatedCluster cluster(planner, view, traffic);
  const std::vector<RequestClass> classes = ListRequestClasses(traffic);
  std::vector<std::expected<Proposal, Refusal>> idle_proposals;
  idle_proposals.reserve(classes.size());
  for (const RequestClass& entry : classes)
    idle_proposals.push_back(planner.ProposePlan(view, entry.request));
  // The distributions of <random> differ between standard libraries.
  const auto draw_uniform = [](std::mt19937& random) {
    return (random() + 0.5) / (std::mt19937::max() + 1.0);
  };
  std::mt19937 arrival_random;
  std::mt19937 class_random(1);
  std::vector<Duration> times;
  double task_count = 0;
  int planner_call_count = static_cast<int>(classes.size());
  int sized_count = 0;
  int sized_miss_count = 0;
  for (int index = 0; index < traffic.simulated_request_count &&
                      sized_miss_count <= (1 - min_share) * traffic.simulated_request_count + 1;
       ++index) {
    cluster.AdvanceTime(ConvertToDuration(-std::log(draw_uniform(arrival_random)) *
                                          kSecondsPerHour / traffic.requests_per_hour));
    size_t class_index = 0;
    for (double rest = draw_uniform(class_random);
         class_index + 1 < classes.size() && rest > classes[class_index].share;) {
      rest -= classes[class_index++].share;
    }
    const RequestClass& request_class = classes[class_index];
    auto proposal = idle_proposals[class_index];
    if (proposal && !cluster.IsIdle()) {
      ++planner_call_count;
      proposal = planner.ProposePlan(cluster.GetView(), request_class.request);
    }
    sized_count += request_class.is_sized ? 1 : 0;
    sized_miss_count += request_class.is_sized && !proposal ? 1 : 0;
    if (!proposal) continue;
    cluster.StartTasks(proposal->placement);
    times.push_back(selection_time + proposal->predicted_first_token_time);
    task_count += static_cast<double>(proposal->placement.tasks.size());
  }
  if (times.empty()) return {.planner_call_count = planner_call_count};
  std::ranges::sort(times);
  const auto admitted_count = static_cast<double>(times.size());
  return {
      .on_time_share = admitted_count / traffic.simulated_request_count,
      .selected_on_time_share = 1.0 * (sized_count - sized_miss_count) / std::max(sized_count, 1),
      .median_first_token_time = times[times.size() / 2],
      .p99_first_token_time = times[times.size() * 99 / 100],
      .mean_task_count = task_count / admitted_count,
      .planner_call_count = planner_call_count};
}

bool CanServeWhenIdle(const Planner& planner, const ClusterView& view, Traffic traffic) {
  traffic.deadline -= PredictSelectionTime(planner, view, traffic);
  const std::vector<RequestClass> classes = ListRequestClasses(traffic);
  return std::ranges::any_of(classes, &RequestClass::is_sized) &&
         std::ranges::all_of(classes, [&](const RequestClass& entry) {
           return !entry.is_sized || planner.ProposePlan(view, entry.request);
         });
}

bool CanServe(const Planner& planner, const ClusterView& view, const Traffic& traffic) {
  return CanServeWhenIdle(planner, view, traffic) &&
         (traffic.requests_per_hour <= 0 ||
          RunTraffic(planner, view, traffic, kTargetOnTimeShare).selected_on_time_share >=
              kTargetOnTimeShare);
}

// Returns the smallest value in (low, high] that satisfies `predicate`, which `high` does.
int FindFirstSatisfying(int low, int high, auto predicate) {
  while (high - low > 1) {
    const int middle = (low + high) / 2;
    (predicate(middle) ? high : low) = middle;
  }
  return high;
}

// These two return parts of the deadline warning, for `traffic` without selection.
std::string DescribeLongestPrompt(const Planner& planner, const ClusterView& view,
                                  Traffic traffic) {
  constexpr int kTokenStep = 100;
  const int refused_step_count =
      FindFirstSatisfying(0, traffic.prompt_token_count / kTokenStep + 1, [&](int count) {
        traffic.prompt_token_count = count * kTokenStep;
        return !CanServeWhenIdle(planner, view, traffic);
      });
  return fmt::format(", so prompts over about {} tokens are refused",
                     (refused_step_count - 1) * kTokenStep);
}

std::string DescribeSelectionChoice(PlannerSettings settings, const ClusterView& view,
                                    Traffic traffic) {
  settings.selection_floor = SuggestSelectionFloor(settings.calibration);
  traffic = ApplySelectionFloor(settings, traffic);
  if (traffic.selection_step.empty()) return "";
  const Result<Proposal> proposal = ProposeIdlePlan(Planner(settings), view, traffic);
  if (!proposal) return "";
  return fmt::format(
      "run `seqsplit settings selection_floor={:.2f}`, so that a question about a clause starts "
      "after about {:.1f} s, from passages that keep at least that share of the score; ",
      *settings.selection_floor, ConvertToSeconds(proposal->predicted_first_token_time));
}

}  // namespace

Traffic ApplySelectionFloor(const PlannerSettings& settings, Traffic traffic) {
  const int whole_count = traffic.prompt_token_count;
  for (const SelectionStep& step : settings.calibration.selection_steps) {
    const int token_count = CountKeptTokens(step, whole_count);
    std::string& name = step.is_digest ? traffic.digest_step : traffic.selection_step;
    if (name.empty() && IsStepPermitted(step, settings.selection_floor) &&
        IsScoredWithRanking(step, GetDefaultRanking(settings.calibration)) &&
        whole_count <= GetDocumentTokenLimit(step) && token_count < whole_count) {
      name = step.name;
      (step.is_digest ? traffic.digest_token_count : traffic.prompt_token_count) = token_count;
    }
  }
  if (!traffic.selection_step.empty()) traffic.document_token_count = whole_count;
  return traffic;
}

Traffic ExtractWholeDocumentRequests(Traffic traffic) {
  if (traffic.selection_step.empty()) return traffic;
  traffic.selection_step = traffic.digest_step;
  traffic.prompt_token_count =
      traffic.digest_step.empty() ? traffic.document_token_count : traffic.digest_token_count;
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
  return RunTraffic(planner, view, traffic, /*min_share=*/0);
}

double FindMaxRequestsPerHour(const Planner& planner, const ClusterView& view, Traffic traffic) {
  const auto proposal = planner.ProposePlan(view, BuildRequest(traffic));
  if (!proposal || !CanServeWhenIdle(planner, view, traffic)) return 0;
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
  const PlannerSettings& settings = planner.GetSettings();
  const Traffic whole_traffic =
      LimitToContext({.deadline = deadline, .requests_per_hour = 0}, settings.model);
  const Traffic traffic = ApplySelectionFloor(settings, whole_traffic);
  const Result<Proposal> whole = ProposeIdlePlan(planner, idle_view, whole_traffic);
  if (!whole || whole->predicted_first_token_time <= deadline) return std::nullopt;
  // A digest takes longer than passages.
  const Result<Proposal> slowest = ProposeIdlePlan(
      planner, idle_view,
      traffic.digest_step.empty() ? traffic : ExtractWholeDocumentRequests(traffic));
  if (!slowest || slowest->predicted_first_token_time <= deadline) return std::nullopt;

  const std::optional<int> machine_count = CountRequiredMachines(planner, idle_view, traffic);
  return fmt::format(
      "Even when idle, this cluster needs about {:.2f} s for the first token of a {}-token "
      "prompt{}, but the deadline is {:.1f} s{}. Choices: {}prefill "
      "each document while the question is typed (POST /v1/prefill, as the web page does); run "
      "`seqsplit settings deadline_ms={}`, which lets one request wait behind another; or "
      "{}.{}",
      ConvertToSeconds(slowest->predicted_first_token_time), whole_traffic.prompt_token_count,
      traffic.selection_step.empty() ? ""
      : traffic.digest_step.empty()  ? " from passages"
                                     : " from a digest",
      ConvertToSeconds(deadline),
      traffic.selection_step.empty() ? DescribeLongestPrompt(planner, idle_view, traffic) : "",
      traffic.selection_step.empty() ? DescribeSelectionChoice(settings, idle_view, traffic) : "",
      SuggestDeadline(slowest->predicted_first_token_time) / std::chrono::milliseconds(1),
      machine_count ? fmt::format("use {} machines like these", *machine_count)
                    : "use faster machines or links, since more of these do not meet the deadline",
      settings.calibration.compression_steps.empty()
          ? " The model is not calibrated yet; a calibration table enables faster plans."
          : "");
}

}  // namespace seqsplit
