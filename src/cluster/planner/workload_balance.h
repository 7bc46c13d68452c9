#pragma once

// Chooses nodes for a set of token ranges and divides the ranges among them, from closed-form
// costs. PlacementGraph then predicts the time of the promising layouts exactly.

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "cluster/planner/cost_model.h"
#include "cluster/planner/node_capacity.h"

namespace seqsplit {

// The most tasks of one request that run at once.
inline constexpr int kMaxParallelTaskCount = 48;

// Token ranges that run concurrently, one task a node.
struct Workload {
  const CostModel* cost_model = nullptr;
  std::vector<TaskExtent> extents;  // Ordered by position.
  // Above 1, the only extent starts a slice and is divided into at most this many slices. Otherwise
  // the slices are fixed, and the tasks of one extent exchange kRows spans.
  int max_slice_count = 1;
  // Positive if the last task generates.
  int answer_token_count = 0;
  // A transfer is assumed to take this many times its bytes over the link's rate, because chunks
  // become available layer by layer and differ in size.
  double transfer_time_factor = 1.3;

  int CountTokens() const;
  int GetMinTaskLength(bool is_last_task, int task_count) const;
  // Returns the number of tokens of which the boundaries between `task_count` tasks are multiples.
  int GetBoundaryStep(int task_count) const;
};

struct LayoutTask {
  int node_index = 0;
  TaskExtent extent;
  double finish_seconds = 0;
};

// Ordered by position. The last task has the latest finish_seconds.
using Layout = std::vector<LayoutTask>;

// Returns true if the task after `index` is in the same slice, and so needs its rows.
inline bool ExportsRows(const Layout& layout, size_t index) {
  return index + 1 < layout.size() &&
         layout[index + 1].extent.slice_begin == layout[index].extent.slice_begin;
}

// Returns the task counts that are worth trying for `workload`, in ascending order.
std::vector<int> ListTaskCounts(const Workload& workload, std::span<const NodeCapacity> nodes);

// Returns candidate sequences of at most `task_count` node indices, from the first task's to the
// last one's. A generating task gets a node that accepts a session, or `required_owner` if given.
std::vector<std::vector<int>> ListNodeOrders(const Workload& workload,
                                             std::span<const NodeCapacity> nodes, int task_count,
                                             std::optional<int> required_owner);

// Returns the layout on `order` that finishes soonest. Its last task is on order.back(); other
// nodes are left out if they would delay it. Returns nothing if the nodes or their memory are too
// few.
std::optional<Layout> BalanceWorkload(const Workload& workload, std::span<const NodeCapacity> nodes,
                                      std::span<const int> order);

// Delays the end of `layout` until the shared links have carried its inputs, assuming that each
// task gets them from the previous one. Returns SharedLinks::ComputePenaltySeconds of that load.
double ApplySharedLinks(const CostModel& cost_model, std::span<const NodeCapacity> nodes,
                        Layout& layout);

// Moves tokens between the tasks of `layout`, which covers one extent. It passes each variant to
// `try_layout`, and continues from the variant if that returns true.
void RefineLayout(const Workload& workload, std::span<const NodeCapacity> nodes, Layout layout,
                  int max_trial_count, const std::function<bool(const Layout&)>& try_layout);

// Returns the objective that the search minimises, in seconds: the finish time, plus the cost of
// the layout to later requests and to the owner's streams. `load_weight` is from ComputeLoadWeight.
double ScoreLayout(const Layout& layout, std::span<const NodeCapacity> nodes, double load_weight);

// Returns the delay to later requests, in seconds, of each operation that a layout occupies. The
// backlog counts as requests of `request_operation_count` operations.
double ComputeLoadWeight(std::span<const NodeCapacity> nodes, double request_operation_count);

}  // namespace seqsplit
