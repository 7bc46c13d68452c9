#include "cluster/planner/workload_balance.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/integer_math.h"

namespace seqsplit {
namespace {

// The finish time is bisected to this share of the time that the tasks run.
constexpr double kFinishTimeTolerance = 0.005;

// Each further task is a further node that can be late.
constexpr double kRelativePenaltyPerTask = 0.005;
constexpr double kPenaltySecondsPerTask = 0.004;

// Evicting as much cached context as the request has costs this share of its time: the chance that
// a question on that context follows.
constexpr double kEvictionPenaltyShare = 0.15;

// The number of later requests that wait for a layout's work: on an idle cluster, and for each
// request's worth of backlog.
constexpr double kIdleWaitingRequestCount = 0.25;
constexpr double kWaitingRequestsPerQueuedRequest = 6;

// Whole blocks cannot balance tasks whose mean length is below this; see journal/partial-blocks.md.
constexpr int kShortTaskTokenCount = 12 * kBlockTokenCount;

// Assigns tokens from the last position to the first. Each node takes as many as it can finish in
// time, which only reduces what the nodes before it compute and receive.
class Balancer {
 public:
  Balancer(const Workload& workload, std::span<const NodeCapacity> nodes,
           std::span<const int> order)
      : workload_(workload), cost_model_(*workload.cost_model), nodes_(nodes), order_(order) {
    // A task cannot pass its first layer before every earlier task has started.
    for (const int node_index : order) {
      start_seconds_.push_back(std::max(start_seconds_.empty() ? 0 : start_seconds_.back(),
                                        nodes[node_index].start_seconds));
    }
    if (!CreatesSlices()) return;
    // Tasks beyond the slice limit share the earliest slices, whose nodes receive the least.
    const int earlier_task_count = static_cast<int>(order.size()) - 1;
    const int earlier_slice_count = std::min(earlier_task_count, workload.max_slice_count - 1);
    indices_in_slice_.push_back(0);
    for (int slice = 0; slice < earlier_slice_count; ++slice) {
      for (int index = (earlier_task_count + slice) / earlier_slice_count; index > 0; --index) {
        indices_in_slice_.push_back(index - 1);
      }
    }
  }

  // Returns true if all tokens are assigned to tasks that finish within `limit_seconds`.
  bool AssignTokens(double limit_seconds) {
    reversed_layout_.clear();
    auto extent = workload_.extents.rbegin();
    int end = extent->range.end;
    for (int position = static_cast<int>(order_.size()) - 1; position >= 0; --position) {
      const std::optional<LayoutTask> task = FindLongestTask(*extent, end, position, limit_seconds);
      if (!task) {
        if (reversed_layout_.empty()) return false;
        continue;
      }
      reversed_layout_.push_back(*task);
      end = task->extent.range.begin;
      if (end > extent->range.begin) continue;
      if (++extent == workload_.extents.rend()) {
        feasible_layout_.assign(reversed_layout_.rbegin(), reversed_layout_.rend());
        return true;
      }
      end = extent->range.end;
    }
    return false;
  }

  double GetLastStartSeconds() const { return start_seconds_.back(); }

  double GetFinishSeconds() const {
    return std::ranges::max(feasible_layout_, {}, &LayoutTask::finish_seconds).finish_seconds;
  }

  // Returns the layout of the latest successful AssignTokens, unless a shared slice turns out too
  // long for a node's memory.
  std::optional<Layout> BuildLayout() const {
    Layout layout = feasible_layout_;
    for (size_t index = 1; index < layout.size(); ++index) {
      LayoutTask& task = layout[index];
      task.finish_seconds = std::max(task.finish_seconds, layout[index - 1].finish_seconds);
      if (CreatesSlices() && indices_in_slice_[layout.size() - 1 - index] > 0) {
        task.extent.slice_begin = layout[index - 1].extent.slice_begin;
        if (!nodes_[task.node_index].HasMemoryForTask(
                cost_model_, task.extent, 0, SharesSliceWithNextTask(layout.size() - 1 - index))) {
          return std::nullopt;
        }
      }
    }
    return layout;
  }

 private:
  bool CreatesSlices() const { return workload_.max_slice_count > 1; }

  bool SharesSliceWithNextTask(size_t later_task_count) const {
    return later_task_count > 0 && indices_in_slice_[later_task_count - 1] > 0;
  }

  // For the task that is being assigned.
  bool SendsRows(const TaskExtent& task, const TaskExtent& extent) const {
    return CreatesSlices() ? SharesSliceWithNextTask(reversed_layout_.size())
                           : task.range.end < extent.range.end;
  }

  std::optional<LayoutTask> FindLongestTask(const TaskExtent& extent, int end, int position,
                                            double limit_seconds) const {
    const int task_count = static_cast<int>(order_.size());
    const int min_length = workload_.GetMinTaskLength(false, task_count);
    const int min_own_length = workload_.GetMinTaskLength(reversed_layout_.empty(), task_count);
    if (auto task = FitTask(extent, {extent.range.begin, end}, position, limit_seconds))
      return task;
    const int step = workload_.GetBoundaryStep(task_count);
    int low_index = DivideRoundingUp(extent.range.begin + min_length, step);
    int high_index = std::max(end - min_own_length, 0) / step;
    std::optional<LayoutTask> longest;
    while (low_index <= high_index) {
      const int index = (low_index + high_index) / 2;
      const TokenRange range{index * step, end};
      if (ComputeAndSendFit(DescribeTask(extent, range), extent, position, limit_seconds)) {
        longest = LayoutTask{.extent = {.range = range}};
        high_index = index - 1;
      } else {
        low_index = index + 1;
      }
    }
    return longest ? FitTask(extent, longest->extent.range, position, limit_seconds) : std::nullopt;
  }

  TaskExtent DescribeTask(const TaskExtent& extent, TokenRange range) const {
    if (!CreatesSlices()) return {range, extent.slice_begin, extent.is_slice_closed};
    // The earlier tasks of a shared slice are not assigned yet; assume that they are as long.
    const int index_in_slice = indices_in_slice_[reversed_layout_.size()];
    return {range, std::max(extent.range.begin, range.begin - index_in_slice * range.GetLength()),
            !reversed_layout_.empty()};
  }

  double CountMissingBytes(const TaskExtent& task, const NodeCapacity& node) const {
    return std::max(0.0, cost_model_.EstimateInputBytes(task) - node.held_bytes);
  }

  // Returns when the task has computed its range and sent each output once.
  double PredictOutputSeconds(const TaskExtent& task, const TaskExtent& extent,
                              int position) const {
    const NodeCapacity& node = nodes_[order_[position]];
    const size_t later_task_count = reversed_layout_.size();
    const bool is_in_open_slice =
        workload_.answer_token_count > 0 &&
        (CreatesSlices() ? later_task_count == 0 : &extent == &workload_.extents.back());
    const bool sends_rows = SendsRows(task, extent);
    const double sent_bytes =
        (is_in_open_slice ? 0 : cost_model_.EstimateSummaryBytes(task.range, !sends_rows)) +
        (sends_rows ? cost_model_.GetRowBytesPerToken() * task.range.GetLength() : 0);
    const double operation_count =
        cost_model_.CountOperations(task) - cost_model_.CountSavedOperations(*node.view) +
        node.operations_per_transferred_byte * (sent_bytes + CountMissingBytes(task, node));
    return start_seconds_[position] +
           std::max(operation_count / node.operations_per_second,
                    workload_.transfer_time_factor * sent_bytes / node.send_bytes_per_second);
  }

  bool ComputeAndSendFit(const TaskExtent& task, const TaskExtent& extent, int position,
                         double limit_seconds) const {
    if (PredictOutputSeconds(task, extent, position) > limit_seconds) return false;
    const int answer_token_count = reversed_layout_.empty() ? workload_.answer_token_count : 0;
    return nodes_[order_[position]].HasMemoryForTask(cost_model_, task, answer_token_count,
                                                     SendsRows(task, extent));
  }

  std::optional<LayoutTask> FitTask(const TaskExtent& extent, TokenRange range, int position,
                                    double limit_seconds) const {
    const NodeCapacity& node = nodes_[order_[position]];
    const TaskExtent task = DescribeTask(extent, range);
    if (!ComputeAndSendFit(task, extent, position, limit_seconds)) return std::nullopt;
    // The last slice receives nearly the same bytes whatever its length. A margin on that time
    // would only let the other tasks grow until they take as long.
    const double factor =
        CreatesSlices() && !task.is_slice_closed ? 1 : workload_.transfer_time_factor;
    const double input_seconds = start_seconds_[position / 2] + factor *
                                                                    CountMissingBytes(task, node) /
                                                                    node.receive_bytes_per_second;
    if (input_seconds > limit_seconds) return std::nullopt;
    return LayoutTask{order_[position], task,
                      std::max(input_seconds, PredictOutputSeconds(task, extent, position))};
  }

  const Workload& workload_;
  const CostModel& cost_model_;
  std::span<const NodeCapacity> nodes_;
  std::span<const int> order_;
  std::vector<double> start_seconds_;  // Indexed as order_.
  // The number of earlier tasks in the same slice, for the last task first.
  std::vector<int> indices_in_slice_;
  Layout reversed_layout_;
  Layout feasible_layout_;
};

}  // namespace

int Workload::CountTokens() const {
  int token_count = 0;
  for (const TaskExtent& extent : extents) token_count += extent.range.GetLength();
  return token_count;
}

int Workload::GetMinTaskLength(bool is_last_task, int task_count) const {
  if (max_slice_count <= 1) return 1;
  // Accuracy is calibrated on equal slices, and a short last slice lowers it.
  return std::max(cost_model->GetMinSliceTokenCount(),
                  is_last_task ? CountTokens() / (2 * task_count) : 0);
}

int Workload::GetBoundaryStep(int task_count) const {
  const bool divides_blocks = cost_model->AllowsPartialBlocks() && task_count <= max_slice_count &&
                              CountTokens() < task_count * kShortTaskTokenCount;
  return divides_blocks ? kBoundaryTokenCount : kBlockTokenCount;
}

std::optional<Layout> BalanceWorkload(const Workload& workload, std::span<const NodeCapacity> nodes,
                                      std::span<const int> order) {
  Balancer balancer(workload, nodes, order);
  if (!balancer.AssignTokens(std::numeric_limits<double>::max())) return std::nullopt;
  // Durations are from the start of the last task, and are bisected on a logarithmic scale.
  const double start_seconds = balancer.GetLastStartSeconds();
  double feasible_seconds = balancer.GetFinishSeconds() - start_seconds;
  double infeasible_seconds = feasible_seconds / std::pow(order.size(), 3);
  while (feasible_seconds > (1 + kFinishTimeTolerance) * infeasible_seconds) {
    const double seconds = std::sqrt(infeasible_seconds * feasible_seconds);
    (balancer.AssignTokens(start_seconds + seconds) ? feasible_seconds : infeasible_seconds) =
        seconds;
  }
  return balancer.BuildLayout();
}

double ApplySharedLinks(const CostModel& cost_model, std::span<const NodeCapacity> nodes,
                        Layout& layout) {
  const SharedLinks& links = *nodes.front().shared_links;
  if (links.GetLinks().empty()) return 0;
  std::vector<double> load_seconds(links.GetLinks().size());
  double& finish_seconds = layout.back().finish_seconds;
  for (size_t index = 1; index < layout.size(); ++index) {
    const LayoutTask& task = layout[index];
    const double byte_count = std::max(
        0.0, cost_model.EstimateInputBytes(task.extent) - nodes[task.node_index].held_bytes);
    links.VisitPath(
        layout[index - 1].node_index, task.node_index, [&](int link, double seconds_per_byte) {
          load_seconds[link] += byte_count * seconds_per_byte;
          finish_seconds =
              std::max(finish_seconds, links.GetLinks()[link].PredictSeconds(load_seconds[link]));
        });
  }
  return links.ComputePenaltySeconds(load_seconds);
}

double ScoreLayout(const Layout& layout, std::span<const NodeCapacity> nodes, double load_weight) {
  const double finish_seconds = layout.back().finish_seconds;
  const NodeCapacity& owner = nodes[layout.back().node_index];
  double score =
      finish_seconds + owner.session_penalty_seconds +
      kEvictionPenaltyShare * owner.eviction_share * (finish_seconds - owner.start_seconds);
  for (const LayoutTask& task : layout) {
    const NodeCapacity& node = nodes[task.node_index];
    const double occupied_seconds = task.finish_seconds - node.start_seconds;
    score += node.task_penalty_seconds + kPenaltySecondsPerTask +
             kRelativePenaltyPerTask * occupied_seconds +
             load_weight * occupied_seconds * node.operations_per_second;
  }
  return score;
}

double ComputeLoadWeight(std::span<const NodeCapacity> nodes, double request_operation_count) {
  double total_rate = 0;
  double queued_operation_count = 0;
  for (const NodeCapacity& node : nodes) {
    if (!node.accepts_tasks) continue;
    total_rate += node.operations_per_second;
    queued_operation_count +=
        ConvertToSeconds(node.view->prefill_backlog) * node.operations_per_second;
  }
  return (kIdleWaitingRequestCount +
          kWaitingRequestsPerQueuedRequest * queued_operation_count / request_operation_count) /
         total_rate;
}

}  // namespace seqsplit
