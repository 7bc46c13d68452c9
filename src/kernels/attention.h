#pragma once

// Int8 attention. A query's output depends only on that query and on the sequence of blocks that it
// folds: never on the other queries, on how the sequence is split into calls, on the thread count
// or on the instruction set.
//
// Apply RotateHadamard to queries and keys (after RoPE) and to values. That leaves the logits
// unchanged and spreads outliers, and the output is then rotated too (QuantizeOptions::is_rotated).
// A vector that is subtracted from every key of a head does not change the softmax either.

#include <cstdint>
#include <limits>
#include <span>

#include "kernels/aligned_buffer.h"
#include "kernels/kv_block.h"
#include "kernels/layouts.h"
#include "kernels/matrix_view.h"
#include "kernels/thread_pool.h"

namespace seqsplit {

struct AttentionFold;

// The running softmax of the query heads that share one KV head, for consecutive tokens of one
// block. It takes about 5 * head_size bytes for each token and query head. Reuse one to reuse its
// memory. Not synchronised; its methods run on the calling thread.
class AttentionState {
 public:
  // Starts again with new queries, which it copies. `queries` has one row for each of 1 to
  // kKvBlockRowCount tokens, with the consecutive query heads of the group. `logit_scale`
  // multiplies each dot product.
  void Start(MatrixView<const float> queries, int head_size, float logit_scale);

  // Folds the block that holds the tokens themselves: token t sees rows [0, first_token_row + t],
  // but only the last `window_row_count` of them. For an earlier block in which the window ends,
  // `first_token_row` is past the block. `block` has one element.
  void FoldCausal(const KvBlockList& block, int first_token_row,
                  int window_row_count = std::numeric_limits<int>::max());

  // Folds every used row of `blocks`, in the order given. Pass the newest block first: a block is
  // skipped for a query if it and all blocks skipped before it are negligible beside those folded.
  void Fold(const KvBlockList& blocks);

  // Replaces what one token has folded with what `source` has, which has only that token.
  void CopyTokenSoftmax(const AttentionState& source, int token_index);

  // Writes the attention output, in the shape of `queries`. At least one row has been folded. The
  // state is unchanged, so more blocks may follow.
  void Finish(MatrixView<float> output) const;

  // Returns whether every block since Start passed its checksum after it was folded.
  bool WereBlocksIntact() const { return were_blocks_intact_; }

 private:
  friend void FoldInParallel(ThreadPool& pool, std::span<const AttentionFold> folds);

  // `partials` has GetPartialFloatCount values for each block of `folds`, which is not empty.
  static void FoldBatch(ThreadPool& pool, std::span<const AttentionFold> folds, float* partials);

  AlignedBuffer<int8_t> codes_;
  AlignedBuffer<float> floats_;
  // Both point into the buffers above.
  QueryArrays queries_{};
  SoftmaxArrays softmax_{};
  bool were_blocks_intact_ = true;
};

struct AttentionFold {
  AttentionState* state = nullptr;
  KvBlockList blocks;
};

// Has the effect of state->Fold(blocks) for each element, and can use more threads than there are
// elements. For decoding: pass one element for each session and KV head. The states are distinct.
void FoldInParallel(ThreadPool& pool, std::span<const AttentionFold> folds);

}  // namespace seqsplit
