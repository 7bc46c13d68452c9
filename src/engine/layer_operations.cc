#include "engine/layer_operations.h"

#include <algorithm>
#include <vector>

#include "kernels/linear.h"
#include "kernels/prefetch.h"
#include "kernels/row_operations.h"

namespace seqsplit {
namespace {

// Fewer rows than this are rotated and cached by one thread.
constexpr int kMinParallelRowCount = 8;
constexpr int kPrefetchRowDistance = 4;

thread_local QuantizedActivations activations;
thread_local AlignedBuffer<float> feed_forward_buffer;

void NormalizeHeads(std::span<float> heads, std::span<const float> weights, float epsilon) {
  if (weights.empty()) return;
  for (size_t offset = 0; offset < heads.size(); offset += weights.size()) {
    NormalizeRms(heads.subspan(offset, weights.size()), weights, epsilon);
  }
}

// The columns of one KV head in a row of BatchRows::qkv.
struct HeadColumns {
  HeadColumns(const ModelConfig& config, int kv_head, std::span<float> qkv) {
    const int head_size = config.shape.head_size;
    const int group_column_count = config.GetQuerySize() / config.shape.kv_head_count;
    queries = qkv.subspan(kv_head * group_column_count, group_column_count);
    key = qkv.subspan(config.GetQuerySize() + kv_head * head_size, head_size);
    value = qkv.last(config.GetKvSize()).subspan(kv_head * head_size, head_size);
  }

  std::span<float> queries;
  std::span<float> key;
  std::span<float> value;
};

void RotateHead(const Runtime& runtime, int layer, int kv_head, int position,
                const HeadColumns& head) {
  const LayerWeights& weights = runtime.model.weights.layers[layer];
  NormalizeHeads(head.queries, weights.query_norm, runtime.model.config.norm_epsilon);
  NormalizeHeads(head.key, weights.key_norm, runtime.model.config.norm_epsilon);
  runtime.rope.RotateHeads(position, head.queries);
  runtime.rope.RotateHeads(position, head.key);
  if (const std::vector<float>& offset = runtime.key_offsets[layer]; !offset.empty()) {
    for (size_t index = 0; index < head.key.size(); ++index) {
      head.key[index] -= offset[kv_head * head.key.size() + index];
    }
  }
  for (const auto columns : {head.queries, head.key, head.value}) RotateHadamard(columns);
}

// `rows` belong to one block. Its rows share cache lines, so one thread writes all of them.
void RotateAndCacheRows(const Runtime& runtime, int layer, int kv_head, const BatchRows& rows) {
  const ModelConfig& config = runtime.model.config;
  const RowOrigin& origin = rows.origins.front();
  QuantizedKvRows quantized;
  for (int row = 0; row < rows.GetCount(); ++row) {
    if (row + kPrefetchRowDistance < rows.GetCount()) {
      const HeadColumns later(config, kv_head, rows.qkv.GetRow(row + kPrefetchRowDistance));
      for (const auto columns : {later.queries, later.key, later.value}) PrefetchValues(columns);
    }
    const HeadColumns head(config, kv_head, rows.qkv.GetRow(row));
    RotateHead(runtime, layer, kv_head, origin.position + row, head);
    quantized[row].key_scale = QuantizeRow(head.key, quantized[row].key_codes);
    quantized[row].value_scale = QuantizeRow(head.value, quantized[row].value_codes);
  }
  const KvBlock& block = origin.cache->GetBlocks(layer, kv_head, origin.position).front();
  if (rows.GetCount() == kBlockTokenCount) return block.WriteQuantizedRows(quantized);
  for (int row = 0; row < rows.GetCount(); ++row) {
    block.WriteQuantizedRow(origin.position % kBlockTokenCount + row, quantized[row]);
  }
}

std::vector<BatchRows> SplitAtBlocks(const BatchRows& rows) {
  std::vector<BatchRows> parts;
  for (int begin = 0, end = 1; end <= rows.GetCount(); ++end) {
    if (end == rows.GetCount() || rows.origins[end].position % kBlockTokenCount == 0 ||
        rows.origins[end].cache != rows.origins[begin].cache) {
      parts.push_back(rows.Slice(begin, end - begin));
      begin = end;
    }
  }
  return parts;
}

}  // namespace

void EmbedToken(const Model& model, TokenId token_id, std::span<float> hidden) {
  model.weights.ReadEmbedding(token_id, hidden);
  const float multiplier = model.config.embedding_multiplier;
  for (float& value : hidden) value *= multiplier;
}

void ProjectQkv(Runtime& runtime, int layer, const BatchRows& rows) {
  const LayerWeights& weights = runtime.model.weights.layers[layer];
  ThreadPool& pool = runtime.pool;

  activations.Quantize(pool, rows.hidden,
                       {weights.attention_norm, runtime.model.config.norm_epsilon});
  MultiplyLinear(pool, activations, weights.qkv, rows.qkv, {.bias = weights.qkv_bias});
  const std::vector<BatchRows> parts = SplitAtBlocks(rows);
  const int head_count = runtime.shape.kv_head_count;
  const int task_count = static_cast<int>(parts.size()) * head_count;
  const auto run_task = [&](int task) {
    RotateAndCacheRows(runtime, layer, task % head_count, parts[task / head_count]);
  };
  if (rows.GetCount() >= kMinParallelRowCount) return pool.ParallelFor(task_count, run_task);
  for (int task = 0; task < task_count; ++task) run_task(task);
}

void ApplyOutputAndFeedForward(Runtime& runtime, int layer, const BatchRows& rows) {
  const ModelConfig& config = runtime.model.config;
  const LayerWeights& weights = runtime.model.weights.layers[layer];
  ThreadPool& pool = runtime.pool;

  activations.Quantize(pool, rows.qkv.SliceColumns(0, config.GetQuerySize()), {.is_rotated = true});
  MultiplyLinear(pool, activations, weights.attention_output, rows.hidden,
                 {.bias = weights.attention_output_bias,
                  .multiplier = config.residual_multiplier,
                  .accumulate = true});

  feed_forward_buffer.Reset(static_cast<size_t>(rows.GetCount()) * config.shape.feed_forward_size);
  const MatrixView<float> gated = {feed_forward_buffer.data(), rows.GetCount(),
                                   config.shape.feed_forward_size};
  activations.Quantize(pool, rows.hidden, {weights.feed_forward_norm, config.norm_epsilon});
  MultiplySwiGlu(pool, activations, weights.gate, weights.up, gated);
  activations.Quantize(pool, gated);
  MultiplyLinear(pool, activations, weights.down, rows.hidden,
                 {.multiplier = config.residual_multiplier, .accumulate = true});
}

void ProjectLogits(Runtime& runtime, MatrixView<const float> hidden, MatrixView<float> logits) {
  const Model& model = runtime.model;
  activations.Quantize(runtime.pool, hidden,
                       {model.weights.output_norm, model.config.norm_epsilon});
  MultiplyLinear(runtime.pool, activations, model.weights.output_head, logits,
                 {.multiplier = model.config.logit_multiplier});
}

}  // namespace seqsplit
