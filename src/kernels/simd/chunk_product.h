#pragma once

// The product of a task's rows with one chunk of a panel of weights.

#include "kernels/simd/output_writer.h"
#include "kernels/simd/tile_product.h"

namespace seqsplit {
namespace {

constexpr int kLinearTileRowCount = kSumsIn16Bits ? 48 : kTileRowCount;

// This many tiles prefetch one chunk of an interleaved product, at about 5 bytes a cycle.
constexpr int kPrefetchingTileCount = kTileWidth == kPanelWidth ? 4 : 2;
constexpr int kTilePrefetchByteCount = kSegmentStepCount * kStepByteCount / kPrefetchingTileCount;

// What a tile does for an interleaved product.
enum class InterleavedWork : uint8_t {
  kNone,
  kPrefetch,  // kTilePrefetchByteCount bytes from `interleaved_bytes`.
  kMultiply,  // The one row of `interleaved_chunk`, which has the same step_count.
};

SEQSPLIT_INLINE void AddStepWords(const int8_t* step, Words& word_sums) {
  SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
    word_sums += Load<Words>(step + vector * sizeof(Words));
  }
}

// A tile with the addresses of its next step.
template <int kRowCount>
struct TileCursor : Tile<kRowCount> {
  SEQSPLIT_INLINE TileCursor(const ChunkOperands& chunk, int first_row, int column)
      : left(chunk.segments + first_row * kSegmentCodeCount + chunk.first_step * kStepDepth),
        step(chunk.steps + column * kStepDepth) {
    this->LoadSums(chunk.initial_sums + first_row * chunk.initial_stride + column,
                   chunk.initial_stride);
  }

  SEQSPLIT_INLINE void AddNextStep() {
    this->template AddStep<LeftCodes::kSigned>(left, kSegmentCodeCount, step);
    left += kStepDepth;
    step += kStepByteCount;
  }

  const int8_t* left;
  const int8_t* step;
};

// It issues kPrefetchCount prefetches of the next chunk for each kUnrolledStepCount steps.
template <int kPrefetchCount>
struct ChunkProduct : ChunkOperands {
  static constexpr bool kHasFewRows = kPrefetchCount != 1;

  struct LastTile {
    template <int kRowCount>
    SEQSPLIT_INLINE void Multiply(int first_row) {
      product.template Multiply<kRowCount, InterleavedWork::kNone, /*kSumsWords=*/true>(first_row);
    }

    ChunkProduct& product;
  };

  SEQSPLIT_INLINE void MultiplyRows(int first_row, int row_count) {
    if constexpr (kSumsIn16Bits) {
      const ShortSums<kSumsIn16Bits> short_sums(*this, row_count);
      for (; first_row < row_count; first_row += kLinearTileRowCount) {
        const int end_row = std::min(row_count, first_row + kLinearTileRowCount);
        if (writer != nullptr) writer->PrefetchRows(first_row, end_row);
        short_sums.MultiplyRows(*this, first_row, end_row - first_row);
        if (writer != nullptr) writer->WriteRows(first_row, end_row);
      }
    } else if constexpr (kHasFewRows) {
      // Each tile prefetches the same number of bytes, so equal heights give an even rate.
      for (int count = DivideRoundingUp(row_count - first_row, kTileRowCount); count > 1; --count) {
        const int end_row = first_row + DivideRoundingUp(row_count - first_row, count);
        ForEachRowTile(*this, std::exchange(first_row, end_row), end_row);
      }
      LastTile last_tile{*this};
      ForEachRowTile(last_tile, first_row, row_count);
    } else {
      ForEachRowTile(*this, first_row, row_count);
    }
  }

  // The last tile sums the weights' words on the way, if it is partial or one of few.
  template <int kRowCount, InterleavedWork kWork = InterleavedWork::kNone,
            bool kSumsWords = !kHasFewRows && (kRowCount < kTileRowCount) &&
                              kWork != InterleavedWork::kMultiply>
  [[gnu::noinline]] void Multiply(int first_row) {
    if (writer != nullptr) writer->PrefetchRows(first_row, first_row + kRowCount);
    constexpr bool kHasSecondTile = kWork == InterleavedWork::kMultiply;
    Words weight_words = {};
    const int8_t* next_rows = segments + (first_row + kRowCount) * kSegmentCodeCount;
    const std::byte* interleaved_line = interleaved_bytes;
    for (int column = 0; column < kPanelWidth; column += kTileWidth) {
      TileCursor<kRowCount> tile(*this, first_row, column);
      TileCursor<1> second_tile(kHasSecondTile ? *interleaved_chunk : *this, 0, column);
      const std::byte* line = prefetch;
      for (int count = AssumePositive(step_count / kUnrolledStepCount); count != 0; --count) {
        SEQSPLIT_UNROLL for (int offset = 0; offset < kUnrolledStepCount; ++offset) {
          if constexpr (kSumsWords) AddStepWords(tile.step, weight_words);
          tile.AddNextStep();
          if constexpr (kHasSecondTile) {
            AddStepWords(second_tile.step, weight_words);
            second_tile.AddNextStep();
          }
        }
        SEQSPLIT_UNROLL for (int offset = 0; offset < kPrefetchCount; ++offset) {
          PrefetchLine(line + offset * kCacheLineByteCount);
        }
        line += prefetch_stride;
        if constexpr (kWork == InterleavedWork::kPrefetch) {
          constexpr int kStride = kTilePrefetchByteCount / kSegmentStepCount * kUnrolledStepCount *
                                  kTileWidth / kPanelWidth;
          SEQSPLIT_UNROLL for (int offset = 0; offset < kStride; offset += kCacheLineByteCount) {
            PrefetchLine(interleaved_line + offset);
          }
          interleaved_line += kStride;
        }
        if constexpr (!kHasFewRows) {
          PrefetchLine(next_rows);
          next_rows += kRowCount * kUnrolledStepCount * kStepDepth * kTileWidth / kPanelWidth;
        }
      }
      prefetch = line;
      tile.StoreSums(sums + first_row * kPanelWidth + column, kPanelWidth);
      if constexpr (kHasSecondTile) second_tile.StoreSums(interleaved_chunk->sums + column, 0);
    }
    if constexpr (kSumsWords || kHasSecondTile) {
      ChunkOperands& summed_chunk = kHasSecondTile ? *interleaved_chunk : *this;
      summed_chunk.has_word_sums = true;
      summed_chunk.word_sums = weight_words;
    }
    if (writer != nullptr) writer->WriteRows(first_row, first_row + kRowCount);
  }

  const OutputWriter* writer;  // Set for the last chunk.
  const std::byte* interleaved_bytes = nullptr;
  ChunkOperands* interleaved_chunk = nullptr;
};

}  // namespace
}  // namespace seqsplit
