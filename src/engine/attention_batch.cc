#include "engine/attention_batch.h"

#include <algorithm>
#include <utility>

namespace seqsplit {

namespace {

// A short sequence is cut into tiles of this many queries, so that every thread gets some.
constexpr int kSmallTileQueryCount = 48;

}  // namespace

void AttentionBatch::AddQueries(const KvCache& cache, int kv_head, int first_position,
                                MatrixView<float> queries) {
  has_only_single_rows_ &= queries.row_count <= 1;
  const int group_size = queries.column_count / runtime_.shape.head_size;
  const bool is_short = queries.row_count < kBlockTokenCount * runtime_.pool.GetThreadCount();
  const int max_row_count =
      is_short ? std::max(1, kSmallTileQueryCount / group_size) : kBlockTokenCount;
  const int context_row_count = cache.CountContextBlocks(layer_, kv_head) * kBlockTokenCount;
  for (int row = 0; row < queries.row_count;) {
    const int position = first_position + row;
    const int row_count = std::min(
        {max_row_count, queries.row_count - row, kBlockTokenCount - position % kBlockTokenCount});
    tiles_.push_back({.cache = &cache,
                      .kv_head = kv_head,
                      .first_position = position,
                      .queries = queries.SliceRows(row, row_count),
                      .cost = row_count * (context_row_count + position - cache.GetBegin())});
    row += row_count;
  }
}

void AttentionBatch::PrepareTiles() {
  if (std::exchange(is_prepared_, true)) return;
  // The cheapest tiles run last, so that the threads finish together.
  std::ranges::sort(tiles_, std::greater(), &Tile::cost);
  if (states_.size() < tiles_.size()) states_.resize(tiles_.size());
}

std::span<const KvBlock> AttentionBatch::TakeRemainingBlocks(Tile& tile,
                                                             AttentionState& state) const {
  const auto blocks = tile.cache->GetBlocks(layer_, tile.kv_head, tile.first_position);
  if (tile.folded_block_count == 0) {
    state.Start(tile.queries, runtime_.shape.head_size,
                runtime_.model.config.GetScoreMultiplier(layer_));
    state.FoldCausal(blocks.front(), tile.first_position % kBlockTokenCount);
    tile.folded_block_count = 1;
  }
  return blocks.subspan(std::exchange(tile.folded_block_count, blocks.size()));
}

void AttentionBatch::FinishTile(const Tile& tile, const AttentionState& state) const {
  state.Finish(tile.queries);
  runtime_.integrity.RecordCheck(state.WereBlocksIntact(), "cached rows");
}

bool AttentionBatch::FoldOwnRows() {
  PrepareTiles();
  return runtime_.RunUntilYield(std::ssize(tiles_), started_tile_count_, [&](int index) {
    states_[index].Fold(TakeRemainingBlocks(tiles_[index], states_[index]));
  });
}

bool AttentionBatch::Complete() {
  PrepareTiles();
  if (has_only_single_rows_) {
    CompleteSingleRows();
    return true;
  }
  return runtime_.RunUntilYield(std::ssize(tiles_), completed_tile_count_, [&](int index) {
    thread_local AttentionState transient_state;  // Stays in the processor's cache.
    Tile& tile = tiles_[index];
    AttentionState& state = tile.folded_block_count == 0 ? transient_state : states_[index];
    state.Fold(TakeRemainingBlocks(tile, state));
    FinishTile(tile, state);
  });
}

void AttentionBatch::CompleteSingleRows() {
  std::vector<AttentionFold> folds(tiles_.size());
  runtime_.pool.ParallelFor(std::ssize(tiles_), [&](int index) {
    folds[index] = {&states_[index], TakeRemainingBlocks(tiles_[index], states_[index])};
  });
  FoldInParallel(runtime_.pool, folds);
  runtime_.pool.ParallelFor(std::ssize(tiles_),
                            [&](int index) { FinishTile(tiles_[index], states_[index]); });
}

}  // namespace seqsplit
