#include "engine/attention_batch.h"

#include <algorithm>

namespace seqsplit {

void AttentionBatch::AddQueries(const KvCache& cache, int kv_head, int first_position,
                                MatrixView<float> queries) {
  has_only_single_rows_ &= queries.row_count <= 1;
  // The last block has the most work, so it goes first.
  for (int end = first_position + queries.row_count; end > first_position;) {
    const int begin = std::max(first_position, (end - 1) / kBlockTokenCount * kBlockTokenCount);
    tiles_.push_back({&cache, kv_head, begin, queries.SliceRows(begin - first_position, end - begin)});
    end = begin;
  }
  if (states_.size() < tiles_.size()) states_.resize(tiles_.size());
}

std::span<const KvBlock> AttentionBatch::TakeRemainingBlocks(Tile& tile,
                                                             AttentionState& state) const {
  const auto blocks = tile.cache->GetBlocks(layer_, tile.kv_head, tile.first_position);
  if (tile.folded_block_count == 0) {
    state.Start(tile.queries, runtime_.shape.head_size, runtime_.model.config.attention_multiplier);
    state.FoldCausal(blocks.front(), tile.first_position % kBlockTokenCount);
    tile.folded_block_count = 1;
  }
  return blocks.subspan(std::exchange(tile.folded_block_count, blocks.size()));
}

bool AttentionBatch::FoldOwnRows() {
  return runtime_.RunUntilYield(std::ssize(tiles_), started_tile_count_, [&](int index) {
    states_[index].Fold(TakeRemainingBlocks(tiles_[index], states_[index]));
  });
}

bool AttentionBatch::Complete() {
  if (has_only_single_rows_ || std::ssize(tiles_) < 2 * runtime_.pool.GetThreadCount()) {
    CompleteWithSharedTiles();
    return true;
  }
  return runtime_.RunUntilYield(std::ssize(tiles_), completed_tile_count_, [&](int index) {
    thread_local AttentionState transient_state;  // Stays in the processor's cache.
    Tile& tile = tiles_[index];
    AttentionState& state = tile.folded_block_count == 0 ? transient_state : states_[index];
    state.Fold(TakeRemainingBlocks(tile, state));
    state.Finish(tile.queries);
  });
}

void AttentionBatch::CompleteWithSharedTiles() {
  std::vector<AttentionFold> folds(tiles_.size());
  runtime_.pool.ParallelFor(std::ssize(tiles_), [&](int index) {
    folds[index] = {&states_[index], TakeRemainingBlocks(tiles_[index], states_[index])};
  });
  FoldInParallel(runtime_.pool, folds);
  runtime_.pool.ParallelFor(std::ssize(tiles_),
                            [&](int index) { states_[index].Finish(tiles_[index].queries); });
}

}  // namespace seqsplit
