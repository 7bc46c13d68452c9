#include "cluster/planner/cost_model.h"

#include <algorithm>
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

double CountLayerWeights(const ModelShape& shape) {
  const double attention_width =
      2.0 * (shape.query_head_count + shape.kv_head_count) * shape.head_size;
  return (attention_width + 3.0 * shape.feed_forward_size) * shape.hidden_size;
}

double SumOperations(const LayerOperations& operations) {
  return operations.before_send + operations.before_receive + operations.after_receive;
}

}  // namespace

CostModel::LayerProfile& CostModel::LayerProfile::operator+=(const LayerProfile& other) {
  attended_share += other.attended_share;
  window_share += other.window_share;
  quantized_share += other.quantized_share;
  prefix_extra_bytes += other.prefix_extra_bytes;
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
    total_ += layers_.emplace_back(BuildLayerProfile(shape, compression, layer));
  }
  const double kv_value_count = 2.0 * shape.kv_head_count * shape.head_size;
  const double projected_value_count = kv_value_count + shape.query_head_count * shape.head_size;
  const double projection_weight_count = projected_value_count * shape.hidden_size;
  projection_operations_ =
      2 * projection_weight_count +
      kElementwiseOperationsPerValue * (shape.hidden_size + projected_value_count);
  feed_forward_operations_ =
      2 * (CountLayerWeights(shape) - projection_weight_count) +
      kElementwiseOperationsPerValue * (2.0 * shape.hidden_size + shape.feed_forward_size);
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

CostModel::LayerProfile CostModel::BuildLayerProfile(const ModelShape& shape,
                                                     const CompressionSettings& compression,
                                                     int layer) {
  LayerProfile profile;
  for (int head = 0; head < shape.kv_head_count; ++head) {
    const HeadCompression settings = compression.heads.empty()
                                         ? HeadCompression{}
                                         : compression.heads[layer * shape.kv_head_count + head];
    const double share = settings.row_bit_count == 0 ? 1.0 / settings.segment_token_count : 1.0;
    profile.attended_share += share / shape.kv_head_count;
    profile.window_share += (1 - share) / shape.kv_head_count;
    if (settings.row_bit_count != 0 && settings.row_bit_count != kCacheBitCount) {
      profile.quantized_share += 1.0 / shape.kv_head_count;
    }
  }
  const auto count_bytes = [&](ContextKind kind, TokenRange range) {
    return static_cast<double>(
        ComputeChunkSize(shape, compression, {kind, range}, layer).GetTotalBytes());
  };
  const int prefix_end = std::max(compression.prefix_token_count, kBlockTokenCount);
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
          .after_receive = linear_token_count * feed_forward_operations_ +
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
  return SumOperations(CountWholeLayers(task, total_without_last_, GetLayerCount() - 1)) +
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

double CountDecodeWeightBytes(const ModelShape& shape) {
  return (shape.layer_count * CountLayerWeights(shape) +
          static_cast<double>(shape.vocabulary_size) * shape.hidden_size) *
         shape.weight_bit_count / 8;
}

}  // namespace seqsplit
