#include "cluster/planner/cost_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "plan/chunk_layout.h"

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

// The scales, bias and checksum of a row of one head in the engine's cache; see KvBlockHeader.
constexpr double kCacheRowHeaderBytes = 24;

double CountProjectionWeights(const ModelShape& shape) {
  return (shape.query_head_count + 2.0 * shape.kv_head_count) * shape.head_size * shape.hidden_size;
}

// Returns the weights of the attention output, the router and `expert_count` experts.
double CountWeightsAfterAttention(const ModelShape& shape, const LayerShape& layer,
                                  double expert_count) {
  return (shape.query_head_count * shape.head_size + (layer.HasRouter() ? layer.expert_count : 0) +
          3 * expert_count * layer.feed_forward_size) *
         shape.hidden_size;
}

}  // namespace

CostModel::LayerProfile& CostModel::LayerProfile::operator+=(const LayerProfile& other) {
  attended_share += other.attended_share;
  window_share += other.window_share;
  quantized_share += other.quantized_share;
  prefix_extra_bytes += other.prefix_extra_bytes;
  feed_forward_operations += other.feed_forward_operations;
  expert_read_operations += other.expert_read_operations;
  for (size_t kind = 0; kind < bytes_per_token.size(); ++kind) {
    bytes_per_token[kind] += other.bytes_per_token[kind];
  }
  return *this;
}

CostModel::CostModel(const ModelShape& shape, const CompressionSettings& compression)
    : prefix_token_count_(compression.prefix_token_count),
      halo_token_count_(compression.halo_token_count) {
  for (int layer = 0; layer < shape.layer_count; ++layer) {
    total_without_last_ = total_;
    total_ += layers_.emplace_back(BuildLayerProfile({shape, compression}, layer));
  }
  const double kv_value_count = 2.0 * shape.kv_head_count * shape.head_size;
  const double projected_value_count = kv_value_count + shape.query_head_count * shape.head_size;
  projection_operations_ =
      2 * CountProjectionWeights(shape) +
      kElementwiseOperationsPerValue * (shape.hidden_size + projected_value_count);
  attention_operations_per_row_ =
      shape.query_head_count *
      (4 * kAttentionProductWeight * shape.head_size + kSoftmaxOperationsPerScore);
  copy_operations_per_row_ = kCopyOperationsPerValue * kv_value_count;
  quantization_operations_per_row_ = kQuantizationOperationsPerValue * kv_value_count;
  logit_operations_ = 2 * kWeightReadTokenCount * shape.vocabulary_size * shape.hidden_size;
  // An attention state has a code and a float for each query value, and four floats for each query.
  activation_bytes_per_token_ =
      sizeof(float) * (shape.hidden_size + projected_value_count) +
      shape.query_head_count * (shape.head_size + sizeof(float) * (shape.head_size + 4.0));
  cache_bytes_per_token_ =
      shape.layer_count * (kv_value_count + kCacheRowHeaderBytes * shape.kv_head_count);
}

CostModel::LayerProfile CostModel::BuildLayerProfile(const SequenceLayout& layout, int layer) {
  const ModelShape& shape = layout.GetShape();
  const LayerShape& layer_shape = shape.GetLayer(layer);
  const double active_count = layer_shape.active_expert_count;
  const double active_weight_count = CountWeightsAfterAttention(shape, layer_shape, active_count);
  LayerProfile profile;
  profile.feed_forward_operations =
      2 * active_weight_count +
      kElementwiseOperationsPerValue *
          (shape.hidden_size + active_count * (shape.hidden_size + layer_shape.feed_forward_size));
  profile.expert_read_operations =
      2 * kWeightReadTokenCount *
      (CountWeightsAfterAttention(shape, layer_shape, layer_shape.expert_count) -
       active_weight_count);

  const int prefix_end = layout.GetPrefixEnd();
  for (int kv_head = 0; kv_head < shape.kv_head_count; ++kv_head) {
    const BlockEncoding encoding = layout.SelectBlockEncoding(
        ContextKind::kSummary, shape.GetHeadIndex(layer, kv_head), prefix_end);
    const double share = 1.0 * encoding.GetRowCount() / kBlockTokenCount;
    profile.attended_share += share / shape.kv_head_count;
    profile.window_share += (1 - share) / shape.kv_head_count;
    if (encoding.HasQuantizedRows()) profile.quantized_share += 1.0 / shape.kv_head_count;
  }
  const auto count_bytes = [&](ContextKind kind, TokenRange range) {
    return static_cast<double>(ComputeChunkSize(layout, {kind, range}, layer).GetTotalBytes());
  };
  for (const ContextKind kind : {ContextKind::kSummary, ContextKind::kHalo, ContextKind::kRows}) {
    profile.bytes_per_token[std::to_underlying(kind)] =
        count_bytes(kind, {prefix_end, prefix_end + kBlockTokenCount}) / kBlockTokenCount;
  }
  const TokenRange prefix{0, prefix_end};
  profile.prefix_extra_bytes = count_bytes(ContextKind::kSummary, prefix) -
                               EstimateBytes(profile, {ContextKind::kSummary, prefix});
  return profile;
}

double CostModel::CountInputRows(const TaskExtent& task, const LayerProfile& profile,
                                 int layer_count) const {
  const int window_row_count = std::min(prefix_token_count_ + halo_token_count_, task.slice_begin);
  return profile.attended_share * task.slice_begin + profile.window_share * window_row_count +
         static_cast<double>(layer_count) * (task.range.begin - task.slice_begin);
}

LayerOperations CostModel::CountWholeLayers(const TaskExtent& task, const LayerProfile& profile,
                                            int layer_count) const {
  const double token_count = task.range.GetLength();
  const double linear_token_count = layer_count * (token_count + kWeightReadTokenCount);
  const double input_row_count = CountInputRows(task, profile, layer_count);
  // Causal attention computes the diagonal block whole.
  const double own_row_count = layer_count * (token_count + kBlockTokenCount) / 2;
  const double quantization_operations = profile.quantized_share * quantization_operations_per_row_;
  return {.before_send = linear_token_count * projection_operations_ +
                         token_count * (profile.attended_share * copy_operations_per_row_ +
                                        quantization_operations),
          .before_receive = token_count * own_row_count * attention_operations_per_row_,
          .after_receive = (token_count + kWeightReadTokenCount) * profile.feed_forward_operations +
                           profile.expert_read_operations +
                           input_row_count * (token_count * attention_operations_per_row_ +
                                              copy_operations_per_row_) +
                           task.slice_begin * quantization_operations};
}

LayerOperations CostModel::CountLayerOperations(const TaskExtent& task, int layer) const {
  const LayerOperations operations = CountWholeLayers(task, layers_[layer], 1);
  // The last layer needs only keys and values.
  if (layer + 1 == GetLayerCount()) return {.before_send = operations.before_send};
  return operations;
}

double CostModel::CountOperations(const TaskExtent& task) const {
  return CountWholeLayers(task, total_without_last_, GetLayerCount() - 1).GetTotal() +
         CountWholeLayers(task, layers_.back(), 1).before_send;
}

double CostModel::EstimateBytes(const LayerProfile& profile, const ContextSpan& span) {
  const bool has_prefix = span.kind == ContextKind::kSummary && span.range.begin == 0;
  return profile.bytes_per_token[std::to_underlying(span.kind)] * span.range.GetLength() +
         (has_prefix && span.range.end > 0 ? profile.prefix_extra_bytes : 0);
}

double CostModel::EstimateChunkBytes(const ContextSpan& span, int layer) const {
  return EstimateBytes(layers_[layer], span);
}

double CostModel::EstimateSpanBytes(const ContextSpan& span) const {
  return EstimateBytes(total_, span);
}

double CostModel::GetBytesPerToken(ContextKind kind) const {
  return total_.bytes_per_token[std::to_underlying(kind)];
}

double CostModel::EstimateSummaryBytes(TokenRange range, bool ends_slice) const {
  return EstimateSpanBytes({ContextKind::kSummary, range}) +
         (ends_slice ? GetBytesPerToken(ContextKind::kHalo) * halo_token_count_ : 0);
}

double CostModel::EstimateInputBytes(const TaskExtent& task) const {
  return EstimateSummaryBytes({0, task.slice_begin}, task.slice_begin > 0) +
         GetRowBytesPerToken() * (task.range.begin - task.slice_begin);
}

double CostModel::EstimateCacheBytes(const TaskExtent& task, int answer_token_count) const {
  return cache_bytes_per_token_ * (CountInputRows(task, total_, GetLayerCount()) / GetLayerCount() +
                                   task.range.GetLength() + answer_token_count);
}

double CostModel::EstimatePrefillBytes(const TaskExtent& task, bool generates) const {
  const double token_count = task.range.GetLength();
  // A generating task frees its activations before it encodes its rows.
  if (generates)
    return token_count * std::max(activation_bytes_per_token_ - GetRowBytesPerToken(), 0.0);
  // Any other task keeps only its current layer in the cache.
  return token_count * activation_bytes_per_token_ + EstimateCacheBytes(task, 0) / GetLayerCount();
}

double CostModel::EstimateMemoryBytes(const TaskExtent& task, int answer_token_count,
                                      bool exports_rows) const {
  const double row_bytes = GetRowBytesPerToken() * task.range.GetLength();
  if (answer_token_count > 0) {
    return EstimateCacheBytes(task, std::min(answer_token_count, kReservedAnswerTokenCount)) +
           EstimatePrefillBytes(task, true) + row_bytes;
  }
  return EstimatePrefillBytes(task, false) + EstimateInputBytes(task) +
         EstimateSummaryBytes(task.range, true) + (exports_rows ? row_bytes : 0);
}

int CostModel::GetMinSliceTokenCount() const {
  return std::max({prefix_token_count_, halo_token_count_, kBlockTokenCount});
}

double CountDecodeWeightBytes(const ModelShape& shape, int session_count) {
  double weight_count = static_cast<double>(shape.vocabulary_size) * shape.hidden_size;
  for (int index = 0; index < shape.layer_count; ++index) {
    const LayerShape& layer = shape.GetLayer(index);
    const double unused_share =
        std::pow(1 - 1.0 * layer.active_expert_count / layer.expert_count, session_count);
    weight_count +=
        CountProjectionWeights(shape) +
        CountWeightsAfterAttention(shape, layer, (1 - unused_share) * layer.expert_count);
  }
  return weight_count * shape.weight_bit_count / 8;
}

}  // namespace seqsplit
