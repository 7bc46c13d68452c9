#pragma once

// Hides the memory latency of a product with few rows in the arithmetic of one with many. See
// journal/interleaved-decode.md.

#include "kernels/simd/task_product.h"

namespace seqsplit {
namespace {

// The interleaved tasks of one foreground task, chunk by chunk. Both must outlive it.
class InterleavedCursor {
 public:
  InterleavedCursor(InterleavedTasks& tasks, const LinearTask& foreground)
      : tasks_(tasks),
        remaining_row_count_((foreground.end_panel - foreground.first_panel) *
                             (foreground.gate != nullptr ? 2 : 1) *
                             (foreground.weights->shape.input_count / kSegmentCodeCount) *
                             (foreground.input_codes.row_count / kTileRowCount * kTileRowCount)) {}

  // Precedes each foreground tile, and may claim a task. Returns whether there is one, which the
  // methods for chunks require.
  SEQSPLIT_INLINE bool StartTile(int row_count) {
    if (!product_ && remaining_row_count_ >= kMinRemainingRowCount) {
      if (const LinearTask* task = tasks_.ClaimTask()) product_.emplace(*task, kSegmentStepCount);
    }
    remaining_row_count_ -= row_count;
    return product_.has_value();
  }

  int GetRowCount() const { return product_->GetRowCount(); }
  bool IsChunkPrefetched() const { return prefetched_tile_count_ == kPrefetchingTileCount; }

  // Returns the next kTilePrefetchByteCount bytes of the chunk, which the caller prefetches.
  SEQSPLIT_INLINE const std::byte* TakePrefetchBytes() {
    if (prefetched_tile_count_ == 0) product_->PrefetchPanelStart(sizeof(PanelHeader));
    return product_->GetChunkBytes() + prefetched_tile_count_++ * kTilePrefetchByteCount;
  }

  SEQSPLIT_INLINE ChunkProduct<0> StartChunk() { return product_->StartChunk<0>(); }

  SEQSPLIT_INLINE void FinishChunk(const ChunkOperands& chunk) {
    product_->FinishChunk(chunk);
    prefetched_tile_count_ = 0;
    if (product_->IsFinished()) FinishTask();
  }

  // Multiplies what remains of the claimed task, if any.
  void FinishTask() {
    if (!product_) return;
    product_->MultiplyRemainingChunks<kMaxPrefetchCount>();
    tasks_.FinishTask(product_->IsIntact());
    product_.reset();
  }

 private:
  // What a panel of 4,096 inputs needs. A task that is claimed later would not be prefetched.
  static constexpr int kMinRemainingRowCount = 8 * (kPrefetchingTileCount + 1) * kTileRowCount;

  InterleavedTasks& tasks_;
  int remaining_row_count_;  // An estimate, summed over the foreground task's chunks.
  int prefetched_tile_count_ = 0;
  std::optional<TaskProduct> product_;
};

// Runs a foreground task. Its tiles prefetch a chunk of an interleaved task, and the next tile
// multiplies that chunk too.
class InterleavedProduct {
 public:
  InterleavedProduct(const LinearTask& task, InterleavedTasks& interleaved_tasks)
      : foreground_(task, kSegmentStepCount), interleaved_(interleaved_tasks, task) {}

  // Returns whether the foreground task's panels passed their checksums.
  bool MultiplyPanels() {
    const int row_count = foreground_.GetRowCount();
    while (!foreground_.IsFinished()) {
      ForegroundChunk chunk = foreground_.StartChunk<1>();
      int row = 0;
      while (row + kTileRowCount <= row_count) row += MultiplyTile(chunk, row);
      chunk.MultiplyRows(row, row_count);
      foreground_.FinishChunk(chunk);
    }
    interleaved_.FinishTask();
    return foreground_.IsIntact();
  }

 private:
  using ForegroundChunk = ChunkProduct<1>;

  // Returns how many rows it multiplied.
  SEQSPLIT_INLINE int MultiplyTile(ForegroundChunk& chunk, int first_row) {
    if (!interleaved_.StartTile(kTileRowCount) || chunk.step_count < kSegmentStepCount) {
      chunk.Multiply<kTileRowCount>(first_row);
      return kTileRowCount;
    }
    if (interleaved_.IsChunkPrefetched()) return MultiplyInterleavedChunk(chunk, first_row);
    chunk.interleaved_bytes = interleaved_.TakePrefetchBytes();
    chunk.Multiply<kTileRowCount, InterleavedWork::kPrefetch>(first_row);
    return kTileRowCount;
  }

  // A single row would wait for the second-level cache, so it replaces one row of a foreground
  // tile. Returns how many foreground rows it multiplied.
  SEQSPLIT_INLINE int MultiplyInterleavedChunk(ForegroundChunk& foreground_chunk, int first_row) {
    ChunkProduct<0> chunk = interleaved_.StartChunk();
    const bool shares_tile =
        interleaved_.GetRowCount() == 1 && chunk.step_count == kSegmentStepCount;
    if (shares_tile) {
      foreground_chunk.interleaved_chunk = &chunk;
      foreground_chunk.Multiply<kTileRowCount - 1, InterleavedWork::kMultiply>(first_row);
      if (chunk.writer != nullptr) chunk.writer->WriteRows(0, 1);
    } else {
      chunk.MultiplyRows(0, interleaved_.GetRowCount());
    }
    interleaved_.FinishChunk(chunk);
    return shares_tile ? kTileRowCount - 1 : 0;
  }

  TaskProduct foreground_;
  InterleavedCursor interleaved_;
};

}  // namespace
}  // namespace seqsplit
