#include "engine/layer_operations.h"

#include <algorithm>
#include <vector>

#include "engine/feed_forward.h"
#include "kernels/checksum.h"
#include "kernels/linear.h"
#include "kernels/prefetch.h"
#include "kernels/row_operations.h"
#include "model/weight_checksums.h"

namespace seqsplit {
namespace {

constexpr int kPrefetchRowDistance = 4;

thread_local QuantizedActivations activations;

void NormalizeHeads(std::span<float> heads, std::span<const float> weights, float epsilon) {
  if (weights.empty()) return;
  for (size_t offset = 0; offset < heads.size(); offset += weights.size()) {
    NormalizeRms(heads.subspan(offset, weights.size()), weights, epsilon);
  }
}

void PrefetchLaterRow(MatrixView<const float> rows, int row) {
  if (row + kPrefetchRowDistance < rows.row_count) {
    PrefetchValues(rows.GetRow(row + kPrefetchRowDistance));
  }
}

void RotateQueries(const Runtime& runtime, int layer, int kv_head, const BatchRows& rows) {
  const ModelConfig& config = runtime.model.config;
  const int column_count = config.GetQuerySize() / config.shape.kv_head_count;
  const MatrixView<float> queries = rows.qkv.SliceColumns(kv_head * column_count, column_count);
  const bool has_rope = config.shape.GetLayer(layer).has_rope;
  for (int row = 0; row < rows.GetCount(); ++row) {
    PrefetchLaterRow(queries, row);
    const std::span<float> heads = queries.GetRow(row);
    NormalizeHeads(heads, runtime.model.weights.layers[layer].query_norm, config.norm_epsilon);
    if (has_rope) runtime.rope.RotateHeads(rows.origins[row].position, heads);
    RotateHadamard(heads);
  }
}

// `rows` belong to one block. Its rows share cache lines, so one thread writes all of them.
void RotateAndCacheRows(const Runtime& runtime, int layer, int kv_head, const BatchRows& rows) {
  const ModelConfig& config = runtime.model.config;
  const int head_size = config.shape.head_size;
  const int key_column = config.GetQuerySize() + kv_head * head_size;
  const MatrixView<float> keys = rows.qkv.SliceColumns(key_column, head_size);
  const MatrixView<float> values =
      rows.qkv.SliceColumns(key_column + config.GetKvSize(), head_size);
  const RowOrigin& origin = rows.origins.front();
  const bool has_rope = config.shape.GetLayer(layer).has_rope;
  QuantizedKvRows quantized;
  for (int row = 0; row < rows.GetCount(); ++row) {
    PrefetchLaterRow(keys, row);
    PrefetchLaterRow(values, row);
    const std::span<float> key = keys.GetRow(row);
    NormalizeHeads(key, runtime.model.weights.layers[layer].key_norm, config.norm_epsilon);
    if (has_rope) runtime.rope.RotateHeads(origin.position + row, key);
    if (const std::vector<float>& offset = runtime.key_offsets[layer]; !offset.empty()) {
      for (int index = 0; index < head_size; ++index) {
        key[index] -= offset[kv_head * head_size + index];
      }
    }
    RotateHadamard(key);
    RotateHadamard(values.GetRow(row));
    quantized[row].key_scale = QuantizeRow(key, quantized[row].key_codes);
    quantized[row].value_scale = QuantizeRow(values.GetRow(row), quantized[row].value_codes);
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

void EmbedToken(Runtime& runtime, TokenId token_id, std::span<float> hidden) {
  const Model& model = runtime.model;
  model.weights.ReadEmbedding(token_id, hidden);
  runtime.integrity.RecordCheck(IsEmbeddingIntact(model.weights, token_id, hidden), "an embedding");
  const float multiplier = model.config.embedding_multiplier;
  for (float& value : hidden) value *= multiplier;
}

void ProjectQkv(Runtime& runtime, int layer, const BatchRows& rows, Projection projection) {
  const ModelConfig& config = runtime.model.config;
  const LayerWeights& weights = runtime.model.weights.layers[layer];
  ThreadPool& pool = runtime.pool;
  const bool has_queries = projection != Projection::kKeysAndValues;
  const bool has_keys = projection != Projection::kQueries;
  const int first_column = has_queries ? 0 : config.GetQuerySize();
  const int column_count = (has_keys ? config.GetQkvSize() : config.GetQuerySize()) - first_column;

  activations.Quantize(pool, rows.hidden, {weights.attention_norm, config.norm_epsilon});
  LinearOptions options;
  if (!weights.qkv_bias.empty())
    options.bias = weights.qkv_bias.subspan(first_column, column_count);
  bool is_intact =
      MultiplyLinear(pool, activations, weights.qkv.SliceOutputs(first_column, column_count),
                     rows.qkv.SliceColumns(first_column, column_count), options);

  const std::vector<BatchRows> parts = SplitAtBlocks(rows);
  const int head_count = config.shape.kv_head_count;
  pool.ParallelFor(static_cast<int>(parts.size()) * head_count, [&](int task) {
    if (has_queries) RotateQueries(runtime, layer, task % head_count, parts[task / head_count]);
    if (has_keys) RotateAndCacheRows(runtime, layer, task % head_count, parts[task / head_count]);
  });
  is_intact &= AreLayerVectorsIntact(runtime.model.weights, layer) &&
               SumWords(runtime.key_offsets[layer]) == runtime.key_offset_checksums[layer];
  for (const RowOrigin& origin : rows.origins) is_intact &= runtime.rope.IsIntact(origin.position);
  runtime.integrity.RecordCheck(is_intact, "a layer's weights");
}

void ApplyOutputAndFeedForward(Runtime& runtime, int layer, const BatchRows& rows) {
  const ModelConfig& config = runtime.model.config;
  const LayerWeights& weights = runtime.model.weights.layers[layer];
  ThreadPool& pool = runtime.pool;

  activations.Quantize(pool, rows.qkv.SliceColumns(0, config.GetQuerySize()), {.is_rotated = true});
  bool is_intact = MultiplyLinear(pool, activations, weights.attention_output, rows.hidden,
                                  {.bias = weights.attention_output_bias,
                                   .multiplier = config.residual_multiplier,
                                   .accumulate = true});
  is_intact &= AddFeedForward(pool, runtime.model, layer, rows.hidden, activations);
  is_intact &= AreLayerVectorsIntact(runtime.model.weights, layer);
  runtime.integrity.RecordCheck(is_intact, "a layer's weights");
}

void ProjectLogits(Runtime& runtime, MatrixView<const float> hidden, MatrixView<float> logits) {
  const Model& model = runtime.model;
  activations.Quantize(runtime.pool, hidden,
                       {model.weights.output_norm, model.config.norm_epsilon});
  const bool is_intact = MultiplyLinear(runtime.pool, activations, model.weights.output_head,
                                        logits, {.multiplier = model.config.logit_multiplier});
  runtime.integrity.RecordCheck(is_intact && IsOutputNormIntact(model.weights),
                                "the output weights");
}

}  // namespace seqsplit
