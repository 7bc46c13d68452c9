#pragma once

// Transposition of a whole block's rows into the panels of a KV block.

#include "kernels/simd/vector_math.h"

namespace seqsplit {
namespace {

// Interleaves the lanes of two vectors, and returns kLaneCount of them from kFirstLane on.
template <size_t kFirstLane, size_t... kLanes>
SEQSPLIT_INLINE Words InterleaveLanes(Words even, Words odd,
                                      std::index_sequence<kLanes...> /*lanes*/) {
  return __builtin_shufflevector(
      even, odd, ((kFirstLane + kLanes) / 2 + (kFirstLane + kLanes) % 2 * kLaneCount)...);
}

// Afterwards, element kCount * i + j of the concatenated vectors is lane i of vector j.
template <int kCount>
SEQSPLIT_INLINE void TransposeVectors(Words (&vectors)[kCount]) {
  constexpr int kStageCount = std::countr_zero(unsigned{kCount});
  SEQSPLIT_UNROLL for (int stage = 0; stage < kStageCount; ++stage) {
    Words results[kCount];
    SEQSPLIT_UNROLL for (int index = 0; index < kCount / 2; ++index) {
      const Words odd = vectors[index + kCount / 2];
      results[2 * index] = InterleaveLanes<0>(vectors[index], odd, LaneIndices());
      results[2 * index + 1] = InterleaveLanes<kLaneCount>(vectors[index], odd, LaneIndices());
    }
    SEQSPLIT_UNROLL for (int index = 0; index < kCount; ++index) vectors[index] = results[index];
  }
}

SEQSPLIT_INLINE Ints AddSignedBytes(Ints sums, Words bytes) {
  return AddUnsignedProducts(sums, Ints{} + 0x01010101, reinterpret_cast<Ints>(bytes));
}

// Exchanges the bits of `high` under kMask with those of `low` under kMask << kShift.
template <int kShift, uint32_t kMask>
SEQSPLIT_INLINE void ExchangeBits(Words& low, Words& high) {
  const Words difference = (low >> kShift ^ high) & kMask;
  high ^= difference;
  low ^= difference << kShift;
}

inline void WriteKeyPanel(const QuantizedKvRows& rows, int head_size, const KvBlockLayout& block,
                          uint32_t* word_sums) {
  for (int first_row = 0; first_row < kKvBlockRowCount; first_row += kLaneCount) {
    Words sums = {};
    Ints code_sums = {};
    for (int depth = 0; depth < head_size; depth += kLaneCount * kStepDepth) {
      Words steps[kLaneCount];
      SEQSPLIT_UNROLL for (int index = 0; index < kLaneCount; ++index) {
        steps[index] = Load<Words>(rows[first_row + index].key_codes + depth);
      }
      TransposeVectors(steps);
      int8_t* destination = block.keys + GetPanelOffset(first_row, depth);
      SEQSPLIT_UNROLL for (int index = 0; index < kLaneCount; ++index) {
        StoreBytes(steps[index], destination + index * kStepByteCount);
        sums += steps[index];
        code_sums = AddSignedBytes(code_sums, steps[index]);
      }
    }
    StoreBytes(sums, word_sums + first_row);
    StoreBytes(code_sums * -kUnsignedCodeOffset, block.header->keys.offset_corrections + first_row);
  }
}

inline void WriteValuePanels(const QuantizedKvRows& rows, int head_size, const KvBlockLayout& block,
                             uint32_t* word_sums) {
  Floats lane_sums[kKvBlockRowCount];  // Of the bytes as unsigned values, each less 128.
  for (int step = 0; step < kValueStepCount; ++step) {
    Ints sums[kStepDepth] = {};
    for (int column = 0; column < head_size; column += kLaneCount * kStepDepth) {
      Words vectors[kStepDepth];
      SEQSPLIT_UNROLL for (int depth = 0; depth < kStepDepth; ++depth) {
        vectors[depth] = Load<Words>(rows[step + depth * kValueStepCount].value_codes + column);
        sums[depth] = AddSignedBytes(sums[depth], vectors[depth] ^ 0x80808080U);
      }
      ExchangeBits<8, 0x00ff00ff>(vectors[0], vectors[1]);
      ExchangeBits<8, 0x00ff00ff>(vectors[2], vectors[3]);
      ExchangeBits<16, 0xffff>(vectors[0], vectors[2]);
      ExchangeBits<16, 0xffff>(vectors[1], vectors[3]);
      TransposeVectors(vectors);
      int8_t* destination = block.values + column / kPanelWidth * kValuePanelByteCount +
                            GetPanelOffset(column % kPanelWidth, step * kStepDepth);
      SEQSPLIT_UNROLL for (int index = 0; index < kStepDepth; ++index) {
        StoreBytes(vectors[index], destination + index * sizeof(Words));
      }
    }
    SEQSPLIT_UNROLL for (int depth = 0; depth < kStepDepth; ++depth) {
      lane_sums[step + depth * kValueStepCount] = ConvertToFloats(sums[depth]);
    }
  }
  for (int row = 0; row < kKvBlockRowCount; row += kLaneCount) {
    const Ints sums =
        __builtin_convertvector(ReduceEachVector<Reduction::kSum>(lane_sums + row), Ints) +
        kUnsignedCodeOffset * head_size;
    const Words shifted_sums = reinterpret_cast<Words>(sums)
                               << 8 * (GetValueDepth(row) % kStepDepth);
    StoreBytes(Load<Words>(word_sums + row) + shifted_sums, word_sums + row);
  }
}

inline void WriteBlockCodes(const QuantizedKvRows& rows, int head_size, const KvBlockLayout& block,
                            uint32_t* word_sums) {
  WriteKeyPanel(rows, head_size, block, word_sums);
  WriteValuePanels(rows, head_size, block, word_sums);
}

}  // namespace
}  // namespace seqsplit
