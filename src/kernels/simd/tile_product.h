#pragma once

// The int8 matrix product on registers, shared by the linear layers and both products of attention.

#include "kernels/simd/vector_math.h"

namespace seqsplit {
namespace {

constexpr int kTileWidth = kTileVectorCount * kLaneCount;

enum class LeftCodes { kSigned, kUnsigned };

template <LeftCodes kLeftCodes>
SEQSPLIT_INLINE Ints AddProducts(Ints sums, Ints left, Ints right) {
  if constexpr (kLeftCodes == LeftCodes::kSigned) {
    return AddSignedProducts(sums, left, right);
  } else {
    return AddUnsignedProducts(sums, left, right);
  }
}

// Otherwise g++ 12 computes the address of each of a tile's vectors separately, and keeps all of
// them on the stack during the product.
template <typename Element>
SEQSPLIT_INLINE void HideAddress(Element*& address) {
  asm volatile("" : "+r"(address));
}

// A loop that may not run makes g++ 12 keep a second copy of a tile on the stack.
SEQSPLIT_INLINE int AssumePositive(int iteration_count) {
  if (iteration_count <= 0) std::unreachable();
  return iteration_count;
}

// Integer sums for kRowCount rows and kTileWidth columns of a panel.
template <int kRowCount>
struct Tile {
  // Starts each row from the kTileWidth values at `source + row * row_stride`.
  SEQSPLIT_INLINE void LoadSums(const int32_t* source, ptrdiff_t row_stride) {
    HideAddress(source);
    SEQSPLIT_UNROLL for (int row = 0; row < kRowCount; ++row) {
      SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
        sums[row][vector] = Load<Ints>(source + row * row_stride + vector * kLaneCount);
      }
    }
  }

  SEQSPLIT_INLINE void StoreSums(int32_t* destination, ptrdiff_t row_stride) const {
    HideAddress(destination);
    SEQSPLIT_UNROLL for (int row = 0; row < kRowCount; ++row) {
      SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
        StoreBytes(sums[row][vector], destination + row * row_stride + vector * kLaneCount);
      }
    }
  }

  // Adds the products of kStepDepth codes of each row of `left` with one step of a panel.
  template <LeftCodes kLeftCodes>
  SEQSPLIT_INLINE void AddStep(const int8_t* left, ptrdiff_t left_stride, const int8_t* step) {
    Ints right[kTileVectorCount];
    SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
      right[vector] = Load<Ints>(step + vector * sizeof(Ints));
    }
    SEQSPLIT_UNROLL for (int row = 0; row < kRowCount; ++row) {
      const Ints codes = Load<int32_t>(left + row * left_stride) + Ints{};
      SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
        sums[row][vector] = AddProducts<kLeftCodes>(sums[row][vector], codes, right[vector]);
      }
    }
  }

  // The same for kUnrolledStepCount consecutive steps.
  template <LeftCodes kLeftCodes>
  SEQSPLIT_INLINE void AddSteps(const int8_t* left, ptrdiff_t left_stride, const int8_t* steps) {
    SEQSPLIT_UNROLL for (int step = 0; step < kUnrolledStepCount; ++step) {
      AddStep<kLeftCodes>(left + step * kStepDepth, left_stride, steps + step * kStepByteCount);
    }
  }

  Ints sums[kRowCount][kTileVectorCount];
};

constexpr int32_t kZeroSums[kPanelWidth] = {};

// Returns the values from which the sums of a signed product with these columns start.
SEQSPLIT_INLINE const int32_t* GetInitialSums(const ColumnScales& columns) {
  return kCodeOffset == 0 ? kZeroSums : columns.offset_corrections;
}

// The product of a task's rows with one chunk of a panel of weights.
struct ChunkOperands {
  const int8_t* segments;  // Of each row.
  int first_step;          // Within the segments.
  int step_count;
  const int8_t* steps;  // The weights, from `first_step` on.
  const int32_t* initial_sums;
  int initial_stride;
  int32_t* sums;  // [row][kPanelWidth]
  // The next chunk is prefetched at an even rate: by the stride for each tile's kUnrolledStepCount
  // steps.
  const std::byte* prefetch;
  ptrdiff_t prefetch_stride;
  // Set by a product that sums the words of `steps` on the way.
  bool has_word_sums = false;
  Words word_sums = {};
};

// Defined in short_sums.h, for kSumsIn16Bits.
template <bool kIsEnabled>
class ShortSums {
 public:
  ShortSums(ChunkOperands& chunk, int row_count);
  static void PrepareSegment(ShortSumSegment& segment, int step_count);
  void MultiplyRows(ChunkOperands& chunk, int first_row, int row_count) const;
};

// Calls kernel.Multiply<N>(first_row) for tiles of N <= kRowCount rows that cover the given rows.
template <int kRowCount = kTileRowCount, typename Kernel>
SEQSPLIT_INLINE void ForEachRowTile(Kernel& kernel, int first_row, int end_row) {
  for (; first_row + kRowCount <= end_row; first_row += kRowCount) {
    kernel.template Multiply<kRowCount>(first_row);
  }
  if constexpr (kRowCount > 1) {
    if (first_row < end_row) ForEachRowTile<kRowCount - 1>(kernel, first_row, end_row);
  }
}

}  // namespace
}  // namespace seqsplit
