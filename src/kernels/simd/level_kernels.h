#pragma once

// Decoding of bit-packed indices into a table of levels.

#include "kernels/simd/row_kernels.h"

namespace seqsplit {
namespace {

// Returns the kLaneCount codes from `first_code` on, of a run that is packed from the lowest bit
// up. The higher bits of each lane are unspecified.
template <int kBitCount>
SEQSPLIT_INLINE Words UnpackCodes(const char* run, int first_code) {
  // One word holds this many codes, which start at bit 0 or 4 of a byte.
  constexpr int kWordCodeCount = std::bit_floor(32U / kBitCount);
  constexpr int kLastWordOffset = kRunLength * kBitCount / 8 - sizeof(uint32_t);
  const Ints indices = GetLaneIndices(LaneIndices()) + first_code;
  Words words = {};
  Ints shifts = {};
  SEQSPLIT_UNROLL for (int lane = 0; lane < kLaneCount; lane += kWordCodeCount) {
    const int offset = std::min((first_code + lane) * kBitCount / 8, kLastWordOffset);
    const Ints is_in_word = indices >= first_code + lane;
    words = is_in_word ? Load<uint32_t>(run + offset) + Words{} : words;
    shifts = is_in_word ? indices * kBitCount - 8 * offset : shifts;
  }
  return words >> reinterpret_cast<Words>(shifts);
}

// Writes one vector's values, and returns their greatest magnitude in each lane.
template <int kBitCount>
SEQSPLIT_INLINE Floats AddLevels(const char* codes, const float* levels, float scale,
                                 const float* offsets, std::span<float> values) {
  constexpr unsigned kLevelCount = 1 << kBitCount;
  const Floats scaled_levels = scale * Load(levels);
  Floats maxima = {};
  for (size_t begin = 0; begin < values.size(); begin += kRunLength) {
    Run run;
    SEQSPLIT_UNROLL for (int index = 0; index < kRunVectorCount; ++index) {
      const Words indices =
          UnpackCodes<kBitCount>(codes + begin * kBitCount / 8, index * kLaneCount);
      Floats differences;
      if constexpr (kLevelCount <= kLaneCount) {
        differences = LookUpLanes(scaled_levels, indices);
      } else {
        Floats selected = LookUp32(levels, indices);
        SEQSPLIT_UNROLL for (unsigned first = 32; first < kLevelCount; first += 32) {
          selected = indices % kLevelCount >= first ? LookUp32(levels + first, indices) : selected;
        }
        differences = scale * selected;
      }
      run[index] = Load(offsets + begin + index * kLaneCount) + differences;
      Store(run[index], &values[begin + index * kLaneCount]);
    }
    maxima = Max(maxima, FindMaxMagnitudes(run));
  }
  return maxima;
}

// Keys and values alternate. Those of a batch share the reduction of their maxima.
template <int kBitCount>
void RequantizeLevelsOfWidth(const LevelRows& input, std::span<QuantizedKvRow> rows) {
  const int head_size = input.head_size;
  const int vector_count = 2 * static_cast<int>(rows.size());
  alignas(kCacheLineByteCount) float values[kLaneCount * kMaxHeadSize];
  Floats lane_maxima[kLaneCount] = {};
  for (int first = 0; first < vector_count; first += kLaneCount) {
    const int batch_size = std::min(kLaneCount, vector_count - first);
    for (int index = 0; index < batch_size; ++index) {
      const int vector = first + index;
      lane_maxima[index] = AddLevels<kBitCount>(
          input.codes + vector * input.stride, input.levels.data(), input.scales[vector],
          input.offsets[vector % 2], std::span(values + index * head_size, head_size));
    }
    const Floats magnitudes = ReduceEachVector<Reduction::kMax>(lane_maxima);
    const Floats scales = magnitudes / Broadcast(kMaxCode);
    for (int index = 0; index < batch_size; ++index) {
      QuantizedKvRow& row = rows[(first + index) / 2];
      const bool is_key = (first + index) % 2 == 0;
      (is_key ? row.key_scale : row.value_scale) = scales[index];
      RoundToCodes(std::span(values + index * head_size, head_size), magnitudes[index], 0,
                   is_key ? row.key_codes : row.value_codes);
    }
  }
}

inline void RequantizeLevels(const LevelRows& input, std::span<QuantizedKvRow> rows) {
  static constexpr std::array kFunctions = {RequantizeLevelsOfWidth<2>, RequantizeLevelsOfWidth<3>,
                                            RequantizeLevelsOfWidth<4>, RequantizeLevelsOfWidth<5>,
                                            RequantizeLevelsOfWidth<6>, RequantizeLevelsOfWidth<7>};
  kFunctions[input.bit_count - 2](input, rows);
}

}  // namespace
}  // namespace seqsplit
