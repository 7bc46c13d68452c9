#pragma once

#include <vector>

#include "engine/kv_cache.h"
#include "engine/runtime.h"
#include "engine/token_tree.h"
#include "kernels/attention.h"
#include "kernels/matrix_view.h"

namespace seqsplit {

// One layer's attention for any set of sequences, heads and positions. The work can be interrupted,
// and no interruption changes a bit. Not thread-safe.
class AttentionBatch {
 public:
  // `states` is scratch memory, which must outlive the batch.
  AttentionBatch(Runtime& runtime, int layer, std::vector<AttentionState>& states)
      : runtime_(runtime),
        layer_(layer),
        kv_layer_(runtime.shape.GetKvLayer(layer)),
        states_(states) {}

  // Adds the queries of one KV head at consecutive positions, whose own rows are in `cache`.
  // Complete replaces them with the outputs. Call it before the other methods. With `tree`, the
  // queries are those of its last nodes, and the cache's context is complete.
  void AddQueries(const KvCache& cache, int kv_head, int first_position, MatrixView<float> queries,
                  TokenTree* tree = nullptr);

  // Optionally folds the own rows first, before the caches' context is decoded. Returns false if it
  // yielded before the end.
  bool FoldOwnRows();

  // Folds everything else and writes the outputs. The caches' context is decoded. Returns false if
  // it yielded before the end.
  bool Complete();

 private:
  // The queries of one KV head in one block, or in one tree.
  struct Tile {
    const KvCache* cache = nullptr;
    int kv_head = 0;
    int first_position = 0;
    MatrixView<float> queries;
    int cost = 0;
    int folded_block_count = 0;
    TokenTree* tree = nullptr;
  };

  void PrepareTiles();
  // Returns how many positions a query attends to at most.
  int GetWindowTokenCount() const;
  // Folds the blocks in which the window ends, and writes the outputs.
  void FinishTile(const Tile& tile, AttentionState& state) const;

  // Starts `state` if the tile has folded nothing, and returns the remaining blocks of which every
  // query in the tile's block sees every row.
  KvBlockList TakeRemainingBlocks(Tile& tile, AttentionState& state) const;

  void CompleteTile(Tile& tile, AttentionState& state) const;
  void CompleteTreeTile(const Tile& tile, AttentionState& state) const;

  // For decoding, where several threads share a tile.
  void CompleteSingleRows();

  Runtime& runtime_;
  const int layer_;
  const int kv_layer_;
  std::vector<AttentionState>& states_;
  std::vector<Tile> tiles_;
  bool has_only_single_rows_ = true;
  bool is_prepared_ = false;
  int started_tile_count_ = 0;
  int completed_tile_count_ = 0;
};

}  // namespace seqsplit
