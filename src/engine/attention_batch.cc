#include "engine/attention_batch.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace seqsplit {

namespace {

// A short sequence is cut into tiles of this many queries, so that every thread gets some.
constexpr int kSmallTileQueryCount = 48;
// Each tile reads all blocks, which limits the rows of a speculative step.
constexpr int kMaxUndividedQueryCount = 80;

}  // namespace

void AttentionBatch::AddQueries(const KvCache& cache, int kv_head, int first_position,
                                MatrixView<float> queries, TokenTree* tree) {
  has_only_single_rows_ &= queries.row_count <= 1 && tree == nullptr;
  const int group_size = queries.column_count / runtime_.shape.GetHeadSize(layer_);
  const bool is_short = queries.row_count * group_size > kMaxUndividedQueryCount &&
                        queries.row_count < kBlockTokenCount * runtime_.pool.GetThreadCount();
  const int max_row_count =
      is_short ? std::max(1, kSmallTileQueryCount / group_size) : kBlockTokenCount;
  const int context_row_count = cache.CountContextBlocks(kv_layer_, kv_head) * kBlockTokenCount;
  for (int row = 0; row < queries.row_count;) {
    const int position = first_position + row;
    const int row_count = tree != nullptr
                              ? queries.row_count
                              : std::min({max_row_count, queries.row_count - row,
                                          kBlockTokenCount - position % kBlockTokenCount});
    tiles_.push_back({.cache = &cache,
                      .kv_head = kv_head,
                      .first_position = position,
                      .queries = queries.SliceRows(row, row_count),
                      .cost = row_count * std::min(context_row_count + position - cache.GetBegin(),
                                                   GetWindowTokenCount()),
                      .tree = tree});
    row += row_count;
  }
}

void AttentionBatch::PrepareTiles() {
  if (std::exchange(is_prepared_, true)) return;
  // The cheapest tiles run last, so that the threads finish together.
  std::ranges::sort(tiles_, std::greater(), &Tile::cost);
  if (states_.size() < tiles_.size()) states_.resize(tiles_.size());
}

int AttentionBatch::GetWindowTokenCount() const {
  const ModelShape& shape = runtime_.shape;
  return shape.GetLayer(layer_).has_window ? shape.window_token_count
                                           : std::numeric_limits<int>::max();
}

KvBlockList AttentionBatch::TakeRemainingBlocks(Tile& tile, AttentionState& state) const {
  const int window_token_count = GetWindowTokenCount();
  const KvBlockList blocks =
      tile.cache->ListAttendedBlocks(kv_layer_, tile.kv_head, tile.first_position);
  if (blocks.GetCount() == 0) return blocks;
  const int end = std::clamp(window_token_count / kBlockTokenCount, 1, blocks.GetCount());
  if (tile.folded_block_count == 0) {
    state.Start(tile.queries, runtime_.shape.GetHeadSize(layer_),
                runtime_.model.config.GetScoreMultiplier(layer_));
    state.FoldCausal(blocks.Slice(0, 1), tile.first_position % kBlockTokenCount,
                     window_token_count);
    tile.folded_block_count = 1;
  }
  return blocks.Slice(std::exchange(tile.folded_block_count, end), end);
}

void AttentionBatch::FinishTile(const Tile& tile, AttentionState& state) const {
  const int window_token_count = GetWindowTokenCount();
  const KvBlockList blocks =
      tile.cache->ListAttendedBlocks(kv_layer_, tile.kv_head, tile.first_position);
  for (int index = tile.folded_block_count; index < blocks.GetCount(); ++index) {
    const int distance = index * kBlockTokenCount;
    // The first position of the tile's block sees furthest back.
    if (distance - (kBlockTokenCount - 1) >= window_token_count) break;
    state.FoldCausal(blocks.Slice(index, index + 1),
                     distance + tile.first_position % kBlockTokenCount, window_token_count);
  }
  state.Finish(tile.queries);
  runtime_.integrity.RecordCheck(state.WereBlocksIntact(), "cached rows");
}

void AttentionBatch::CompleteTile(Tile& tile, AttentionState& state) const {
  state.Fold(TakeRemainingBlocks(tile, state));
  FinishTile(tile, state);
}

// Each node folds the blocks that hold its path, and then all nodes fold the earlier blocks
// together. With a window, those differ between the nodes.
void AttentionBatch::CompleteTreeTile(const Tile& tile, AttentionState& state) const {
  thread_local AttentionState node_state;
  TokenTree& tree = *tile.tree;
  const int root_position = tree.GetRootPosition();
  const int first_node_index = tile.first_position - root_position;
  const bool has_window = runtime_.shape.GetLayer(layer_).has_window;
  const int head_size = runtime_.shape.GetHeadSize(layer_);
  const float score_multiplier = runtime_.model.config.GetScoreMultiplier(layer_);
  tree.SaveRows(kv_layer_, tile.kv_head);
  state.Start(tile.queries, head_size, score_multiplier);
  for (const int node_index : tree.ListNodesDepthFirst(first_node_index)) {
    tree.WritePath(kv_layer_, tile.kv_head, node_index);
    const int row = node_index - first_node_index;
    const int position = tree.GetPosition(node_index);
    Tile node_tile = {tile.cache, tile.kv_head, position, tile.queries.SliceRows(row, 1)};
    if (has_window) {
      CompleteTile(node_tile, node_state);
      continue;
    }
    const auto blocks = tile.cache->GetBlocks(kv_layer_, tile.kv_head, position);
    node_state.Start(node_tile.queries, head_size, score_multiplier);
    node_state.FoldCausal(blocks.front(), position % kBlockTokenCount);
    if (GetBlockBegin(position) > root_position) node_state.Fold(blocks.subspan(1, 1));
    state.CopyTokenSoftmax(node_state, row);
  }
  if (has_window) return;
  Tile shared_tile = {tile.cache, tile.kv_head, root_position, tile.queries};
  shared_tile.folded_block_count = 1;
  CompleteTile(shared_tile, state);
}

bool AttentionBatch::FoldOwnRows() {
  PrepareTiles();
  return runtime_.RunUntilYield(std::ssize(tiles_), started_tile_count_, [&](int index) {
    const auto blocks = TakeRemainingBlocks(tiles_[index], states_[index]);
    if (blocks.GetCount() > 0) states_[index].Fold(blocks);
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
    if (tile.tree != nullptr) return CompleteTreeTile(tile, state);
    CompleteTile(tile, state);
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
