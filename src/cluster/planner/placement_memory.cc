// The memory of a PlacementGraph's owner and standby.

#include <algorithm>
#include <tuple>

#include "cluster/planner/placement_graph.h"

namespace seqsplit {

double PlacementGraph::EstimateTaskBytes(size_t task_index) const {
  const bool generates = task_index + 1 == layout_.size();
  double byte_count = cost_model_->EstimateMemoryBytes(layout_[task_index].extent,
                                                       generates ? answer_token_count_ : 0,
                                                       ExportsRows(layout_, task_index));
  if (!generates) return byte_count;
  // A cached input can extend past the positions that the task requires.
  for (const int span_index : task_inputs_.back()) byte_count += spans_[span_index].byte_count;
  return byte_count - cost_model_->EstimateInputBytes(layout_.back().extent);
}

double PlacementGraph::SumTaskBytes(int node_index) const {
  double byte_count = 0;
  for (size_t task_index = 0; task_index < layout_.size(); ++task_index) {
    if (layout_[task_index].node_index == node_index) byte_count += EstimateTaskBytes(task_index);
  }
  return byte_count;
}

double PlacementGraph::EstimateReservedCacheBytes() const {
  return cost_model_->EstimateCacheBytes(layout_.back().extent,
                                         std::min(answer_token_count_, kReservedAnswerTokenCount));
}

double PlacementGraph::CountMissingSessionBytes(int node_index) const {
  double byte_count = cost_model_->GetRowBytesPerToken() * layout_.back().extent.range.GetLength();
  for (const int span_index : task_inputs_.back()) {
    const Span& span = spans_[span_index];
    if (FindCopy(span.copies, node_index) == nullptr) byte_count += span.byte_count;
  }
  return byte_count;
}

// A span that a task on the node receives or produces is counted with that task.
double PlacementGraph::EstimateStandbyBytes(int node_index) const {
  double byte_count =
      CountMissingSessionBytes(node_index) +
      cost_model_->GetRowBytesPerToken() * std::min(answer_token_count_, kReservedAnswerTokenCount);
  for (const int span_index : task_inputs_.back()) {
    const Span& span = spans_[span_index];
    const Copy* copy = FindCopy(span.copies, node_index);
    if (copy != nullptr && copy->source_copy < 0 && span.producer_task < 0)
      byte_count += span.byte_count;
  }
  return byte_count;
}

bool PlacementGraph::CanHoldStandby(int node_index, bool ignores_reservations) const {
  const NodeCapacity& node = nodes_[node_index];
  const double byte_count = EstimateStandbyBytes(node_index) + SumTaskBytes(node_index);
  const double cache_bytes = EstimateReservedCacheBytes();
  if (ignores_reservations) return std::max(byte_count, cache_bytes) <= node.memory_budget_bytes;
  const SessionMemory& memory = node.view->session_memory;
  const int64_t other_cache_bytes =
      memory.stream_bytes + memory.GetTakeoverBytes(*nodes_[layout_.back().node_index].id);
  return byte_count <= node.free_memory_bytes &&
         cache_bytes + static_cast<double>(other_cache_bytes) <= node.memory_budget_bytes;
}

std::optional<int> PlacementGraph::SelectStandby(bool ignores_reservations) const {
  // An answer of one token never decodes.
  if (answer_token_count_ <= 1) return std::nullopt;
  // A worker node loses its sessions with its parent, so that ranks last.
  const NodeId& parent = nodes_[layout_.back().node_index].view->parent;
  std::vector<std::tuple<bool, double, int>> ranking;
  for (int index = 0; index < std::ssize(nodes_); ++index) {
    const NodeCapacity& node = nodes_[index];
    if (!node.accepts_tasks || !node.view->parent.empty() || index == layout_.back().node_index)
      continue;
    ranking.emplace_back(*node.id == parent,
                         CountMissingSessionBytes(index) / node.receive_bytes_per_second +
                             node.session_penalty_seconds,
                         index);
  }
  std::ranges::sort(ranking);
  for (const auto& [is_parent, seconds, index] : ranking) {
    if (CanHoldStandby(index, ignores_reservations)) return index;
  }
  return std::nullopt;
}

bool PlacementGraph::HasMemoryForTasks() const {
  std::vector<double> byte_counts(nodes_.size());
  for (size_t task_index = 0; task_index < layout_.size(); ++task_index) {
    const LayoutTask& task = layout_[task_index];
    byte_counts[task.node_index] += EstimateTaskBytes(task_index);
    if (byte_counts[task.node_index] > nodes_[task.node_index].free_memory_bytes) return false;
  }
  return true;
}

bool PlacementGraph::HasMemoryForSession() const {
  return HasMemoryForTasks() && (SelectStandby(/*ignores_reservations=*/false) ||
                                 !SelectStandby(/*ignores_reservations=*/true));
}

}  // namespace seqsplit
