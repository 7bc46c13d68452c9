#pragma once

// Transposition of a whole block's rows into the panels of a KV block, and the block's header.

#include "kernels/simd/vector_math.h"

namespace seqsplit {
namespace {

// Within each group of both vectors, interleaves their elements of kElementSize bytes, and returns
// the low or the high half of the result.
template <size_t kElementSize, bool kIsHigh, size_t... kBytes>
SEQSPLIT_INLINE Words InterleaveElements(Words even, Words odd,
                                         std::index_sequence<kBytes...> /*bytes*/) {
  constexpr size_t kGroupSize = 4 * kGroupLaneCount;
  return reinterpret_cast<Words>(__builtin_shufflevector(
      reinterpret_cast<UnsignedBytes>(even), reinterpret_cast<UnsignedBytes>(odd),
      (kBytes / kElementSize % 2 * sizeof(Words) + kBytes / kGroupSize * kGroupSize +
       (kIsHigh ? kGroupSize / 2 : 0) + kBytes % kGroupSize / (2 * kElementSize) * kElementSize +
       kBytes % kElementSize)...));
}

template <size_t kElementSize>
SEQSPLIT_INLINE void InterleavePair(Words even, Words odd, Words* halves) {
  constexpr auto kBytes = std::make_index_sequence<sizeof(Words)>();
  halves[0] = InterleaveElements<kElementSize, false>(even, odd, kBytes);
  halves[1] = InterleaveElements<kElementSize, true>(even, odd, kBytes);
}

// Afterwards, element 4 * i + j of one group of the four vectors, concatenated, is element i of
// that group of vector j.
template <size_t kElementSize>
SEQSPLIT_INLINE void InterleaveFourVectors(Words* vectors) {
  Words pairs[2][2];
  InterleavePair<kElementSize>(vectors[0], vectors[1], pairs[0]);
  InterleavePair<kElementSize>(vectors[2], vectors[3], pairs[1]);
  InterleavePair<2 * kElementSize>(pairs[0][0], pairs[1][0], vectors);
  InterleavePair<2 * kElementSize>(pairs[0][1], pairs[1][1], vectors + 2);
}

// Exchanges the lanes of `low` whose index has the bit kDistance with the other lanes of `high`.
template <size_t kDistance, size_t... kLanes>
SEQSPLIT_INLINE void ExchangeLanes(Words& low, Words& high,
                                   std::index_sequence<kLanes...> /*lanes*/) {
  const Words new_low = __builtin_shufflevector(
      low, high, ((kLanes & kDistance) ? kLaneCount + kLanes - kDistance : kLanes)...);
  high = __builtin_shufflevector(
      low, high, ((kLanes & kDistance) ? kLaneCount + kLanes : kLanes + kDistance)...);
  low = new_low;
}

// Afterwards, lane j of vector i is lane i of vector j.
template <int kDistance = kLaneCount / 2>
SEQSPLIT_INLINE void TransposeVectors(Words (&vectors)[kLaneCount]) {
  if constexpr (kDistance >= kGroupLaneCount) {
    SEQSPLIT_UNROLL for (int index = 0; index < kLaneCount; ++index) {
      if ((index & kDistance) != 0) continue;
      ExchangeLanes<kDistance>(vectors[index], vectors[index + kDistance], LaneIndices());
    }
    TransposeVectors<kDistance / 2>(vectors);
  } else if constexpr (kDistance > 0) {
    SEQSPLIT_UNROLL for (int first = 0; first < kLaneCount; first += kGroupLaneCount) {
      InterleaveFourVectors<sizeof(uint32_t)>(vectors + first);
    }
  }
}

// Deals consecutive lanes to the groups in turn, so that InterleaveFourVectors keeps their order.
template <size_t... kLanes>
SEQSPLIT_INLINE Words DistributeLanes(Words words, std::index_sequence<kLanes...> /*lanes*/) {
  auto lanes = reinterpret_cast<Ints>(__builtin_shufflevector(
      words, words,
      (kLanes % kGroupLaneCount * (kLaneCount / kGroupLaneCount) + kLanes / kGroupLaneCount)...));
  HideValue(lanes);
  return reinterpret_cast<Words>(lanes);
}

SEQSPLIT_INLINE Ints AddSignedBytes(Ints sums, Words bytes) {
  return AddUnsignedProducts(sums, Ints{} + 0x01010101, reinterpret_cast<Ints>(bytes));
}

inline void WriteKeyPanel(const KvRowViews& rows, int head_size, const KvBlockLayout& block) {
  for (int first_row = 0; first_row < kKvBlockRowCount; first_row += kLaneCount) {
    Ints code_sums[2] = {};
    for (int depth = 0; depth < head_size; depth += kLaneCount * kStepDepth) {
      Words steps[kLaneCount];
      SEQSPLIT_UNROLL for (int index = 0; index < kLaneCount; ++index) {
        steps[index] = Load<Words>(rows.key_codes[first_row + index] + depth);
      }
      TransposeVectors(steps);
      int8_t* destination = block.keys + GetPanelOffset(first_row, depth);
      SEQSPLIT_UNROLL for (int index = 0; index < kLaneCount; ++index) {
        StoreBytes(steps[index], destination + index * kStepByteCount);
        code_sums[index % 2] = AddSignedBytes(code_sums[index % 2], steps[index]);
      }
    }
    StoreBytes((code_sums[0] + code_sums[1]) * -kUnsignedCodeOffset,
               block.header->keys.offset_corrections + first_row);
  }
}

inline void WriteValuePanels(const KvRowViews& rows, int head_size, const KvBlockLayout& block) {
  for (int column = 0; column < head_size; column += kLaneCount * kStepDepth) {
    int8_t* destination = block.values + column / kPanelWidth * kValuePanelByteCount +
                          GetPanelOffset(column % kPanelWidth, 0);
    for (int step = 0; step < kValueStepCount; ++step, destination += kStepByteCount) {
      Words vectors[kStepDepth];
      SEQSPLIT_UNROLL for (int depth = 0; depth < kStepDepth; ++depth) {
        const int8_t* codes = rows.value_codes[step + depth * kValueStepCount];
        vectors[depth] = DistributeLanes(Load<Words>(codes + column), LaneIndices());
      }
      InterleaveFourVectors<1>(vectors);
      SEQSPLIT_UNROLL for (int index = 0; index < kStepDepth; ++index) {
        StoreBytes(vectors[index], destination + index * sizeof(Words));
      }
    }
  }
}

// Returns log2(values) for positive normal `values`, with an absolute error below 2e-5.
SEQSPLIT_INLINE Floats ComputeLog2(Floats values) {
  const auto bits = reinterpret_cast<Ints>(values);
  const Ints exponents =
      (bits - std::bit_cast<int32_t>(std::numbers::sqrt2_v<float> / 2)) >> kMantissaBitCount;
  const Floats mantissas =
      MakeFloats(GetBits(values) - (reinterpret_cast<Words>(exponents) << kMantissaBitCount));
  const Floats ratios = (mantissas - 1) / (mantissas + 1);
  const Floats squares = ratios * ratios;
  const Floats series = 1 + squares * (1.0F / 3 + squares * (1.0F / 5));
  return ConvertToFloats(exponents) + 2 * std::numbers::log2e_v<float> * ratios * series;
}

// The fields of KvBlockHeader that derive from a value scale and a logit bias.
struct ValueTermVectors {
  SEQSPLIT_INLINE ValueTermVectors(Floats value_scales, Floats logit_biases) {
    const Floats scales = Max(Broadcast(kMinValueScale), value_scales);
    const Ints is_used = logit_biases > kUnusedRowBias;
    inverse_scales = is_used ? 1 / scales : Floats{};
    exponent_biases = is_used ? logit_biases * std::numbers::log2e_v<float> + ComputeLog2(scales)
                              : Broadcast(kMaskedLogit);
  }

  Floats inverse_scales;
  Floats exponent_biases;
};

inline void WriteValueTerms(float value_scale, float logit_bias, int row, KvBlockHeader& header) {
  const ValueTermVectors terms(Broadcast(value_scale), Broadcast(logit_bias));
  header.inverse_value_scales[row] = terms.inverse_scales[0];
  header.exponent_biases[row] = terms.exponent_biases[0];
}

inline void WriteBlockRows(const KvRowViews& rows, int head_size, const KvBlockLayout& block) {
  KvBlockHeader& header = *block.header;
  for (int row = 0; row < kKvBlockRowCount; row += kLaneCount) {
    const Floats value_scales = Load(rows.value_scales + row);
    const ValueTermVectors terms(value_scales, Load(rows.logit_biases + row));
    Store(Load(rows.key_scales + row), header.keys.scales + row);
    Store(value_scales, header.value_scales + row);
    Store(terms.inverse_scales, header.inverse_value_scales + row);
    Store(terms.exponent_biases, header.exponent_biases + row);
  }
  WriteKeyPanel(rows, head_size, block);
  WriteValuePanels(rows, head_size, block);
}

inline void WriteRowChecksums(const KvRowViews& rows, int head_size, const KvBlockLayout& block) {
  KvBlockHeader& header = *block.header;
  for (int first_row = 0; first_row < kKvBlockRowCount; first_row += kLaneCount) {
    Floats lane_sums[kLaneCount];  // Of the value codes as unsigned bytes, each less 128.
    for (int index = 0; index < kLaneCount; ++index) {
      Ints sums = {};
      for (int column = 0; column < head_size; column += sizeof(Words)) {
        sums = AddSignedBytes(
            sums, Load<Words>(rows.value_codes[first_row + index] + column) ^ 0x80808080U);
      }
      lane_sums[index] = ConvertToFloats(sums);
    }
    const Ints value_sums =
        __builtin_convertvector(ReduceEachVector<Reduction::kSum>(lane_sums), Ints) +
        kUnsignedCodeOffset * head_size;
    Words sums = reinterpret_cast<Words>(value_sums) << 8 * (GetValueDepth(first_row) % kStepDepth);
    for (int depth = 0; depth < head_size; depth += kStepDepth) {
      sums += Load<Words>(block.keys + GetPanelOffset(first_row, depth));
    }
    sums += Load<Words>(header.keys.offset_corrections + first_row);
    for (const float* field : {header.keys.scales, header.value_scales, header.inverse_value_scales,
                               header.exponent_biases}) {
      sums += Load<Words>(field + first_row);
    }
    StoreBytes(-sums, header.row_checksums + first_row);
  }
}

}  // namespace
}  // namespace seqsplit
