#include "engine/feed_forward.h"

#include <algorithm>
#include <atomic>
#include <functional>
#include <limits>
#include <numeric>
#include <vector>

#include "base/integer_math.h"
#include "kernels/row_operations.h"

namespace seqsplit {
namespace {

constexpr int kTaskRowCount = 16;

thread_local AlignedBuffer<float> gated_buffer;
thread_local AlignedBuffer<float> router_logit_buffer;
thread_local AlignedBuffer<float> grouped_row_buffer;
thread_local QuantizedActivations expert_activations;

MatrixView<float> ResetMatrix(AlignedBuffer<float>& buffer, int row_count, int column_count) {
  buffer.Reset(static_cast<size_t>(row_count) * column_count);
  return {buffer.data(), row_count, column_count};
}

template <typename Function>
void ApplyToRows(ThreadPool& pool, int row_count, const Function& function) {
  pool.ParallelFor(DivideRoundingUp(row_count, kTaskRowCount), [&](int task) {
    const int end = std::min(row_count, (task + 1) * kTaskRowCount);
    for (int row = task * kTaskRowCount; row < end; ++row) function(row);
  });
}

// `activations` holds the input, and is overwritten.
bool RunExpert(ThreadPool& pool, const FeedForwardWeights& expert,
               QuantizedActivations& activations, MatrixView<float> output,
               const LinearOptions& options) {
  const MatrixView<float> gated =
      ResetMatrix(gated_buffer, output.row_count, expert.up.shape.output_count);
  const bool is_intact = MultiplySwiGlu(pool, activations, expert.gate, expert.up, gated);
  activations.Quantize(pool, gated);
  return MultiplyLinear(pool, activations, expert.down, output, options) && is_intact;
}

// `size` is a multiple of 64.
void AddScaledRow(const float* __restrict source, float weight, int size,
                  float* __restrict destination) {
  // A constant trip count lets the compiler vectorize at -O2.
  for (int offset = 0; offset < size; offset += 64) {
    for (int index = 0; index < 64; ++index)
      destination[offset + index] += weight * source[offset + index];
  }
}

// The consecutive grouped rows of one expert.
struct ExpertGroup {
  int expert = 0;
  int first_row = 0;
  int row_count = 0;
};

// Each row of a batch has one grouped row for each of its experts.
struct Routing {
  std::vector<float> weights;     // [row][active_expert_count]
  std::vector<int> grouped_rows;  // [row][active_expert_count]
  std::vector<int> source_rows;   // [grouped row]
  std::vector<ExpertGroup>
      groups;  // Not empty, and the largest first, so that threads end together.
};

Routing RouteRows(ThreadPool& pool, MatrixView<float> logits, size_t active_count) {
  const size_t selection_count = logits.row_count * active_count;
  Routing routing{std::vector<float>(selection_count), std::vector<int>(selection_count),
                  std::vector<int>(selection_count), std::vector<ExpertGroup>(logits.column_count)};
  std::vector<int> experts(selection_count);
  ApplyToRows(pool, logits.row_count, [&](int row) {
    SelectExperts(logits.GetRow(row), std::span(experts).subspan(row * active_count, active_count),
                  std::span(routing.weights).subspan(row * active_count, active_count));
  });
  std::vector<int> row_counts(logits.column_count);
  for (const int expert : experts) ++row_counts[expert];
  for (int expert = 0, first_row = 0; expert < logits.column_count; ++expert) {
    routing.groups[expert] = {expert, first_row};
    first_row += row_counts[expert];
  }
  for (size_t selection = 0; selection < selection_count; ++selection) {
    ExpertGroup& group = routing.groups[experts[selection]];
    const int grouped_row = group.first_row + group.row_count++;
    routing.grouped_rows[selection] = grouped_row;
    routing.source_rows[grouped_row] = static_cast<int>(selection / active_count);
  }
  std::erase_if(routing.groups, [](const ExpertGroup& group) { return group.row_count == 0; });
  std::ranges::sort(routing.groups, std::greater(), &ExpertGroup::row_count);
  return routing;
}

}  // namespace

void SelectExperts(std::span<float> logits, std::span<int> experts, std::span<float> weights) {
  const float largest_logit = std::ranges::max(logits);
  for (size_t rank = 0; rank < experts.size(); ++rank) {
    const auto selected = std::ranges::max_element(logits);
    experts[rank] = static_cast<int>(selected - logits.begin());
    weights[rank] = *selected - largest_logit;
    *selected = -std::numeric_limits<float>::infinity();
  }
  ExponentiateRow(weights);
  const float sum = std::accumulate(weights.begin(), weights.end(), 0.0F);
  for (float& weight : weights) weight /= sum;
}

bool AddFeedForward(ThreadPool& pool, const Model& model, int layer, MatrixView<float> hidden,
                    QuantizedActivations& activations) {
  const LayerShape& shape = model.config.shape.GetLayer(layer);
  const LayerWeights& weights = model.weights.layers[layer];
  const QuantizeOptions norm = {weights.feed_forward_norm, model.config.norm_epsilon};
  const float multiplier = model.config.residual_multiplier;
  activations.Quantize(pool, hidden, norm);
  if (!shape.HasRouter()) {
    return RunExpert(pool, weights.experts.front(), activations, hidden,
                     {.multiplier = multiplier, .accumulate = true});
  }

  const MatrixView<float> logits =
      ResetMatrix(router_logit_buffer, hidden.row_count, shape.expert_count);
  std::atomic<bool> is_intact = MultiplyLinear(pool, activations, weights.router, logits);
  const int active_count = shape.active_expert_count;
  const Routing routing = RouteRows(pool, logits, active_count);

  const MatrixView<float> outputs =
      ResetMatrix(grouped_row_buffer, hidden.row_count * active_count, hidden.column_count);
  pool.ParallelFor(std::ssize(routing.groups), [&](int index) {
    const ExpertGroup& group = routing.groups[index];
    expert_activations.GatherRows(
        activations, std::span(routing.source_rows).subspan(group.first_row, group.row_count));
    if (!RunExpert(pool, weights.experts[group.expert], expert_activations,
                   outputs.SliceRows(group.first_row, group.row_count),
                   {.multiplier = multiplier})) {
      is_intact = false;
    }
  });
  ApplyToRows(pool, hidden.row_count, [&](int row) {
    for (int selection = row * active_count; selection < (row + 1) * active_count; ++selection) {
      AddScaledRow(outputs.GetRow(routing.grouped_rows[selection]).data(),
                   routing.weights[selection], hidden.column_count, hidden.GetRow(row).data());
    }
  });
  return is_intact;
}

}  // namespace seqsplit
