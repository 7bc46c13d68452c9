#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/planner.h"
#include "cluster/session.pb.h"
#include "cluster/view.h"

namespace seqsplit {

// A compute time that differs from its prediction by more than this factor is no measurement noise.
inline constexpr double kMaxComputeTimeError = 1.5;

// What holds back the generating task of a placement.
struct Bottleneck {
  bool is_link = false;
  NodeId node;  // The node whose CPU is the limit, or the end of the link that is more likely slow.
};

// The latest reports of a placement's nodes.
class JobProgress {
 public:
  JobProgress(wire::Placement placement, const Planner& planner, Plan plan);

  void SetReport(const NodeId& node, const wire::JobReport& report);

  const std::map<NodeId, wire::JobReport>& GetReports() const { return reports_; }
  const wire::Placement& GetPlacement() const { return placement_; }
  const wire::PlacedTask& GetGeneratingTask() const { return *placement_.tasks().rbegin(); }

  // Empty before the first one.
  const wire::JobReport& GetOwnerReport() const;
  const wire::TaskProgress& GetTaskProgress(const wire::PlacedTask& task) const;
  int CountRemainingLayers(const wire::PlacedTask& task) const;

  // `task` is one of the placement's.
  const OperationShares& GetOperationShares(const wire::PlacedTask& task) const {
    return operation_shares_.at(task.range().begin());
  }

  // Returns the share of the task's predicted operations that it has not completed.
  double GetRemainingShare(const wire::PlacedTask& task) const;
  // Returns the share of the task in which a wait during the layers [first_layer, end_layer) recurs
  // once. A layer without a window waits for summaries, which the windowed layers before it lack.
  double GetWaitPeriodShare(const wire::PlacedTask& task, int first_layer, int end_layer) const;

  // Returns the mean of the tasks' completed shares of their predicted operations, from 0 to 1.
  double GetCompletedShare() const;

  // Returns the sum of all reported layer counts, which grows whenever any work completes.
  int CountSteps() const;

  // Returns the nodes that have an unfinished task, or that one still expects chunks from.
  std::set<NodeId> ListRequiredNodes() const;

  // Returns the first tasks, up to one that has not started or cannot finish without a later task
  // or one of `failed_nodes`. The generating task is never among them.
  std::vector<const wire::PlacedTask*> ListUnaffectedTasks(
      const std::set<NodeId>& failed_nodes) const;

  // Follows the chain of missing chunks back from the generating task.
  Bottleneck FindBottleneck(const ClusterView& view) const;

  // True if a task on `node` computes far slower than predicted. Time in a queue does not count.
  bool HasSlowCpu(const NodeId& node) const;

  // Returns the predicted over the measured compute time on `node`, for the faster of its last two
  // reported advances. Returns nothing before those.
  std::optional<double> MeasureRelativeSpeed(const NodeId& node) const;

  // Returns the node with the lowest relative speed, of those whose unfinished task is far slower
  // than predicted and has lost `min_lost_time`.
  std::optional<NodeId> FindSlowestCpu(Duration min_lost_time) const;

  // Returns how many times its prediction the compute of the other nodes takes, and at least 1.
  double MeasureSlowdown(const std::set<NodeId>& ignored_nodes) const;

  // Returns the longest remaining time of a task: its node's queue, and its compute at the rate
  // that it has had so far.
  Duration ProjectComputeTime() const;

  // Returns the longest time of the work ahead of an unfinished task outside `ignored_nodes`.
  Duration GetLongestQueueTime(const std::set<NodeId>& ignored_nodes) const;

 private:
  Duration GetQueueTime(const wire::PlacedTask& task) const;
  const wire::SpanProgress* FindSpanProgress(const NodeId& node, int kind,
                                             const wire::TokenRange& range) const;
  // Returns the compute time of the whole task, at the rate that it has had so far.
  Duration ProjectTaskTime(const wire::PlacedTask& task) const;
  bool IsTransferLate(const wire::SpanProgress& input) const;
  NodeId SelectSlowEnd(const ClusterView& view, const NodeId& source, const NodeId& consumer) const;
  bool AwaitsInput(const wire::PlacedTask& task, const wire::TaskInput& input) const;
  const wire::SpanProgress* FindAwaitedInput(const wire::PlacedTask& task) const;

  wire::Placement placement_;
  int layer_count_;
  std::vector<bool> has_window_;                     // Of each layer.
  std::map<int, OperationShares> operation_shares_;  // By each task's first position.
  std::map<NodeId, wire::JobReport> reports_;
  // By each task's first position: its progress during its latest few layers, the oldest first.
  std::map<int, std::deque<wire::TaskProgress>> recent_progress_;
};

}  // namespace seqsplit
