#pragma once

// Expands weights of fewer than 8 bits to steps of int8 codes.

#include "kernels/simd/vector_math.h"

namespace seqsplit {
namespace {

// No product of an index and a multiplier exceeds 255, so a 16-bit product expands two codes.
using Halves [[gnu::vector_size(sizeof(Words))]] = uint16_t;

// The grid of each lane's column.
struct LaneGrids {
  // Each lane of the arguments holds one byte.
  SEQSPLIT_INLINE LaneGrids(Words multiplier, Words minimum)
      : multipliers(reinterpret_cast<Halves>(multiplier | multiplier << 16)),
        minimums(reinterpret_cast<UnsignedBytes>(reinterpret_cast<Halves>(minimum | minimum << 16) *
                                                 0x101)) {}

  SEQSPLIT_INLINE void StoreCodes(Halves indices, int8_t* codes) const {
    StoreBytes(reinterpret_cast<UnsignedBytes>(indices * multipliers) + minimums, codes);
  }

  Halves multipliers;
  UnsignedBytes minimums;
};

template <typename Block>
SEQSPLIT_INLINE Halves LoadNibbles(const Block& block, int column, int step) {
  constexpr int kHalfStepCount = kWeightBlockStepCount / 2;
  return Load<Halves>(&block.nibbles[step % kHalfStepCount][column * kStepDepth]) >>
             (step / kHalfStepCount * 4) &
         0x0f0f;
}

SEQSPLIT_INLINE void ExpandColumns(const Int4Block& block, int column, int8_t* __restrict steps) {
  const auto grid_bytes = Load<Words>(block.grids[column]);
  SEQSPLIT_UNROLL for (int step = 0; step < kWeightBlockStepCount; ++step) {
    const Words grid = grid_bytes >> (step / kInt4GroupStepCount * 16);
    LaneGrids(grid & 0xff, grid >> 8 & 0xff)
        .StoreCodes(LoadNibbles(block, column, step),
                    steps + GetPanelOffset(column, step * kStepDepth));
  }
}

SEQSPLIT_INLINE void ExpandColumns(const Int5Block& block, int column, int8_t* __restrict steps) {
  const auto grid_bytes = Load<Words>(block.grids[column]);
  SEQSPLIT_UNROLL for (int step = 0; step < kWeightBlockStepCount; ++step) {
    const Words grid = grid_bytes >> (step / kInt5GroupStepCount * 8) & 0xff;
    const LaneGrids grids(
        grid % (1 << kInt5MultiplierBitCount) + 1,
        ((grid >> kInt5MultiplierBitCount) * kInt5MinimumStride - kMaxCode) & 0xff);
    const auto bits = Load<Halves>(&block.high_bits[step / 8][column * kStepDepth]);
    const Halves high_bits = (step % 8 < 4 ? bits << (4 - step % 4) : bits >> step % 4) & 0x1010;
    grids.StoreCodes(LoadNibbles(block, column, step) | high_bits,
                     steps + GetPanelOffset(column, step * kStepDepth));
  }
}

template <typename Block>
[[gnu::noinline]] void ExpandBlocks(const Block* __restrict blocks, int step_count,
                                    const std::byte* prefetch, int8_t* __restrict steps) {
  constexpr size_t kPrefetchStride = sizeof(Block) * kLaneCount / kPanelWidth;
  for (int step = 0; step < step_count; step += kWeightBlockStepCount, ++blocks) {
    for (int column = 0; column < kPanelWidth; column += kLaneCount, prefetch += kPrefetchStride) {
      SEQSPLIT_UNROLL for (size_t offset = 0; offset < kPrefetchStride;
                           offset += kCacheLineByteCount) {
        PrefetchLine(prefetch + offset);
      }
      ExpandColumns(*blocks, column, steps + step * kStepByteCount);
    }
  }
}

// `format` is not kInt8. It prefetches as many bytes as it reads.
inline void ExpandWeights(WeightFormat format, const void* blocks, int step_count,
                          const std::byte* prefetch, int8_t* steps) {
  if (format == WeightFormat::kInt4) {
    ExpandBlocks(static_cast<const Int4Block*>(blocks), step_count, prefetch, steps);
  } else {
    ExpandBlocks(static_cast<const Int5Block*>(blocks), step_count, prefetch, steps);
  }
}

}  // namespace
}  // namespace seqsplit
