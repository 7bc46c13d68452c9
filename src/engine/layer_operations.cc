#include "engine/layer_operations.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "engine/block_codec.h"
#include "engine/feed_forward.h"
#include "engine/kv_cache.h"
#include "engine/per_layer_input.h"
#include "kernels/checksum.h"
#include "kernels/linear.h"
#include "kernels/prefetch.h"
#include "kernels/row_operations.h"
#include "model/weight_checksums.h"

namespace seqsplit {
namespace {

constexpr int kPrefetchRowDistance = 4;

thread_local QuantizedActivations activations;
thread_local AlignedBuffer<float> branch_buffer;

void NormalizeHeads(std::span<float> heads, std::span<const float> weights, float epsilon) {
  if (weights.empty()) return;
  for (size_t offset = 0; offset < heads.size(); offset += weights.size()) {
    NormalizeRms(heads.subspan(offset, weights.size()), weights, epsilon);
  }
}

void ScaleRow(std::span<float> values, float multiplier) {
  for (float& value : values) value *= multiplier;
}

void PrefetchLaterRow(MatrixView<const float> rows, int row) {
  if (row + kPrefetchRowDistance < rows.row_count) {
    PrefetchValues(rows.GetRow(row + kPrefetchRowDistance));
  }
}

void RotateQueries(const Runtime& runtime, int layer, int kv_head, const BatchRows& rows) {
  const ModelConfig& config = runtime.model.config;
  const int column_count = config.shape.GetQuerySize(layer) / config.shape.GetKvHeadCount(layer);
  const MatrixView<float> queries = rows.qkv.SliceColumns(kv_head * column_count, column_count);
  const bool has_rope = config.shape.GetLayer(layer).has_rope;
  for (int row = 0; row < rows.GetCount(); ++row) {
    PrefetchLaterRow(queries, row);
    const std::span<float> heads = queries.GetRow(row);
    NormalizeHeads(heads, runtime.model.weights.layers[layer].query_norm, config.norm_epsilon);
    if (has_rope) runtime.GetRope(layer).RotateHeads(rows.origins[row].rope_position, heads);
    RotateHadamard(heads);
  }
}

// `rows` belong to one block. Its rows share cache lines, so one thread writes all of them.
void RotateAndCacheRows(const Runtime& runtime, int layer, int kv_head, const BatchRows& rows) {
  const ModelConfig& config = runtime.model.config;
  const int head_size = config.shape.GetHeadSize(layer);
  const int key_column = config.shape.GetQuerySize(layer) + kv_head * head_size;
  const MatrixView<float> keys = rows.qkv.SliceColumns(key_column, head_size);
  const MatrixView<float> values =
      rows.qkv.SliceColumns(key_column + config.shape.GetKvSize(layer), head_size);
  const RowOrigin& origin = rows.origins.front();
  const bool has_rope = config.shape.GetLayer(layer).has_rope;
  const LayerWeights& weights = runtime.model.weights.layers[layer];
  QuantizedKvRows quantized;
  for (int row = 0; row < rows.GetCount(); ++row) {
    PrefetchLaterRow(keys, row);
    PrefetchLaterRow(values, row);
    const std::span<float> key = keys.GetRow(row);
    NormalizeHeads(key, weights.key_norm, config.norm_epsilon);
    NormalizeHeads(values.GetRow(row), weights.value_norm, config.norm_epsilon);
    if (has_rope) runtime.GetRope(layer).RotateHeads(rows.origins[row].rope_position, key);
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
  WriteConsecutiveRows(block, origin.position % kBlockTokenCount, quantized, rows.GetCount());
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

std::vector<RowPrecision> ListPrecisions(const BatchRows& rows) {
  std::vector<RowPrecision> precisions(rows.origins.size());
  std::ranges::transform(rows.origins, precisions.begin(), &RowOrigin::precision);
  return precisions;
}

}  // namespace

BatchRows ViewPassBuffers(const ModelShape& shape, std::span<const RowOrigin> origins,
                          PassBuffers& buffers) {
  const int row_count = std::ssize(origins);
  return {origins,
          {buffers.hidden.data(), row_count, shape.hidden_size},
          {buffers.qkv.data(), row_count, shape.GetMaxQkvSize()},
          {buffers.hidden.data() + ptrdiff_t{row_count} * shape.hidden_size, row_count,
           GetKeptEmbeddingSize(shape)}};
}

void EmbedTokens(Runtime& runtime, const BatchRows& rows) {
  const Model& model = runtime.model;
  ApplyToRows(runtime.pool, rows.GetCount(), [&](int row) {
    const TokenId token_id = rows.origins[row].token_id;
    const std::span<float> hidden = rows.hidden.GetRow(row);
    model.weights.ReadEmbedding(token_id, hidden);
    runtime.integrity.RecordCheck(IsEmbeddingIntact(model.weights, token_id, hidden),
                                  "an embedding");
    ScaleRow(hidden, model.config.embedding_multiplier);
    std::copy_n(hidden.begin(), rows.embeddings.column_count, rows.embeddings.GetRow(row).begin());
  });
}

void ProjectQkv(Runtime& runtime, int layer, const BatchRows& rows, Projection projection) {
  const ModelConfig& config = runtime.model.config;
  const LayerWeights& weights = runtime.model.weights.layers[layer];
  ThreadPool& pool = runtime.pool;
  const bool has_queries = projection != Projection::kKeysAndValues;
  const bool has_keys = projection != Projection::kQueries;
  const int first_column = has_queries ? 0 : config.shape.GetQuerySize(layer);
  const int column_count =
      (has_keys ? config.shape.GetQkvSize(layer) : config.shape.GetQuerySize(layer)) - first_column;

  activations.SetPrecisions(ListPrecisions(rows));
  activations.Quantize(pool, rows.hidden, {weights.attention_norm, config.norm_epsilon});
  LinearOptions options;
  if (!weights.qkv_bias.empty())
    options.bias = weights.qkv_bias.subspan(first_column, column_count);
  bool is_intact =
      MultiplyLinear(pool, activations, weights.qkv.SliceOutputs(first_column, column_count),
                     rows.qkv.SliceColumns(first_column, column_count), options);

  const std::vector<BatchRows> parts = SplitAtBlocks(rows);
  const int head_count = config.shape.GetKvHeadCount(layer);
  pool.ParallelFor(static_cast<int>(parts.size()) * head_count, [&](int task) {
    const BatchRows& part = parts[task / head_count];
    if (has_queries) RotateQueries(runtime, layer, task % head_count, part);
    if (has_keys) RotateAndCacheRows(runtime, layer, task % head_count, part);
    const RopeTable& rope = runtime.GetRope(layer);
    const auto is_row_intact = [&](const RowOrigin& origin) {
      return rope.IsIntact(origin.rope_position);
    };
    runtime.integrity.RecordCheck(std::ranges::all_of(part.origins, is_row_intact), "a RoPE table");
  });
  is_intact &= AreLayerVectorsIntact(runtime.model.weights, layer);
  if (has_keys)
    is_intact &= SumWords(runtime.key_offsets[layer]) == runtime.key_offset_checksums[layer];
  runtime.integrity.RecordCheck(is_intact, "a layer's weights");
}

void ApplyOutputAndFeedForward(Runtime& runtime, int layer, const BatchRows& rows) {
  const ModelConfig& config = runtime.model.config;
  const LayerWeights& weights = runtime.model.weights.layers[layer];
  ThreadPool& pool = runtime.pool;

  activations.SetPrecisions(ListPrecisions(rows));
  activations.Quantize(pool, rows.qkv.SliceColumns(0, config.shape.GetQuerySize(layer)),
                       {.is_rotated = true});
  bool is_intact = true;
  const auto add_branch = [&](std::span<const float> norm_weights, const auto& compute) {
    is_intact &=
        AddBranch(pool, {norm_weights, config.norm_epsilon}, branch_buffer, rows.hidden, compute);
  };
  add_branch(weights.attention_output_norm, [&](MatrixView<float> output, bool accumulate) {
    return MultiplyLinear(pool, activations, weights.attention_output, output,
                          {.bias = weights.attention_output_bias,
                           .multiplier = config.residual_multiplier,
                           .accumulate = accumulate});
  });
  add_branch(weights.feed_forward_output_norm, [&](MatrixView<float> output, bool accumulate) {
    return FeedForward(pool, runtime.model, layer, activations)
        .ComputeOutput(rows.hidden, output, accumulate);
  });
  if (config.shape.per_layer_input_size > 0) {
    add_branch(weights.per_layer_output_norm, [&](MatrixView<float> output, bool accumulate) {
      GatePerLayerInput(runtime, layer, rows, activations);
      return MultiplyLinear(pool, activations, weights.per_layer_output, output,
                            {.accumulate = accumulate});
    });
  }
  if (!weights.output_scale.empty()) {
    ApplyToRows(pool, rows.GetCount(),
                [&](int row) { ScaleRow(rows.hidden.GetRow(row), weights.output_scale.front()); });
  }
  is_intact &= AreLayerVectorsIntact(runtime.model.weights, layer);
  runtime.integrity.RecordCheck(is_intact, "a layer's weights");
}

void PopulateLayerScratch(Runtime& runtime, int row_count) {
  const ModelShape& shape = runtime.shape;
  const std::vector<RowOrigin> origins(row_count);
  const auto buffers = runtime.memory.AcquirePassBuffers(row_count);
  std::ranges::fill(buffers->hidden, 0.0F);
  std::ranges::fill(buffers->qkv, 0.0F);
  ApplyOutputAndFeedForward(runtime, 0, ViewPassBuffers(shape, origins, *buffers));
}

void ProjectLogits(Runtime& runtime, MatrixView<const float> hidden, MatrixView<float> logits) {
  const Model& model = runtime.model;
  activations.SetPrecisions({});
  activations.Quantize(runtime.pool, hidden,
                       {model.weights.output_norm, model.config.norm_epsilon});
  const bool is_intact = MultiplyLinear(runtime.pool, activations, model.weights.output_head,
                                        logits, {.multiplier = model.config.logit_multiplier});
  if (const std::optional<float> cap = model.config.logit_cap) {
    runtime.pool.ParallelFor(logits.row_count,
                             [&](int row) { ApplySoftCap(logits.GetRow(row), *cap); });
  }
  runtime.integrity.RecordCheck(is_intact && IsOutputNormIntact(model.weights),
                                "the output weights");
}

}  // namespace seqsplit
