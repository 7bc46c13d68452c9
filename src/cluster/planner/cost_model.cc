#include "cluster/planner/cost_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/view.h"
#include "plan/chunk_layout.h"
#include "plan/token_ranges.h"

namespace seqsplit {
namespace {

// Costs in operations of a linear layer; see journal/cost-model.md.
constexpr double kAttentionProductWeight = 0.85;
constexpr double kSoftmaxOperationsPerScore = 150;
constexpr double kElementwiseOperationsPerValue = 140;
// Copying a value between a chunk and the cache, and the addition for one below cache precision.
constexpr double kCopyOperationsPerValue = 350;
constexpr double kQuantizationOperationsPerValue = 450;
// A layer's fixed costs, mostly reading its weights, equal the linear layers of this many tokens.
constexpr double kWeightReadTokenCount = 32;
// The same for the other experts, whose reads mostly overlap arithmetic; see
// journal/mixture-of-experts.md.
constexpr double kExpertReadTokenCount = 12;
// The share of its linear layers' time that a 7-bit row saves; see journal/seven-bit-products.md.
constexpr double kSevenBitSavedShare = 0.18;

// The scales, bias and checksum of a row of one head in the engine's cache; see KvBlockHeader.
constexpr double kCacheRowHeaderBytes = 24;
// An EncodedContext has an entry for each head and input block, and below cache precision a
// checksum and two magnitudes for each row.
constexpr double kIndexEntryBytes = 40;

double CountIndexBytesPerToken(const SequenceLayout& layout) {
  const int head_count = layout.GetShape().layer_count * layout.GetShape().kv_head_count;
  double byte_count = kIndexEntryBytes * head_count;
  for (int head_index = 0; head_index < head_count; ++head_index) {
    const BlockEncoding encoding =
        layout.SelectBlockEncoding(ContextKind::kSummary, head_index, layout.GetPrefixEnd());
    if (encoding.HasQuantizedRows())
      byte_count += sizeof(float) * (1.0 + 2 * encoding.GetRowCount());
  }
  return byte_count / kBlockTokenCount;
}

// Returns the share of kWeightReadTokenCount that applies to `node`. A weight takes two operations
// for each token, and is read at half of the bandwidth; see journal/short-prompt-predictions.md.
double ComputeWeightReadShare(const NodeView& node) {
  if (node.operations_per_second <= 0 || node.memory_bytes_per_second <= 0) return 1;
  return std::min(node.operations_per_second / node.memory_bytes_per_second / kWeightReadTokenCount,
                  1.0);
}

double CountProjectionWeights(const ModelShape& shape, int layer) {
  return static_cast<double>(shape.GetQkvSize(layer)) * shape.hidden_size;
}

// Returns the weights of the attention output, the router, `expert_count` routed experts, the
// shared expert and the per-layer input.
double CountWeightsAfterAttention(const ModelShape& shape, int layer, double expert_count) {
  const LayerShape& layer_shape = shape.GetLayer(layer);
  return (shape.GetQuerySize(layer) + (layer_shape.HasRouter() ? layer_shape.expert_count : 0) +
          3 * (expert_count * layer_shape.feed_forward_size + layer_shape.shared_expert_size +
               shape.per_layer_input_size)) *
         shape.hidden_size;
}

// Returns the weights that `row_count` rows read from `first_layer` on, with the output head.
double CountReadWeights(const ModelShape& shape, int first_layer, int row_count) {
  double weight_count = static_cast<double>(shape.vocabulary_size) * shape.hidden_size;
  for (int index = first_layer; index < shape.GetTotalLayerCount(); ++index) {
    const LayerShape& layer = shape.GetLayer(index);
    const double unused_share =
        std::pow(1 - 1.0 * layer.active_expert_count / layer.expert_count, row_count);
    weight_count +=
        CountProjectionWeights(shape, index) +
        CountWeightsAfterAttention(shape, index, (1 - unused_share) * layer.expert_count);
  }
  return weight_count;
}

}  // namespace

TaskExtent FindTaskExtent(const Plan& plan, TokenRange range) {
  return {range, plan.slices[FindSliceIndex(plan, range.begin)].begin,
          range.begin < plan.slices.back().begin};
}

CostModel::PositionCost& CostModel::PositionCost::operator+=(const PositionCost& other) {
  per_slice_position += other.per_slice_position;
  per_earlier_position += other.per_earlier_position;
  per_halo_position += other.per_halo_position;
  return *this;
}

CostModel::LayerProfile& CostModel::LayerProfile::operator+=(const LayerProfile& other) {
  attention_operations += other.attention_operations;
  window_operations_per_row += other.window_operations_per_row;
  copy_operations += other.copy_operations;
  cache_bytes += other.cache_bytes;
  quantization_operations += other.quantization_operations;
  projection_operations += other.projection_operations;
  feed_forward_operations += other.feed_forward_operations;
  expert_read_operations += other.expert_read_operations;
  for (size_t kind = 0; kind < bytes_per_token.size(); ++kind) {
    bytes_per_token[kind] += other.bytes_per_token[kind];
    prefix_extra_bytes[kind] += other.prefix_extra_bytes[kind];
  }
  return *this;
}

CostModel::SliceProfile::SliceProfile(const SequenceLayout& layout, ContextKind summary_kind)
    : summary_kind(summary_kind) {
  for (int layer = 0; layer < layout.GetShape().layer_count; ++layer) {
    total_without_last = total;
    total += layers.emplace_back(BuildLayerProfile(layout, summary_kind, layer));
  }
  // One layer with a window and one without bound what such a task holds.
  for (const bool has_window : {false, true}) {
    const auto layer = std::ranges::find(layers, has_window, [](const LayerProfile& profile) {
      return profile.window_operations_per_row > 0;
    });
    if (layer != layers.end()) transient_cache_bytes += layer->cache_bytes;
  }
}

CostModel::CostModel(const ModelShape& shape, const CompressionSettings& compression)
    : open_({shape, compression}, ContextKind::kSummary),
      closed_(compression.HasCoarseSummary()
                  ? SliceProfile({shape, compression}, ContextKind::kCoarseSummary)
                  : open_),
      prefix_token_count_(compression.prefix_token_count),
      halo_token_count_(compression.halo_token_count),
      allows_partial_blocks_(seqsplit::AllowsPartialBlocks(compression)),
      window_row_count_(CountWindowHaloTokens(shape) + kBlockTokenCount),
      logit_operations_(2 * kWeightReadTokenCount * CountReadWeights(shape, shape.layer_count, 1)),
      index_bytes_per_token_(CountIndexBytesPerToken({shape, compression})) {
  // Per-layer inputs need the embeddings beside the hidden states.
  const int state_size = (shape.per_layer_input_size > 0 ? 2 : 1) * shape.hidden_size;
  // An attention state has a code and a float for each query value, and four floats for each query.
  activation_bytes_per_token_ =
      sizeof(float) * (1.0 * state_size + shape.GetMaxQkvSize()) +
      shape.query_head_count * (shape.head_size + sizeof(float) * (shape.head_size + 4.0));
}

CostModel::CostModel(CostModel base, std::vector<TokenRange> seven_bit_ranges)
    : CostModel(std::move(base)) {
  seven_bit_ranges_ = std::move(seven_bit_ranges);
}

CostModel::LayerProfile CostModel::BuildLayerProfile(const SequenceLayout& layout,
                                                     ContextKind summary_kind, int layer) {
  const ModelShape& shape = layout.GetShape();
  const LayerShape& layer_shape = shape.GetLayer(layer);
  const double active_count = layer_shape.active_expert_count;
  const double active_weight_count = CountWeightsAfterAttention(shape, layer, active_count);
  LayerProfile profile;
  profile.projection_operations =
      2 * CountProjectionWeights(shape, layer) +
      kElementwiseOperationsPerValue * (shape.hidden_size + shape.GetQkvSize(layer));
  profile.feed_forward_operations =
      2 * active_weight_count +
      kElementwiseOperationsPerValue *
          (shape.hidden_size + layer_shape.shared_expert_size +
           active_count * (shape.hidden_size + layer_shape.feed_forward_size));
  profile.expert_read_operations =
      2 * kExpertReadTokenCount *
      (CountWeightsAfterAttention(shape, layer, layer_shape.expert_count) - active_weight_count);

  const int prefix_end = layout.GetPrefixEnd();
  const int kv_head_count = shape.GetKvHeadCount(layer);
  const int head_size = shape.GetHeadSize(layer);
  double attended_share = 0;
  for (int kv_head = 0; kv_head < kv_head_count; ++kv_head) {
    const BlockEncoding encoding =
        layout.SelectBlockEncoding(summary_kind, shape.GetHeadIndex(layer, kv_head), prefix_end);
    const double row_share = 1.0 * encoding.GetRowCount() / kBlockTokenCount;
    attended_share += row_share / kv_head_count;
    if (encoding.HasQuantizedRows()) {
      profile.quantization_operations +=
          row_share * kQuantizationOperationsPerValue * 2 * head_size;
    }
  }
  const auto distribute_row_cost = [&](double cost) {
    return PositionCost{cost, attended_share * cost, (1 - attended_share) * cost};
  };
  const double kv_value_count = 2.0 * shape.GetKvSize(layer);
  profile.copy_operations = distribute_row_cost(kCopyOperationsPerValue * kv_value_count);
  profile.cache_bytes = distribute_row_cost(kv_value_count + kCacheRowHeaderBytes * kv_head_count);
  const double operations_per_row =
      shape.query_head_count *
      (4 * kAttentionProductWeight * head_size + kSoftmaxOperationsPerScore);
  if (layer_shape.has_window) {
    profile.window_operations_per_row = operations_per_row;
  } else {
    profile.attention_operations = distribute_row_cost(operations_per_row);
  }

  const auto count_bytes = [&](ContextKind kind, TokenRange range) {
    return static_cast<double>(ComputeChunkSize(layout, {kind, range}, layer).GetTotalBytes());
  };
  for (int kind = 0; kind < kContextKindCount; ++kind) {
    profile.bytes_per_token[kind] =
        count_bytes(static_cast<ContextKind>(kind), {prefix_end, prefix_end + kBlockTokenCount}) /
        kBlockTokenCount;
  }
  const TokenRange prefix{0, prefix_end};
  for (const ContextKind kind : {ContextKind::kSummary, ContextKind::kCoarseSummary}) {
    profile.prefix_extra_bytes[std::to_underlying(kind)] =
        count_bytes(kind, prefix) - EstimateBytes(profile, {kind, prefix});
  }
  return profile;
}

double CostModel::SumInputCost(const TaskExtent& task, const PositionCost& cost) const {
  const int halo_position_count =
      std::min(prefix_token_count_ + halo_token_count_, task.slice_begin);
  return cost.per_earlier_position * task.slice_begin +
         cost.per_halo_position * halo_position_count +
         cost.per_slice_position * (task.range.begin - task.slice_begin);
}

LayerOperations CostModel::CountWholeLayers(const TaskExtent& task,
                                            const LayerProfile& profile) const {
  const double token_count = task.range.GetLength();
  const double linear_token_count =
      token_count + kWeightReadTokenCount -
      kSevenBitSavedShare * CountPositionsWithin(seven_bit_ranges_, task.range);
  // Causal attention computes the diagonal block whole.
  const double own_row_count = (token_count + kBlockTokenCount) / 2;
  const double window_row_count =
      std::min<double>(task.range.begin + own_row_count, window_row_count_);
  return {.before_send = linear_token_count * profile.projection_operations +
                         token_count * (profile.copy_operations.per_earlier_position +
                                        profile.quantization_operations),
          .before_receive =
              token_count * (own_row_count * profile.attention_operations.per_slice_position +
                             window_row_count * profile.window_operations_per_row),
          .after_receive = linear_token_count * profile.feed_forward_operations +
                           profile.expert_read_operations +
                           token_count * SumInputCost(task, profile.attention_operations) +
                           SumInputCost(task, profile.copy_operations) +
                           task.slice_begin * profile.quantization_operations};
}

LayerOperations CostModel::CountLayerOperations(const TaskExtent& task, int layer) const {
  const LayerOperations operations = CountWholeLayers(task, GetProfile(task).layers[layer]);
  // The last layer needs only keys and values.
  if (layer + 1 == GetLayerCount()) return {.before_send = operations.before_send};
  return operations;
}

double CostModel::CountOperations(const TaskExtent& task) const {
  return CountWholeLayers(task, GetProfile(task).total_without_last).GetTotal() +
         CountWholeLayers(task, GetProfile(task).layers.back()).before_send;
}

double CostModel::CountSavedOperations(const NodeView& node) const {
  return (1 - ComputeWeightReadShare(node)) * kWeightReadTokenCount *
         (open_.total.projection_operations + open_.total_without_last.feed_forward_operations);
}

double CostModel::CountLogitOperations(const NodeView& node) const {
  return ComputeWeightReadShare(node) * logit_operations_;
}

double CostModel::GetAttendedShare() const {
  const PositionCost& cost = open_.total.attention_operations;
  return cost.per_slice_position > 0 ? cost.per_earlier_position / cost.per_slice_position : 1;
}

double CostModel::EstimateBytes(const LayerProfile& profile, const ContextSpan& span) {
  const bool has_prefix = span.range.begin == 0 && span.range.end > 0;
  return profile.bytes_per_token[std::to_underlying(span.kind)] * span.range.GetLength() +
         (has_prefix ? profile.prefix_extra_bytes[std::to_underlying(span.kind)] : 0);
}

double CostModel::EstimateChunkBytes(const ContextSpan& span, int layer) const {
  return EstimateBytes(open_.layers[layer], span);
}

double CostModel::EstimateSpanBytes(const ContextSpan& span) const {
  return EstimateBytes(open_.total, span);
}

double CostModel::GetBytesPerToken(ContextKind kind) const {
  return open_.total.bytes_per_token[std::to_underlying(kind)];
}

double CostModel::EstimateSummaryBytes(TokenRange range, bool ends_slice) const {
  return EstimateSpanBytes({ContextKind::kSummary, range}) +
         EstimateSpanBytes({ContextKind::kCoarseSummary, range}) +
         (ends_slice ? GetBytesPerToken(ContextKind::kHalo) * halo_token_count_ : 0);
}

double CostModel::EstimateInputBytes(const TaskExtent& task) const {
  return EstimateSpanBytes({GetProfile(task).summary_kind, {0, task.slice_begin}}) +
         (task.slice_begin > 0 ? GetBytesPerToken(ContextKind::kHalo) * halo_token_count_ : 0) +
         GetRowBytesPerToken() * (task.range.begin - task.slice_begin);
}

double CostModel::EstimateCacheBytes(const TaskExtent& task, int answer_token_count) const {
  return EstimateInputBytes(task) + EstimateOwnCacheBytes(task, answer_token_count);
}

double CostModel::EstimateOwnCacheBytes(const TaskExtent& task, int answer_token_count) const {
  return index_bytes_per_token_ * task.range.begin +
         open_.total.cache_bytes.per_slice_position * (task.range.GetLength() + answer_token_count);
}

double CostModel::EstimateDecodedContextBytes(const TaskExtent& task) const {
  return SumInputCost(task, open_.total.cache_bytes);
}

double CostModel::EstimatePrefillBytes(const TaskExtent& task, bool generates) const {
  const double token_count = task.range.GetLength();
  const PositionCost& cache_bytes = GetProfile(task).transient_cache_bytes;
  // A generating task frees its activations and its one layer of decoded inputs before it encodes
  // its rows. Any other task keeps only the current layer of its own rows too.
  const double byte_count =
      token_count * activation_bytes_per_token_ + SumInputCost(task, cache_bytes);
  return generates ? std::max(byte_count - token_count * GetRowBytesPerToken(), 0.0)
                   : byte_count + token_count * cache_bytes.per_slice_position;
}

double CostModel::EstimateMemoryBytes(const TaskExtent& task, int answer_token_count,
                                      bool exports_rows) const {
  const double row_bytes = GetRowBytesPerToken() * task.range.GetLength();
  if (answer_token_count > 0) {
    return EstimateCacheBytes(task, std::min(answer_token_count, kReservedAnswerTokenCount)) +
           EstimatePrefillBytes(task, true) + row_bytes;
  }
  return EstimatePrefillBytes(task, false) + EstimateInputBytes(task) +
         (task.is_slice_closed ? EstimateSummaryBytes(task.range, true) : 0) +
         (exports_rows ? row_bytes : 0);
}

int CostModel::GetMinSliceTokenCount() const {
  return std::max({prefix_token_count_, halo_token_count_, kBlockTokenCount});
}

double CountDecodeWeightBytes(const ModelShape& shape, int session_count) {
  return CountReadWeights(shape, 0, session_count) * shape.weight_bit_count / 8;
}

}  // namespace seqsplit
