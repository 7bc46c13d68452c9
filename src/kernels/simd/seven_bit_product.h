#pragma once

// A task of a linear layer whose rows have RowPrecision::kSevenBits. See
// journal/seven-bit-products.md.
//
// Each chunk of weights is halved into a buffer in the first-level cache. A `Tiles` type derives
// from SevenBitChunk, owns that buffer and defines:
//   kRowCount                        The height of a whole tile.
//   kPrefetchCount                   The prefetches of `prefetch` that one tile issues for a chunk.
//   PrepareRow(row, code_count)      SevenBitKernel::prepare_row.
//   HalveWeights(steps)              Fills the buffer, adds to `column_terms`, and returns the sums
//                                    of the words of `steps`.
//   AddTile<N, kPrefetches>(row)     Adds the products of N rows to `sums`. With kPrefetches, it
//                                    also prefetches kTilePrefetchByteCount `interleaved_bytes`.

#include "kernels/simd/interleaved_product.h"

namespace seqsplit {
namespace {

// Returns (code >> 1) + offset in each byte.
SEQSPLIT_INLINE Ints HalveCodes(Words codes, int offset = 0) {
  const Words biased = (codes >> 1 & 0x7f7f7f7f) ^ 0x40404040;
  return reinterpret_cast<Ints>(reinterpret_cast<UnsignedBytes>(biased) +
                                static_cast<uint8_t>(offset - 0x40));
}

SEQSPLIT_INLINE int32_t SumIntegerLanes(Ints lanes) {
  int32_t sum = 0;
  SEQSPLIT_UNROLL for (int lane = 0; lane < kLaneCount; ++lane) sum += lanes[lane];
  return sum;
}

// The first-level cache has no room for the next chunk beside the halved one.
SEQSPLIT_INLINE void PrefetchToSecondLevel(const void* address) {
  __builtin_prefetch(address, /*rw=*/0, /*locality=*/2);
}

// After a panel's last chunk, an output's sum is 2 * (sums - column term) + row term.
struct SevenBitChunk {
  const int8_t* segments;  // Of each row.
  int step_count;
  int32_t* sums;  // [row][kPanelWidth]
  const std::byte* prefetch;
  ptrdiff_t prefetch_stride;
  const std::byte* interleaved_bytes;
  Ints column_terms[kRunVectorCount];
};

// `task` and `interleaved_tasks`, which may be null, must outlive it.
template <typename Tiles>
class SevenBitProduct {
 public:
  SevenBitProduct(const LinearTask& task, InterleavedTasks* interleaved_tasks)
      : task_(task), row_count_(task.input_codes.row_count) {
    if (interleaved_tasks != nullptr) interleaved_.emplace(*interleaved_tasks, task);
  }

  // Returns whether the task's panels passed their checksums.
  bool MultiplyPanels() {
    const PackedMatrix& first_matrix = task_.gate != nullptr ? *task_.gate : *task_.weights;
    bool is_intact = true;
    for (int panel = task_.first_panel; panel < task_.end_panel; ++panel) {
      const PanelHeader& header = GetPanel(*task_.weights, panel);
      if (task_.gate != nullptr)
        is_intact &= MultiplyPanel(GetPanel(*task_.gate, panel), &header, sums_.gate[0], nullptr);
      const OutputWriter writer(task_, panel, sums_);
      is_intact &=
          MultiplyPanel(header, &GetPanel(first_matrix, panel + 1), sums_.weights[0], &writer);
    }
    if (interleaved_) interleaved_->FinishTask();
    return is_intact;
  }

  // The kernel of ForEachRowTile.
  template <int kRowCount, bool kPrefetches = false>
  SEQSPLIT_INLINE void Multiply(int first_row) {
    if (writer_ != nullptr) writer_->PrefetchRows(first_row, first_row + kRowCount);
    tiles_.template AddTile<kRowCount, kPrefetches>(first_row);
    if (is_last_chunk_) FinishRows(first_row, first_row + kRowCount);
  }

 private:
  // An interleaved chunk follows about as many rows as in InterleavedProduct.
  static constexpr int kInterleavingTileCount =
      (kPrefetchingTileCount + 1) * kTileRowCount / Tiles::kRowCount;

  [[gnu::noinline]] bool MultiplyPanel(const PanelHeader& header, const void* next_panel,
                                       int32_t* sums, const OutputWriter* writer) {
    const PackedShape& shape = task_.weights->shape;
    const int total_step_count = shape.input_count / kStepDepth;
    const int step_byte_count = GetStoredStepByteCount(shape.format);
    const int tile_count = (row_count_ + Tiles::kRowCount - 1) / Tiles::kRowCount;
    tiles_.prefetch_stride = std::min<int>(
        kSegmentStepCount * step_byte_count / (tile_count * Tiles::kPrefetchCount) + 1,
        kCacheLineByteCount);
    tiles_.sums = sums;
    std::fill_n(sums, row_count_ * kPanelWidth, 0);
    std::memset(tiles_.column_terms, 0, sizeof(tiles_.column_terms));
    WordSum word_sum;
    const auto* stored = reinterpret_cast<const std::byte*>(&header + 1);
    for (int step = 0; step < total_step_count; step += kSegmentStepCount) {
      is_last_chunk_ = step + kSegmentStepCount >= total_step_count;
      tiles_.step_count = std::min(kSegmentStepCount, total_step_count - step);
      const int byte_count = tiles_.step_count * step_byte_count;
      tiles_.segments = task_.input_codes.GetSegment(0, step / kSegmentStepCount);
      tiles_.prefetch =
          is_last_chunk_ ? static_cast<const std::byte*>(next_panel) : stored + byte_count;
      if (shape.format == WeightFormat::kInt8) {
        word_sum.AddLanes(tiles_.HalveWeights(reinterpret_cast<const int8_t*>(stored)));
      } else {
        ExpandWeights(shape.format, stored, tiles_.step_count, tiles_.prefetch, expanded_steps_);
        word_sum.AddWords(stored, byte_count);
        tiles_.HalveWeights(expanded_steps_);
      }
      stored += byte_count;
      writer_ = is_last_chunk_ ? writer : nullptr;
      ForEachRowTile<Tiles::kRowCount>(*this, interleaved_ ? MultiplyInterleavingTiles() : 0,
                                       row_count_);
    }
    writer_ = nullptr;
    word_sum.AddWords(&header, sizeof(PanelHeader));
    return word_sum.GetTotal() == 0;
  }

  // Multiplies the chunk's whole tiles, and returns their row count.
  int MultiplyInterleavingTiles() {
    int row = 0;
    for (; row + Tiles::kRowCount <= row_count_; row += Tiles::kRowCount) {
      if (!interleaved_->StartTile(Tiles::kRowCount) || --plain_tile_count_ >= 0 ||
          tiles_.step_count < kSegmentStepCount) {
        Multiply<Tiles::kRowCount>(row);
        continue;
      }
      tiles_.interleaved_bytes = interleaved_->TakePrefetchBytes();
      Multiply<Tiles::kRowCount, /*kPrefetches=*/true>(row);
      if (!interleaved_->IsChunkPrefetched()) continue;
      ChunkProduct<0> chunk = interleaved_->StartChunk();
      chunk.MultiplyRows(0, interleaved_->GetRowCount());
      interleaved_->FinishChunk(chunk);
      plain_tile_count_ = kInterleavingTileCount - kPrefetchingTileCount;
    }
    return row;
  }

  [[gnu::noinline]] void FinishRows(int first_row, int end_row) const {
    for (int row = first_row; row < end_row; ++row) {
      const int32_t row_term = task_.row_terms[row];
      int32_t* const sums = tiles_.sums + row * kPanelWidth;
      SEQSPLIT_UNROLL for (int vector = 0; vector < kRunVectorCount; ++vector) {
        const Ints halves = Load<Ints>(sums + vector * kLaneCount) - tiles_.column_terms[vector];
        StoreBytes(halves + (halves + row_term), sums + vector * kLaneCount);
      }
    }
    if (writer_ != nullptr) writer_->WriteRows(first_row, end_row);
  }

  alignas(kCacheLineByteCount) PanelSums sums_;
  int8_t expanded_steps_[kSegmentStepCount * kStepByteCount];
  Tiles tiles_;
  std::optional<InterleavedCursor> interleaved_;
  const LinearTask& task_;
  const OutputWriter* writer_ = nullptr;  // Set during the last chunk of a panel of the weights.
  int row_count_;
  bool is_last_chunk_ = false;
  int plain_tile_count_ = 0;  // Before the next interleaved chunk is prefetched.
};

template <typename Tiles>
bool MultiplySevenBitPanels(const LinearTask& task, InterleavedTasks* interleaved_tasks) {
  return SevenBitProduct<Tiles>(task, interleaved_tasks).MultiplyPanels();
}

template <typename Tiles>
constexpr SevenBitKernel BuildSevenBitKernel(const char* name) {
  return {name, Tiles::PrepareRow, MultiplySevenBitPanels<Tiles>};
}

}  // namespace
}  // namespace seqsplit
