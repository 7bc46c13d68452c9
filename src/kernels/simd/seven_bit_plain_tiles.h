#pragma once

// The Tiles of seven_bit_product.h that use the tile of the 8-bit product.

#include "kernels/simd/seven_bit_product.h"

namespace seqsplit {
namespace {

constexpr Ints kCodeOffsetBytes = Ints{} + static_cast<int32_t>(0x01010101U * kCodeOffset);

// Returns the sum of a row's codes without their offsets.
inline int32_t SumRowCodes(const ActivationCodes& row, int code_count) {
  Ints sums = {};
  for (int index = 0; index < code_count; index += sizeof(Ints)) {
    const int8_t* codes = row.GetSegment(0, index / kSegmentCodeCount) + index % kSegmentCodeCount;
    sums += AddSignedProducts(Ints{}, Load<Ints>(codes), Ints{} + 0x01010101);
  }
  return SumIntegerLanes(sums) - kCodeOffset * code_count;
}

// Halves kTileWidth columns of one step. The column terms cancel the activation codes' offset.
SEQSPLIT_INLINE void HalvePlainStep(const int8_t* step, int8_t* halved_step,
                                    Ints (&column_terms)[kTileVectorCount], Words& word_sums) {
  Words step_sums = {};
  SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
    const auto codes = Load<Words>(step + vector * sizeof(Words));
    step_sums += codes;
    StoreBytes(HalveCodes(codes), halved_step + vector * sizeof(Words));
    if constexpr (kCodeOffset != 0) {
      column_terms[vector] =
          AddSignedProducts(column_terms[vector], kCodeOffsetBytes, HalveCodes(codes));
    }
  }
  word_sums += step_sums;
}

// Issues the prefetches of a tile of kRowCount rows, at an even rate over kIterationCount calls.
template <int kRowCount, int kIterationCount, bool kPrefetchesInterleavedBytes>
struct TilePrefetcher {
  SEQSPLIT_INLINE TilePrefetcher(const SevenBitChunk& chunk, int first_row)
      : next_weights(chunk.prefetch),
        weight_stride(chunk.prefetch_stride),
        next_rows(chunk.segments + (first_row + kRowCount) * kSegmentCodeCount),
        interleaved_bytes(kPrefetchesInterleavedBytes ? chunk.interleaved_bytes : nullptr) {}

  SEQSPLIT_INLINE void PrefetchNextLines() {
    PrefetchToSecondLevel(next_weights);
    next_weights += weight_stride;
    PrefetchLine(next_rows);
    next_rows += (kRowCount * kSegmentCodeCount - 1) / kIterationCount + 1;
    if constexpr (kPrefetchesInterleavedBytes) {
      constexpr int kStride = (kTilePrefetchByteCount - 1) / kIterationCount + 1;
      SEQSPLIT_UNROLL for (int offset = 0; offset < kStride; offset += kCacheLineByteCount) {
        PrefetchLine(interleaved_bytes + offset);
      }
      interleaved_bytes += kStride;
    }
  }

  const std::byte* next_weights;
  ptrdiff_t weight_stride;
  const int8_t* next_rows;
  const std::byte* interleaved_bytes;
};

// A chunk whose halved weights have the layout of a panel.
struct HalvedChunk : SevenBitChunk {
  SEQSPLIT_INLINE void AddColumnTerms(int first_column, const Ints (&terms)[kTileVectorCount]) {
    SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
      column_terms[first_column / kLaneCount + vector] += terms[vector];
    }
  }

  alignas(kCacheLineByteCount) int8_t halved_steps[kSegmentStepCount * kStepByteCount];
};

struct PlainTiles : HalvedChunk {
  static constexpr int kRowCount = kTileRowCount;
  static constexpr int kPrefetchCount =
      kSegmentStepCount / kUnrolledStepCount * (kPanelWidth / kTileWidth);

  static int32_t PrepareRow(const ActivationCodes& row, int code_count) {
    return SumRowCodes(row, code_count) >> 1;
  }

  [[gnu::noinline]] Words HalveWeights(const int8_t* steps) {
    Words word_sums = {};
    const int end_offset = step_count * kStepByteCount;
    for (int column = 0; column < kPanelWidth; column += kTileWidth) {
      Ints terms[kTileVectorCount] = {};
      for (int offset = column * kStepDepth; offset < end_offset; offset += kStepByteCount) {
        HalvePlainStep(steps + offset, halved_steps + offset, terms, word_sums);
      }
      AddColumnTerms(column, terms);
    }
    return word_sums;
  }

  template <int kHeight, bool kPrefetches>
  [[gnu::noinline]] void AddTile(int first_row) {
    TilePrefetcher<kHeight, kPrefetchCount, kPrefetches> prefetcher(*this, first_row);
    for (int column = 0; column < kPanelWidth; column += kTileWidth) {
      Tile<kHeight> tile;
      tile.LoadSums(sums + first_row * kPanelWidth + column, kPanelWidth);
      const int8_t* left = segments + first_row * kSegmentCodeCount;
      const int8_t* step = halved_steps + column * kStepDepth;
      for (int count = AssumePositive(step_count / kUnrolledStepCount); count != 0; --count) {
        tile.template AddSteps<LeftCodes::kSigned>(left, kSegmentCodeCount, step);
        left += kUnrolledStepCount * kStepDepth;
        step += kUnrolledStepCount * kStepByteCount;
        prefetcher.PrefetchNextLines();
      }
      tile.StoreSums(sums + first_row * kPanelWidth + column, kPanelWidth);
    }
    prefetch = prefetcher.next_weights;
  }
};

}  // namespace
}  // namespace seqsplit
