// The layer-by-layer simulation of a PlacementGraph.

#include <algorithm>
#include <cmath>

#include "cluster/planner/placement_graph.h"

namespace seqsplit {
namespace {

// Nodes' speeds vary and the slowest sets the pace. Each doubling of the task count adds this
// share.
constexpr double kSlowestTaskShare = 0.02;
// In a long chain of tasks, each passes the delays of its layers on, and so adds this share
// instead. See journal/coarse-summaries.md.
constexpr double kChainDelayShare = 0.006;

double PredictSlowdown(double task_count) {
  return 1 +
         std::max(kSlowestTaskShare * std::log2(task_count), kChainDelayShare * (task_count - 1));
}

}  // namespace

int PlacementGraph::AllocateArrivals() {
  const int offset = static_cast<int>(arrival_seconds_.size());
  arrival_seconds_.resize(offset + cost_model_->GetLayerCount());
  return offset;
}

// Returns how much longer one chunk takes than on idle links. It leaves together with its copies
// for the source's other consumers, and shares the links as in a processor-sharing queue.
double PlacementGraph::PredictChunkDelayFactor(double flow_seconds, const Copy& source) const {
  constexpr double kMaxUtilization = 0.75;
  const double utilization = std::min(flow_seconds / estimated_seconds_, kMaxUtilization);
  return std::max<double>(source.consumer_count, 1 / (1 - utilization));
}

// Returns the offset of the copy's arrival times. A link's throughput is shared among its flows in
// proportion to their sizes, so a flow takes at least as long as the whole load of either link.
int PlacementGraph::SimulateCopy(Span& span, int copy_index) {
  Copy& copy = span.copies[copy_index];
  if (copy.arrival_offset >= 0) return copy.arrival_offset;
  copy.arrival_offset = AllocateArrivals();
  const NodeCapacity& node = nodes_[copy.node_index];
  const int layer_count = cost_model_->GetLayerCount();
  if (copy.source_copy < 0) return copy.arrival_offset;  // It is held, so every time is 0.
  const int source_offset = SimulateCopy(span, copy.source_copy);
  const int source_index = span.copies[copy.source_copy].node_index;
  const NodeCapacity& source = nodes_[source_index];
  const double flow_seconds =
      std::max({GetLinkLoad(copy, source_index).sent_bytes / source.send_bytes_per_second,
                GetLinkLoad(copy, copy.node_index).received_bytes / node.receive_bytes_per_second,
                ComputePathSeconds(source_index, copy, /*added_bytes=*/0)});
  double path_rate = std::min(source.send_bytes_per_second, node.receive_bytes_per_second);
  GetSharedLinks().VisitPath(source_index, copy.node_index, [&](int, double link_seconds_per_byte) {
    path_rate = std::min(path_rate, 1 / link_seconds_per_byte);
  });
  const double seconds_per_byte = flow_seconds / std::max(span.byte_count, 1.0);
  const double delay_seconds_per_byte =
      std::min(seconds_per_byte,
               PredictChunkDelayFactor(flow_seconds, span.copies[copy.source_copy]) / path_rate);
  const double latency_seconds = source.latency_seconds + node.latency_seconds;
  double sent_seconds = latency_seconds;  // The subscription reaches the source first.
  if (span.producer_task < 0) sent_seconds = std::max(sent_seconds, source.send_start_seconds);
  for (int layer = 0; layer < layer_count; ++layer) {
    const double byte_count = cost_model_->EstimateChunkBytes(span.span, layer);
    sent_seconds =
        std::max(sent_seconds + seconds_per_byte * byte_count,
                 arrival_seconds_[source_offset + layer] + delay_seconds_per_byte * byte_count);
    arrival_seconds_[copy.arrival_offset + layer] = sent_seconds + latency_seconds;
  }
  return copy.arrival_offset;
}

void PlacementGraph::SimulateTask(int task_index) {
  LayoutTask& task = layout_[task_index];
  const int layer_count = cost_model_->GetLayerCount();
  std::vector<double> input_seconds(layer_count);
  for (const int span_index : task_inputs_[task_index]) {
    Span& span = spans_[span_index];
    const int offset = SimulateCopy(
        span, static_cast<int>(FindCopy(span.copies, task.node_index) - span.copies.data()));
    for (int layer = 0; layer < layer_count; ++layer) {
      input_seconds[layer] = std::max(input_seconds[layer], arrival_seconds_[offset + layer]);
    }
  }

  const int output_offset = AllocateArrivals();
  const double seconds_per_operation = PredictSlowdown(static_cast<double>(layout_.size())) /
                                       nodes_[task.node_index].operations_per_second;
  const double node_operations = CountNodeOperations(task_index) / layer_count;
  double seconds = start_seconds_[task_index];
  for (int layer = 0; layer < layer_count; ++layer) {
    const LayerOperations operations = cost_model_->CountLayerOperations(task.extent, layer);
    seconds += operations.before_send * seconds_per_operation;
    arrival_seconds_[output_offset + layer] = seconds;
    seconds += operations.before_receive * seconds_per_operation;
    // In the last layer, only the generating task attends to its inputs.
    if (layer + 1 < layer_count || &task == &layout_.back()) {
      seconds = std::max(seconds, input_seconds[layer]);
    }
    seconds += (operations.after_receive + node_operations) * seconds_per_operation;
  }
  task.finish_seconds = seconds;
  for (Span& span : spans_) {
    if (span.producer_task == task_index) span.copies.front().arrival_offset = output_offset;
  }
}

}  // namespace seqsplit
