#include "engine/forward_pass.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/integer_math.h"

namespace seqsplit {
namespace {

constexpr int kMaxLogitRowCount = 32;

// A thread takes whole rows if a layer's weights stay in the processor's caches and there are
// enough rows. Otherwise the threads share the rows and divide the weights. See
// journal/forward-pass.md for the sizes.
constexpr size_t kMaxCachedWeightBytes = size_t{8} << 20;  // Of one feed-forward matrix.
constexpr int kMinRowsPerThread = 48;
constexpr int kSharedTileRowsPerThread = 144;

// Returns whether a layer after `layer` attends to the keys and values of one before it.
bool IsEarlierLayerShared(const ModelShape& shape, int layer) {
  for (int reader = shape.layer_count; reader < shape.GetTotalLayerCount(); ++reader) {
    if (shape.GetKvLayer(reader) < layer) return true;
  }
  return false;
}

}  // namespace

Resumable ForwardPass::Run() {
  EmbedTokens(runtime_, rows_);
  ReportTensor(TensorKind::kLayerInput, 0);
  const int layer_count = runtime_.shape.layer_count;
  const int end_layer = options_.end_layer.value_or(runtime_.shape.GetTotalLayerCount());
  for (int layer = 0;; ++layer) {
    // One stage ends the previous layer and begins this one, while a tile's rows are in cache.
    const bool is_past_end = layer == end_layer;
    const Projection projection = SelectFirstProjection(layer);
    const bool defers_queries = projection == Projection::kKeysAndValues;
    if (layer < layer_count && !is_past_end) ExtendCaches(layer);
    const auto advance_rows = [&](const BatchRows& rows) {
      if (layer > 0) ApplyOutputAndFeedForward(runtime_, layer - 1, rows);
      if (!is_past_end) ProjectQkv(runtime_, layer, rows, projection);
    };
    for (int tile = 0; !ApplyToRowTiles(advance_rows, tile);) co_yield Progress::kRunnable;
    completed_layer_count_ = layer;
    if (layer > 0) ReportTensor(TensorKind::kLayerOutput, layer - 1);
    if (is_past_end || rows_.GetCount() == 0) break;
    if (layer > 0) ReportTensor(TensorKind::kLayerInput, layer);
    ReportTensor(TensorKind::kQkv, layer);
    if (Status status = runtime_.integrity.GetStatus(); !status) co_return status;
    if (layer < layer_count && options_.on_layer_projected) options_.on_layer_projected(layer);
    if (layer == layer_count - 1) DropRowsWithoutLogits();
    if (defers_queries) co_yield Progress::kRunnable;

    const auto project_queries = [&](const BatchRows& rows) {
      ProjectQkv(runtime_, layer, rows, Projection::kQueries);
    };
    for (int tile = 0; defers_queries && !ApplyToRowTiles(project_queries, tile);) {
      co_yield Progress::kRunnable;
    }
    AttentionBatch attention(runtime_, layer, buffers_->attention_states);
    DistributeQueries(layer, attention);
    co_yield Progress::kRunnable;
    while (!HasContext(layer) && !attention.FoldOwnRows()) co_yield Progress::kRunnable;
    while (true) {
      if (Status status = DecodeContext(layer); !status) co_return status;
      if (HasContext(layer)) break;
      co_yield Progress::kBlocked;
    }
    while (!attention.Complete()) co_yield Progress::kRunnable;

    AttentionBatch abandoned_attention(runtime_, layer, buffers_->attention_states);
    while (!PollRemoteHeads(layer, abandoned_attention)) co_yield Progress::kBlocked;
    while (!abandoned_attention.Complete()) co_yield Progress::kRunnable;
    ReportTensor(TensorKind::kAttentionOutput, layer);
  }

  for (int row = 0; !options_.end_layer && row < rows_.GetCount(); row += kMaxLogitRowCount) {
    co_yield Progress::kRunnable;
    EmitLogits(row, std::min(kMaxLogitRowCount, rows_.GetCount() - row));
  }
  co_return runtime_.integrity.GetStatus();
}

ForwardPass::ForwardPass(Runtime& runtime, std::span<const PassSequence> sequences,
                         PassOptions options)
    : runtime_(runtime), options_(std::move(options)) {
  for (const PassSequence& sequence : sequences) {
    for (int offset = 0; offset < std::ssize(sequence.tokens); ++offset) {
      const int position = sequence.first_position + offset;
      origins_.push_back({sequence.cache, position, sequence.tokens[offset],
                          HasSevenBits(sequence.cache->GetPlan(), position)
                              ? RowPrecision::kSevenBits
                              : RowPrecision::kEightBits});
      if (const TokenTree* tree = sequence.tree) {
        RowOrigin& origin = origins_.back();
        origin.rope_position = tree->GetPosition(origin.position - tree->GetRootPosition());
      }
    }
  }
  buffers_ = runtime.memory.AcquirePassBuffers(std::ssize(origins_));
  rows_ = ViewPassBuffers(runtime.shape, origins_, *buffers_);
  int first_row = 0;
  for (const PassSequence& sequence : sequences) {
    sequences_.push_back({.input = sequence,
                          .index = static_cast<int>(sequences_.size()),
                          .rows = rows_.Slice(first_row, std::ssize(sequence.tokens))});
    first_row += std::ssize(sequence.tokens);
  }
}

void ForwardPass::ExtendCaches(int layer) {
  const bool keeps_layers = options_.keeps_layers || IsEarlierLayerShared(runtime_.shape, layer);
  for (const SequenceRows& sequence : sequences_) {
    if (!keeps_layers) sequence.input.cache->DiscardLayers();
    sequence.input.cache->ExtendRows(layer, sequence.rows.origins.back().position + 1);
  }
}

void ForwardPass::DropRowsWithoutLogits() {
  const auto move_row = [](std::span<const float> source, std::span<float> destination) {
    std::memmove(destination.data(), source.data(), source.size_bytes());
  };
  int kept_count = 0;
  for (SequenceRows& sequence : sequences_) {
    const int first_row = kept_count;
    for (int row = 0; row < sequence.rows.GetCount(); ++row) {
      if (sequence.rows.origins[row].position < sequence.input.first_logit_position) continue;
      move_row(sequence.rows.hidden.GetRow(row), rows_.hidden.GetRow(kept_count));
      move_row(sequence.rows.qkv.GetRow(row), rows_.qkv.GetRow(kept_count));
      move_row(sequence.rows.embeddings.GetRow(row), rows_.embeddings.GetRow(kept_count));
      origins_[kept_count++] = sequence.rows.origins[row];
    }
    sequence.rows = rows_.Slice(first_row, kept_count - first_row);
  }
  rows_ = rows_.Slice(0, kept_count);
  std::erase_if(sequences_, [](const SequenceRows& kept) { return kept.rows.GetCount() == 0; });
}

bool ForwardPass::HasLargeWeights() const {
  const std::vector<FeedForwardWeights>& experts = runtime_.model.weights.layers.front().experts;
  return experts.size() * experts.front().down.shape.GetByteCount() > kMaxCachedWeightBytes;
}

// Deferred queries let the keys and values leave sooner, and fill the wait for the context. With
// small weights, that gains less than the extra stage costs. The last layer needs few queries or
// none.
Projection ForwardPass::SelectFirstProjection(int layer) const {
  if (layer >= runtime_.shape.layer_count) return Projection::kQueries;
  const bool defers_queries = !options_.on_tensor && rows_.GetCount() >= kBlockTokenCount &&
                              (HasLargeWeights() || layer == runtime_.shape.layer_count - 1);
  return defers_queries ? Projection::kKeysAndValues : Projection::kAll;
}

bool ForwardPass::ApplyToRowTiles(const std::function<void(const BatchRows&)>& operation,
                                  int& next_tile) {
  const int row_count = rows_.GetCount();
  const int thread_count = runtime_.pool.GetThreadCount();
  const bool has_tile_per_thread =
      row_count >= kMinRowsPerThread * thread_count && !HasLargeWeights();
  // A prefill's tiles meet at block boundaries, so no two write to one KV block.
  const int offset =
      sequences_.size() == 1 ? sequences_.front().GetFirstPosition() % kBlockTokenCount : 0;
  const int block_count = DivideRoundingUp(offset + row_count, kBlockTokenCount);
  const int tile_count =
      has_tile_per_thread
          ? block_count
          : DivideRoundingUp(row_count, kSharedTileRowsPerThread * std::max(2, thread_count));
  const auto get_first_row = [&](int tile) {
    return std::clamp(block_count * tile / tile_count * kBlockTokenCount - offset, 0, row_count);
  };
  const auto run_tile = [&](int tile) {
    operation(rows_.Slice(get_first_row(tile), get_first_row(tile + 1) - get_first_row(tile)));
  };
  if (has_tile_per_thread) return runtime_.RunUntilYield(tile_count, next_tile, run_tile);
  if (next_tile < tile_count) run_tile(next_tile++);
  return next_tile == tile_count;
}

MatrixView<float> ForwardPass::GetQueries(const SequenceRows& sequence, int layer) const {
  return sequence.rows.qkv.SliceColumns(0, runtime_.shape.GetQuerySize(layer));
}

void ForwardPass::AddQueries(const SequenceRows& sequence, int layer, int kv_head,
                             AttentionBatch& attention) const {
  const int column_count =
      runtime_.shape.GetQuerySize(layer) / runtime_.shape.GetKvHeadCount(layer);
  attention.AddQueries(
      *sequence.input.cache, kv_head, sequence.GetFirstPosition(),
      GetQueries(sequence, layer).SliceColumns(kv_head * column_count, column_count),
      sequence.input.tree);
}

void ForwardPass::DistributeQueries(int layer, AttentionBatch& attention) {
  for (SequenceRows& sequence : sequences_) {
    if (RemoteAttention* remote = sequence.input.remote_attention) {
      sequence.remote_heads =
          remote->SendQueries(layer, sequence.GetFirstPosition(), GetQueries(sequence, layer));
    }
    for (int kv_head = 0; kv_head < runtime_.shape.GetKvHeadCount(layer); ++kv_head) {
      if (std::ranges::count(sequence.remote_heads, kv_head) == 0) {
        AddQueries(sequence, layer, kv_head, attention);
      }
    }
  }
}

bool ForwardPass::PollRemoteHeads(int layer, AttentionBatch& attention) {
  bool is_resolved = true;
  for (SequenceRows& sequence : sequences_) {
    if (sequence.remote_heads.empty()) continue;
    const auto outcome = sequence.input.remote_attention->PollOutputs(GetQueries(sequence, layer));
    if (outcome == RemoteAttention::Outcome::kPending) {
      is_resolved = false;
      continue;
    }
    if (outcome == RemoteAttention::Outcome::kAbandoned) {
      for (const int kv_head : sequence.remote_heads)
        AddQueries(sequence, layer, kv_head, attention);
    }
    sequence.remote_heads.clear();
  }
  return is_resolved;
}

bool ForwardPass::HasContext(int layer) const {
  return std::ranges::all_of(sequences_, [&](const SequenceRows& sequence) {
    return sequence.input.cache->HasContext(runtime_.shape.GetKvLayer(layer));
  });
}

Status ForwardPass::DecodeContext(int layer) {
  for (const SequenceRows& sequence : sequences_) {
    SEQSPLIT_RETURN_IF_ERROR(sequence.input.cache->DecodeContext(runtime_.shape.GetKvLayer(layer)));
  }
  return {};
}

void ForwardPass::EmitLogits(int first_row, int row_count) {
  const int vocabulary_size = runtime_.shape.vocabulary_size;
  buffers_->logits.Reset(static_cast<size_t>(row_count) * vocabulary_size);
  const MatrixView<float> logits = {buffers_->logits.data(), row_count, vocabulary_size};
  ProjectLogits(runtime_, rows_.hidden.SliceRows(first_row, row_count), logits);
  if (!options_.on_logits || !runtime_.integrity.GetStatus()) return;
  runtime_.pool.ParallelFor(row_count, [&](int row) {
    const RowOrigin& origin = origins_[first_row + row];
    const auto sequence = std::ranges::find(
        sequences_, origin.cache, [](const SequenceRows& rows) { return rows.input.cache; });
    options_.on_logits(sequence->index, origin.position, logits.GetRow(row));
  });
}

void ForwardPass::ReportTensor(TensorKind kind, int layer) const {
  if (!options_.on_tensor || layer >= runtime_.shape.layer_count) return;
  for (const SequenceRows& sequence : sequences_) {
    const MatrixView<float> tensor =
        kind == TensorKind::kQkv
            ? sequence.rows.qkv.SliceColumns(0, runtime_.shape.GetQkvSize(layer))
        : kind == TensorKind::kAttentionOutput ? GetQueries(sequence, layer)
                                               : sequence.rows.hidden;
    options_.on_tensor(kind, layer, sequence.GetFirstPosition(), tensor);
  }
}

}  // namespace seqsplit
