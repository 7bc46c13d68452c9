#include "engine/layer_operations.h"

#include <algorithm>

#include "base/integer_math.h"
#include "kernels/linear.h"
#include "kernels/row_operations.h"

namespace seqsplit {
namespace {

constexpr int kRowsPerTask = 8;

thread_local QuantizedActivations activations;
thread_local AlignedBuffer<float> feed_forward_buffer;

void NormalizeHeads(std::span<float> heads, std::span<const float> weights, float epsilon) {
  if (weights.empty()) return;
  for (size_t offset = 0; offset < heads.size(); offset += weights.size()) {
    NormalizeRms(heads.subspan(offset, weights.size()), weights, epsilon);
  }
}

void RotateAndCacheRow(const Runtime& runtime, int layer, const RowOrigin& origin,
                       std::span<float> qkv) {
  const ModelConfig& config = runtime.model.config;
  const LayerWeights& weights = runtime.model.weights.layers[layer];
  const auto queries = qkv.first(config.GetQuerySize());
  const auto keys = qkv.subspan(queries.size(), config.GetKvSize());
  const auto values = qkv.last(keys.size());

  NormalizeHeads(queries, weights.query_norm, config.norm_epsilon);
  NormalizeHeads(keys, weights.key_norm, config.norm_epsilon);
  runtime.rope.RotateHeads(origin.position, qkv.first(queries.size() + keys.size()));
  const std::vector<float>& key_offset = runtime.key_offsets[layer];
  for (size_t index = 0; index < key_offset.size(); ++index) keys[index] -= key_offset[index];
  RotateHadamard(qkv);

  const int head_size = config.shape.head_size;
  for (int kv_head = 0; kv_head < config.shape.kv_head_count; ++kv_head) {
    const KvBlock& block = origin.cache->GetBlocks(layer, kv_head, origin.position).front();
    block.WriteRow(origin.position % kBlockTokenCount, keys.subspan(kv_head * head_size, head_size),
                   values.subspan(kv_head * head_size, head_size));
  }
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
  pool.ParallelFor(DivideRoundingUp(rows.GetCount(), kRowsPerTask), [&](int task) {
    const int end = std::min(rows.GetCount(), (task + 1) * kRowsPerTask);
    for (int row = task * kRowsPerTask; row < end; ++row) {
      RotateAndCacheRow(runtime, layer, rows.origins[row], rows.qkv.GetRow(row));
    }
  });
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
