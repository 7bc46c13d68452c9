#pragma once

// Loops that measure the processor's limits.

#include "kernels/simd/tile_product.h"

namespace seqsplit {
namespace {

// Uses the unsigned product, which is the shorter instruction sequence where the two differ.
inline int64_t RunPeakLoop(int iteration_count) {
  constexpr int kChainCount = 12;
  Ints sums[kChainCount] = {};
  const Ints left = Ints{} + (iteration_count & kMaxCode);
  Ints right = Ints{} + 1;
  for (int iteration = 0; iteration < iteration_count; ++iteration) {
    SEQSPLIT_UNROLL for (Ints& sum : sums) {
      HideValue(right);
      sum = AddUnsignedProducts(sum, left, right);
    }
  }
  SEQSPLIT_UNROLL for (Ints& sum : sums) HideValue(sum);
  return int64_t{iteration_count} * kChainCount * kLaneCount * kStepDepth;
}

inline int32_t ReadMemory(std::span<const int32_t> words) {
  Ints combined = {};
  for (size_t begin = 0; begin < words.size(); begin += kRunLength) {
    SEQSPLIT_UNROLL for (int index = 0; index < kRunLength; index += kLaneCount) {
      combined ^= Load<Ints>(&words[begin + index]);
    }
  }
  int32_t result = 0;
  for (int lane = 0; lane < kLaneCount; ++lane) result ^= combined[lane];
  return result;
}

}  // namespace
}  // namespace seqsplit
