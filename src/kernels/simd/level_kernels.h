#pragma once

// Decoding of bit-packed indices into a table of levels.

#include "kernels/simd/vector_math.h"

namespace seqsplit {
namespace {

// Returns the kLaneCount codes from `first_code` on, of a run that is packed from the lowest bit
// up.
template <int kBitCount>
SEQSPLIT_INLINE Words UnpackCodes(const char* run, int first_code) {
  // Four codes start at bit 0 or 4 of a byte, so one word holds them.
  constexpr int kWordCodeCount = 4;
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
  return words >> reinterpret_cast<Words>(shifts) & ((1 << kBitCount) - 1);
}

template <int kBitCount>
void AddLevelsOfWidth(const char* codes, const float* levels, float scale, const float* offsets,
                      std::span<float> values) {
  for (size_t begin = 0; begin < values.size(); begin += kRunLength) {
    SEQSPLIT_UNROLL for (int index = 0; index < kRunLength; index += kLaneCount) {
      const Words indices = UnpackCodes<kBitCount>(codes + begin * kBitCount / 8, index);
      Floats selected = LookUp32(levels, indices);
      SEQSPLIT_UNROLL for (unsigned first = 32; first < 1 << kBitCount; first += 32) {
        selected = indices >= first ? LookUp32(levels + first, indices) : selected;
      }
      Store(Load(offsets + begin + index) + scale * selected, &values[begin + index]);
    }
  }
}

inline void AddLevels(const char* codes, int bit_count, const float* levels, float scale,
                      const float* offsets, std::span<float> values) {
  static constexpr std::array kFunctions = {AddLevelsOfWidth<2>, AddLevelsOfWidth<3>,
                                            AddLevelsOfWidth<4>, AddLevelsOfWidth<5>,
                                            AddLevelsOfWidth<6>, AddLevelsOfWidth<7>};
  kFunctions[bit_count - 2](codes, levels, scale, offsets, values);
}

}  // namespace
}  // namespace seqsplit
