// The search for a new placement of a fixed plan.

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>
#include <tuple>
#include <utility>

#include "cluster/planner/placement_graph.h"
#include "cluster/planner/search.h"
#include "cluster/planner/workload_balance.h"

namespace seqsplit {
namespace {

// A pair can be disconnected only briefly, so such a route remains the last resort.
constexpr double kDisconnectedRoutePenaltySeconds = 1e4;

// Adds the blocks of `required` that no held span covers to `missing_blocks`.
void AddMissingBlocks(std::span<const HeldSpan> held_spans, const ContextSpan& required,
                      std::set<TokenRange>& missing_blocks) {
  for (int end = required.range.begin; end < required.range.end;) {
    const int begin = FindHeldEnd(held_spans, required.kind, end);
    end = std::min(GetBlockBegin(begin) + kBlockTokenCount, required.range.end);
    if (begin < end) missing_blocks.insert({begin, end});
  }
}

// Returns the ranges to compute, in order: the missing parts of closed slices, then the range of
// the generating task.
std::vector<TaskExtent> ListMissingExtents(const PlacementRequest& request,
                                           std::span<const HeldSpan> held_spans) {
  const Plan& plan = request.plan;
  const int open_begin = plan.slices.back().begin;
  const int generating_begin = std::min(FindHeldEnd(held_spans, ContextKind::kRows, open_begin),
                                        GetBlockBegin(request.token_count - 1));
  std::vector<TaskExtent> extents = {{{generating_begin, request.token_count}, open_begin}};
  std::set<TokenRange> missing_blocks;
  // A range requires only earlier positions, so one backward pass finds every missing block.
  while (true) {
    for (const ContextSpan& required : ListRequiredContext(plan, extents.back().range.begin)) {
      if (required.range.end <= open_begin) AddMissingBlocks(held_spans, required, missing_blocks);
    }
    if (missing_blocks.empty()) break;
    const int end = missing_blocks.rbegin()->end;
    TaskExtent& extent = extents.emplace_back(TaskExtent{
        {end, end}, plan.slices[FindSliceIndex(plan, end - 1)].begin, /*is_slice_closed=*/true});
    while (extent.range.begin > extent.slice_begin && !missing_blocks.empty() &&
           missing_blocks.rbegin()->end == extent.range.begin) {
      extent.range.begin = missing_blocks.extract(std::prev(missing_blocks.end())).value().begin;
    }
  }
  std::ranges::reverse(extents);
  return extents;
}

// Computes the extents in rounds. A node has at most one task in a round.
class PlacementSearch {
 public:
  PlacementSearch(const CostModel& cost_model, std::vector<NodeCapacity> nodes,
                  const PlacementRequest& request, std::optional<int> required_owner)
      : cost_model_(cost_model),
        nodes_(std::move(nodes)),
        request_(request),
        required_owner_(required_owner),
        held_spans_(GroupHoldings(request.holdings, nodes_)),
        extents_(ListMissingExtents(request, held_spans_)),
        answer_token_count_(std::max(request.max_token_count - request.token_count, 1)) {}

  std::optional<Placement> FindBestPlacement() {
    const int extent_count = static_cast<int>(extents_.size());
    const int max_round_size = std::min(
        {extent_count, kMaxParallelTaskCount,
         static_cast<int>(std::ranges::count(nodes_, true, &NodeCapacity::accepts_tasks))});
    for (int round_size = max_round_size; round_size > 0; round_size = round_size * 3 / 4) {
      for (const double factor : {1.3, 2.0}) TryRounds(round_size, factor);
    }
    if (!best_graph_) return std::nullopt;
    return best_graph_->BuildPlacement();
  }

 private:
  std::vector<Layout> ListLayouts(const Workload& workload,
                                  std::span<const NodeCapacity> nodes) const {
    std::vector<Layout> layouts;
    for (const int task_count : ListTaskCounts(workload, nodes)) {
      for (const auto& order : ListNodeOrders(workload, nodes, task_count, required_owner_)) {
        std::optional<Layout> layout = BalanceWorkload(workload, nodes, order);
        if (!layout) continue;
        ApplySharedLinks(cost_model_, nodes, *layout);
        layouts.push_back(*std::move(layout));
      }
    }
    std::ranges::stable_sort(layouts, {},
                             [&](const Layout& layout) { return ScoreLayout(layout, nodes, 0); });
    return layouts;
  }

  // Takes the best estimate for each round but the last, whose best few layouts are simulated.
  void TryRounds(int round_size, double transfer_time_factor) {
    std::vector<NodeCapacity> nodes = nodes_;
    Layout earlier_tasks;
    for (std::span<const TaskExtent> remaining = extents_;;) {
      const auto extents = remaining.first(std::min<size_t>(round_size, remaining.size()));
      remaining = remaining.subspan(extents.size());
      CountHeldBytes(held_spans_, cost_model_, extents.back(), nodes);
      const std::vector<Layout> layouts =
          ListLayouts({.cost_model = &cost_model_,
                       .extents = {extents.begin(), extents.end()},
                       .answer_token_count = remaining.empty() ? answer_token_count_ : 0,
                       .transfer_time_factor = transfer_time_factor},
                      nodes);
      if (layouts.empty()) return;
      if (remaining.empty()) return SimulateLastRounds(earlier_tasks, layouts);
      for (const LayoutTask& task : layouts.front()) {
        NodeCapacity& node = nodes[task.node_index];
        node.start_seconds = task.finish_seconds;
        node.free_memory_bytes -= cost_model_.EstimateMemoryBytes(task.extent, 0, true);
        earlier_tasks.push_back(task);
      }
    }
  }

  void SimulateLastRounds(const Layout& earlier_tasks, std::span<const Layout> last_rounds) {
    constexpr size_t kSimulatedCount = 6;
    for (const Layout& round : last_rounds.first(std::min(kSimulatedCount, last_rounds.size()))) {
      Layout layout = earlier_tasks;
      layout.insert(layout.end(), round.begin(), round.end());
      PlacementGraph graph(request_.plan, cost_model_, nodes_, held_spans_, std::move(layout),
                           answer_token_count_);
      const double score = ScoreLayout(graph.GetLayout(), nodes_, 0) +
                           graph.ComputeLinkPenaltySeconds() +
                           (graph.AreRoutesConnected() ? 0 : kDisconnectedRoutePenaltySeconds);
      if (score < best_score_ && graph.HasMemoryForTasks()) {
        best_score_ = score;
        best_graph_ = std::move(graph);
      }
    }
  }

  const CostModel& cost_model_;
  std::vector<NodeCapacity> nodes_;
  const PlacementRequest& request_;
  std::optional<int> required_owner_;
  std::vector<HeldSpan> held_spans_;
  std::vector<TaskExtent> extents_;
  int answer_token_count_;
  std::optional<PlacementGraph> best_graph_;
  double best_score_ = std::numeric_limits<double>::infinity();
};

// Includes the summaries that `task` does not read, because its node keeps them for later tasks.
double EstimateStageBytes(const CostModel& cost_model, const TaskExtent& task, bool exports_rows) {
  const int summary_end = task.is_slice_closed ? task.range.end : task.slice_begin;
  const int row_count = (exports_rows ? task.range.end : task.range.begin) - task.slice_begin;
  const int halo_count = (task.slice_begin > 0 ? 1 : 0) + (task.is_slice_closed ? 1 : 0);
  return cost_model.EstimatePrefillBytes(task, /*generates=*/false) +
         cost_model.EstimateSummaryBytes({0, summary_end}, /*ends_slice=*/false) +
         halo_count * cost_model.EstimateSummaryBytes({}, /*ends_slice=*/true) +
         cost_model.GetRowBytesPerToken() * row_count;
}

}  // namespace

std::optional<Placement> SearchRebuildStage(const CostModel& cost_model,
                                            std::vector<NodeCapacity> nodes,
                                            const PlacementRequest& request) {
  const std::vector<HeldSpan> held_spans = GroupHoldings(request.holdings, nodes);
  TaskExtent task = ListMissingExtents(request, held_spans).front();
  if (!task.is_slice_closed) task.range.end = GetBlockBegin(request.token_count - 1);
  const int slice_end = request.plan.slices[FindSliceIndex(request.plan, task.range.begin)].end;
  CountHeldBytes(held_spans, cost_model, task, nodes);

  // One node collects the context, which leaves the memory of the others to the owner's cache.
  for (; task.range.GetLength() > 0; task.range.end = GetBlockBegin(task.range.end - 1)) {
    const bool exports_rows = !task.is_slice_closed || task.range.end < slice_end;
    const double byte_count = EstimateStageBytes(cost_model, task, exports_rows);
    const auto node = std::ranges::max_element(nodes, {}, [&](const NodeCapacity& candidate) {
      return std::tuple(candidate.accepts_tasks && byte_count <= candidate.free_memory_bytes,
                        candidate.held_bytes, -candidate.task_penalty_seconds,
                        candidate.operations_per_second);
    });
    if (!node->accepts_tasks || byte_count > node->free_memory_bytes) continue;
    const double seconds = cost_model.CountOperations(task) / node->operations_per_second;
    const Layout layout = {
        {static_cast<int>(node - nodes.begin()), task, node->start_seconds + seconds}};
    Placement placement = PlacementGraph(request.plan, cost_model, nodes, held_spans, layout,
                                         /*answer_token_count=*/0)
                              .BuildPlacement();
    placement.tasks.back().memory_bytes = std::llround(byte_count);
    placement.last_task_generates = false;
    placement.last_task_exports_rows = exports_rows;
    return placement;
  }
  return std::nullopt;
}

std::optional<Placement> SearchPlacements(const CostModel& cost_model,
                                          std::vector<NodeCapacity> nodes,
                                          const PlacementRequest& request,
                                          std::optional<int> required_owner) {
  return PlacementSearch(cost_model, std::move(nodes), request, required_owner).FindBestPlacement();
}

}  // namespace seqsplit
