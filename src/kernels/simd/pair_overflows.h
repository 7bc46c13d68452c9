#pragma once

// A faster exact product for linear layers where kSumsPairsIn16Bits.
//
// With the weights as unsigned bytes (code + 128), no sign has to move between the operands, which
// saves one instruction in four. The 16-bit sum of two products then fits only if the two
// activation codes add up to at most 128 in magnitude. About 1% of the pairs do not. Their second
// code moves to a list after the row's codes, and is multiplied separately.

#include "kernels/simd/tile_product.h"

namespace seqsplit {
namespace {

constexpr int32_t kEndOfOverflows = INT32_MAX;

// Limits the pairs of `codes`, and writes GetOverflowByteCount(code_count) bytes at most after
// them.
inline void MovePairOverflows(int8_t* codes, int code_count) {
  using Shorts [[gnu::vector_size(sizeof(Ints))]] = int16_t;
  auto* const header = reinterpret_cast<PairOverflow*>(codes + code_count);
  PairOverflow* next = header + 1;
  Ints code_sums = {};
  for (int index = 0; index < code_count; index += sizeof(Shorts)) {
    const auto pairs = Load<Shorts>(codes + index);
    code_sums = AddUnsignedProducts(code_sums, Ints{} + 0x01010101, reinterpret_cast<Ints>(pairs));
    const Shorts sums = (pairs << 8 >> 8) + (pairs >> 8);
    const Shorts moved = pairs & ~0xff & ((sums > 128) | (sums < -128));
    StoreBytes(pairs ^ moved, codes + index);
    int32_t moved_steps[kLaneCount];
    StoreBytes(moved, moved_steps);
    for (unsigned mask = GetLaneMask(reinterpret_cast<Ints>(moved) != 0); mask != 0;
         mask &= mask - 1) {
      const int lane = std::countr_zero(mask);
      *next++ = {.step = index / kStepDepth + lane, .value = moved_steps[lane]};
    }
  }
  next->step = kEndOfOverflows;
  header->value = 0;
  for (int lane = 0; lane < kLaneCount; ++lane)
    header->value -= kUnsignedCodeOffset * code_sums[lane];
}

// Completes one row's sums with the steps [first_step, end_step) of a panel, which start at
// `steps`. `overflow` is the row's position in its list; this function sets it when `first_step` is
// 0.
SEQSPLIT_INLINE void AddPairOverflows(std::span<const int8_t> row_codes, const int8_t* steps,
                                      int first_step, int end_step, const PairOverflow*& overflow,
                                      int32_t* sums) {
  int32_t offset_correction = 0;
  if (first_step == 0) {
    overflow = reinterpret_cast<const PairOverflow*>(row_codes.data() + row_codes.size());
    offset_correction = overflow++->value;
  }
  Ints totals[kRunVectorCount];
  SEQSPLIT_UNROLL for (int vector = 0; vector < kRunVectorCount; ++vector) {
    totals[vector] = Load<Ints>(sums + vector * kLaneCount) + offset_correction;
  }
  for (; overflow->step < end_step; ++overflow) {
    const int8_t* step = steps + (overflow->step - first_step) * kStepByteCount;
    SEQSPLIT_UNROLL for (int vector = 0; vector < kRunVectorCount; ++vector) {
      totals[vector] = AddProducts<LeftCodes::kPairLimited>(
          totals[vector], Ints{} + overflow->value, Load<Ints>(step + vector * sizeof(Ints)));
    }
  }
  SEQSPLIT_UNROLL for (int vector = 0; vector < kRunVectorCount; ++vector) {
    StoreBytes(totals[vector], sums + vector * kLaneCount);
  }
}

}  // namespace
}  // namespace seqsplit
