#pragma once

#include <optional>
#include <span>
#include <vector>

#include "cluster/placement.h"
#include "cluster/planner/cost_model.h"
#include "cluster/planner/node_capacity.h"
#include "cluster/planner/workload_balance.h"

namespace seqsplit {

// A span that a request can use, with every reachable node that holds it.
struct HeldSpan {
  ContextSpan span;
  int usable_end = 0;        // The span's end, or a block boundary inside it.
  std::vector<int> holders;  // Node indices.
};

// Groups `holdings` by span, without those that have no usable block or whose node is unreachable.
std::vector<HeldSpan> GroupHoldings(std::span<const Holding> holdings,
                                    std::span<const NodeCapacity> nodes);

// Returns the end of the run of usable blocks of `kind` that starts at `begin`.
int FindHeldEnd(std::span<const HeldSpan> held_spans, ContextKind kind, int begin);

// Sets each node's held_bytes to what it has of the context that `task` requires.
void CountHeldBytes(std::span<const HeldSpan> held_spans, const CostModel& cost_model,
                    const TaskExtent& task, std::span<NodeCapacity> nodes);

// The tasks of a layout, the routes of the spans that they need, and their predicted timeline. It
// refers to its constructor's `cost_model` and `nodes`.
class PlacementGraph {
 public:
  // `held_spans` and the outputs of earlier tasks must cover each task's required context.
  PlacementGraph(const Plan& plan, const CostModel& cost_model, std::span<const NodeCapacity> nodes,
                 std::span<const HeldSpan> held_spans, Layout layout, int answer_token_count);

  // Returns the layout with finish times from a layer-by-layer simulation. The last is the time at
  // which the first token is delivered.
  const Layout& GetLayout() const { return layout_; }

  // Returns true if HasMemoryForTasks, and another node than the owner has the memory for a
  // standby. No standby is required where no other node could hold one even if idle.
  bool HasMemoryForSession() const;
  // Returns true if every node has the memory for its tasks.
  bool HasMemoryForTasks() const;

  // Returns false if a task needs a span from a node with which it cannot connect.
  bool AreRoutesConnected() const { return are_routes_connected_; }
  // Returns the delay to other requests that the use of shared links causes.
  double ComputeLinkPenaltySeconds() const;

  Placement BuildPlacement() const;

 private:
  // A node's copy of a span: held, produced by a task, or received from an earlier copy.
  struct Copy {
    int node_index = 0;
    int source_copy = -1;  // Index in Span::copies; -1 unless it is received.
    int hop_count = 0;
    int consumer_count = 0;  // Of copies that it is the source of.
    int round = 0;           // Of the first task that needs it.
    // The offset of each layer's arrival time in arrival_seconds_; -1 until it is simulated.
    int arrival_offset = -1;
  };

  struct Span {
    ContextSpan span;
    int usable_end = 0;
    double byte_count = 0;
    int producer_task = -1;
    std::vector<Copy> copies;
    std::vector<Copy> unrouted_copies;
  };

  // What a node sends and receives during one round.
  struct LinkLoad {
    double sent_bytes = 0;
    double received_bytes = 0;
  };

  static const Copy* FindCopy(std::span<const Copy> copies, int node_index);

  // placement_graph.cc
  void SelectInputs(const Plan& plan, int task_index);
  void RouteSpans();
  void RouteNextCopy(Span& span);
  LinkLoad& GetLinkLoad(const Copy& copy, int node_index);
  const LinkLoad& GetTaskLinkLoad(size_t task_index) const;
  double CountTransferOperations(size_t task_index) const;
  // Returns what the task's node adds to CostModel::CountOperations. It can be negative.
  double CountNodeOperations(size_t task_index) const;
  const SharedLinks& GetSharedLinks() const { return *nodes_.front().shared_links; }
  // Returns the load of the busiest shared link to `copy`, with `added_bytes` more on that path.
  double ComputePathSeconds(int source_index, const Copy& copy, double added_bytes) const;
  LinkTimes ListLinkBusyTimes() const;

  // placement_memory.cc
  double EstimateTaskBytes(size_t task_index) const;
  double SumTaskBytes(int node_index) const;
  double EstimateReservedCacheBytes() const;
  double CountMissingSessionBytes(int node_index) const;
  double EstimateStandbyBytes(int node_index) const;
  bool CanHoldStandby(int node_index, bool ignores_reservations) const;
  std::optional<int> SelectStandby(bool ignores_reservations) const;

  // placement_timeline.cc
  void SimulateTask(int task_index);
  double PredictChunkDelayFactor(double flow_seconds, const Copy& source) const;
  int SimulateCopy(Span& span, int copy_index);
  int AllocateArrivals();

  const CostModel* cost_model_;
  std::span<const NodeCapacity> nodes_;
  Layout layout_;
  int answer_token_count_;
  bool are_routes_connected_ = true;
  double estimated_seconds_;  // The time for which the tasks run, before the simulation.
  std::vector<Span> spans_;
  std::vector<std::vector<int>> task_inputs_;  // Indices in spans_.
  // Tasks of one round are on different nodes and run concurrently.
  std::vector<int> task_rounds_;
  std::vector<LinkLoad> link_loads_;  // Indexed by round * node count + node index.
  std::vector<std::vector<double>> shared_link_seconds_;  // By round and link.
  std::vector<double> start_seconds_;                     // When each task's node is free.
  std::vector<double> arrival_seconds_;
};

}  // namespace seqsplit
