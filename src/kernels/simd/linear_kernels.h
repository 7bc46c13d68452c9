#pragma once

// Selects the loop for a task of a linear layer.

#include "kernels/simd/interleaved_product.h"
#include "kernels/simd/task_product.h"

namespace seqsplit {
namespace {

// With few rows, the next chunk arrives while this one is in use, so both must fit in the
// first-level cache. For one tile of rows, the chunk is also the prefetch distance.
inline int ChooseChunkStepCount(const LinearTask& task) {
  constexpr int kMaxHalfSegmentRowCount = 24;
  const int row_count = task.input_codes.row_count;
  if (row_count > kMaxHalfSegmentRowCount) return kSegmentStepCount;
  const bool is_expanded = task.weights->shape.format != WeightFormat::kInt8;
  return row_count <= kTileRowCount * (is_expanded ? 2 : 1) ? kMinChunkStepCount
                                                            : kSegmentStepCount / 2;
}

inline bool MultiplyPanels(const LinearTask& task) {
  TaskProduct product(task, ChooseChunkStepCount(task));
  if (task.input_codes.row_count <= kTileRowCount)
    product.PrefetchPanelStart(kMinChunkStepCount * kStepByteCount);
  const int tile_count = CountTiles(task.input_codes.row_count);
  auto multiply_chunks = &TaskProduct::MultiplyRemainingChunks<1>;
  if (tile_count < kMaxPrefetchCount)
    multiply_chunks = &TaskProduct::MultiplyRemainingChunks<kUnrolledStepCount>;
  if (tile_count < kStepLineCount)
    multiply_chunks = &TaskProduct::MultiplyRemainingChunks<kMaxPrefetchCount / 2>;
  if (tile_count == 1) multiply_chunks = &TaskProduct::MultiplyRemainingChunks<kMaxPrefetchCount>;
  (product.*multiply_chunks)();
  return product.IsIntact();
}

inline bool MultiplyInterleavedPanels(const LinearTask& task, InterleavedTasks& interleaved_tasks) {
  return InterleavedProduct(task, interleaved_tasks).MultiplyPanels();
}

}  // namespace
}  // namespace seqsplit
