#pragma once

// Decoding of bit-packed indices into a table of levels. See journal/fast-span-decoding.md.
//
// A quad is kStepDepth vectors for kQuadLength consecutive components. Lane j of its vector d holds
// component kStepDepth * j + d, so the indices of a lane are adjacent, and so are its int8 codes.

#include "kernels/simd/row_kernels.h"

namespace seqsplit {
namespace {

using Quad = Floats[kStepDepth];
constexpr int kQuadLength = kStepDepth * kLaneCount;
#define SEQSPLIT_UNROLL_QUADS SEQSPLIT_PRAGMA(GCC unroll 4)

// Moves the indices of a quad to their lanes, from a vector whose last bytes are those indices.
template <int kBitCount>
class IndexSpreader {
 public:
  // `end_component` ends the quad. It reads up to sizeof(Words) bytes before `indices`.
  SEQSPLIT_INLINE static Words LoadLanes(const char* indices, int end_component) {
    const int end_bit = end_component * kBitCount;
    const auto words = Load<Words>(indices + (end_bit + 7) / 8 - sizeof(Words));
    if constexpr (kLaneCount == 1) {
      return words >> (32 - kLaneBitCount - (-end_bit & 7));
    } else {
      auto groups = reinterpret_cast<Ints>(SelectWords(words, LaneIndices()));
      HideValue(groups);  // One shuffle of bytes between groups would be slower than these two.
      const auto lanes = reinterpret_cast<Words>(SelectBytes(
          reinterpret_cast<UnsignedBytes>(groups), std::make_index_sequence<sizeof(Words)>()));
      return lanes >> reinterpret_cast<Words>(GetLaneIndices(LaneIndices()) * kLaneBitCount % 8);
    }
  }

 private:
  static constexpr int kLaneBitCount = kStepDepth * kBitCount;

  static constexpr int FindFirstByte(int lane) {
    return int{sizeof(Words)} - kLaneCount * kLaneBitCount / 8 + lane * kLaneBitCount / 8;
  }
  // Of the words that the group of `lane` receives.
  static constexpr int FindFirstWord(int lane) {
    return std::min(FindFirstByte(lane - lane % kGroupLaneCount) / 4, kLaneCount - kGroupLaneCount);
  }
  static constexpr int FindSourceByte(int byte) {
    constexpr int kGroupByteCount = 4 * kGroupLaneCount;
    const int offset = FindFirstByte(byte / 4) + byte % 4 - 4 * FindFirstWord(byte / 4);
    return byte - byte % kGroupByteCount + std::min(offset, kGroupByteCount - 1);
  }

  template <size_t... kLanes>
  SEQSPLIT_INLINE static Words SelectWords(Words words, std::index_sequence<kLanes...> /*lanes*/) {
    return __builtin_shufflevector(words, words,
                                   (FindFirstWord(kLanes) + kLanes % kGroupLaneCount)...);
  }
  template <size_t... kBytes>
  SEQSPLIT_INLINE static UnsignedBytes SelectBytes(UnsignedBytes bytes,
                                                   std::index_sequence<kBytes...> /*bytes*/) {
    return __builtin_shufflevector(bytes, bytes, FindSourceByte(kBytes)...);
  }
};

// The levels times one scale.
template <int kLevelCount>
class ScaledLevels {
 public:
  SEQSPLIT_INLINE ScaledLevels(const float* levels, Floats scale)
      : levels_(levels),
        scale_(scale),
        low_(scale * Load(levels)),
        high_(scale * Load(levels + kLaneCount)) {}

  // Ignores the bits of `indices` from kLevelCount up.
  SEQSPLIT_INLINE Floats LookUpLevels(Words indices) const {
    if constexpr (kLevelCount <= kLaneCount) {
      return LookUpLanes(low_, indices);
    } else if constexpr (kLaneCount == 8 && kLevelCount == 16) {
      constexpr int kSignShift = 31 - std::countr_zero(unsigned{kLaneCount});
      return reinterpret_cast<Ints>(indices << kSignShift) < 0 ? LookUpLanes(high_, indices)
                                                               : LookUpLanes(low_, indices);
    } else {
      Floats selected = LookUp32(levels_, indices);
      SEQSPLIT_UNROLL for (unsigned first = 32; first < kLevelCount; first += 32) {
        selected = indices % kLevelCount >= first ? LookUp32(levels_ + first, indices) : selected;
      }
      return scale_ * selected;
    }
  }

 private:
  const float* levels_;
  Floats scale_;
  Floats low_;
  Floats high_;
};

// Writes the quads of a vector at cache precision.
SEQSPLIT_INLINE void DequantizeQuads(const char* vector, int head_size, float* quads) {
  const auto scale = Load<float>(vector);
  for (int begin = 0; begin < head_size; begin += kQuadLength) {
    const auto codes = Load<Words>(vector + sizeof(scale) + begin);
    SEQSPLIT_UNROLL for (int depth = 0; depth < kStepDepth; ++depth) {
      const Ints signed_codes = reinterpret_cast<Ints>(codes << (24 - 8 * depth)) >> 24;
      Store(scale * ConvertToFloats(signed_codes), quads + begin + depth * kLaneCount);
    }
  }
}

// Writes the quads of one row's vector, and returns their greatest magnitude in each lane.
template <int kBitCount, int kHeadSize>
SEQSPLIT_INLINE Floats AddLevels(const char* vector, const float* levels, const float* mean,
                                 float* quads) {
  const char* indices = vector + sizeof(uint16_t);
  const Words scale_words = Load<uint32_t>(indices - sizeof(uint32_t)) + Words{};
  const ScaledLevels<1 << kBitCount> scaled_levels(levels, MakeFloats(scale_words & 0xffff0000));
  Floats maxima = {};
  SEQSPLIT_UNROLL_QUADS for (int begin = 0; begin < kHeadSize; begin += kQuadLength) {
    const Words lanes = IndexSpreader<kBitCount>::LoadLanes(indices, begin + kQuadLength);
    Quad quad;
    SEQSPLIT_UNROLL for (int depth = 0; depth < kStepDepth; ++depth) {
      const int offset = begin + depth * kLaneCount;
      quad[depth] = Load(mean + offset) + scaled_levels.LookUpLevels(lanes >> depth * kBitCount);
      Store(quad[depth], quads + offset);
    }
    const Floats quad_maxima = Max(MaxMagnitude(quad[0], quad[1]), MaxMagnitude(quad[2], quad[3]));
    maxima = begin == 0 ? quad_maxima : Max(maxima, quad_maxima);
  }
  return maxima;
}

// Has the effect of RoundToCodes without an offset. The rounded value of an odd component, times
// 256, is a part of the addend that rounds the even one, which packs both without a shuffle. Every
// addend is an even integer, so ties round as in RoundToCodes.
template <int kHeadSize>
SEQSPLIT_INLINE void RoundQuads(const float* quads, Floats inverse_scale, int8_t* codes) {
  constexpr float kBase = 0x1p23F;
  constexpr float kAddend = kBase + kUnsignedCodeOffset;
  constexpr float kPairAddend = kAddend - 256 * kBase;  // Exact.
  constexpr uint32_t kOffsetBits = std::bit_cast<uint32_t>(kBase) ^ 0x80808080;
  SEQSPLIT_UNROLL_QUADS for (int begin = 0; begin < kHeadSize; begin += kQuadLength) {
    Words pairs[2];
    SEQSPLIT_UNROLL for (int pair = 0; pair < 2; ++pair) {
      const float* even = quads + begin + 2 * pair * kLaneCount;
      const Floats odd = MultiplyAdd(Load(even + kLaneCount), inverse_scale, Broadcast(kAddend));
      const Floats addend = MultiplyAdd(odd, Broadcast(256), Broadcast(kPairAddend));
      pairs[pair] = GetBits(MultiplyAdd(Load(even), inverse_scale, addend));
    }
    StoreBytes(pairs[1] << 16 ^ pairs[0] ^ kOffsetBits, codes + begin);
  }
}

// Also advances `bytes`.
template <int kByteCount>
SEQSPLIT_INLINE void PrefetchBytes(const char*& bytes) {
  SEQSPLIT_UNROLL for (int offset = 0; offset < kByteCount; offset += kCacheLineByteCount) {
    PrefetchLine(bytes + offset);
  }
  bytes += kByteCount;
}

// `side` is 0 for the keys and 1 for the values. A batch of rows shares the reduction of its maxima
// and the divisions.
template <int kBitCount, int kHeadSize>
void RequantizeVectors(const LevelRows& input, int side, QuantizedVectors output) {
  constexpr int kMeanSize = LevelRows::CountMeanBytes(kHeadSize);
  constexpr int kVectorSize = LevelRows::CountVectorBytes(kHeadSize, kBitCount);
  const int row_count = input.row_count;
  const float* levels = input.levels.data();
  alignas(kCacheLineByteCount) float mean[kHeadSize];
  alignas(kCacheLineByteCount) float quads[kLaneCount][kHeadSize];
  DequantizeQuads(input.bytes + side * kMeanSize, kHeadSize, mean);
  const char* vector = input.bytes + 2 * kMeanSize + side * kVectorSize;
  // Each side prefetches one half, at an even rate.
  const char* next_bytes = input.next_bytes + side * (kMeanSize + row_count * kVectorSize);
  PrefetchBytes<kMeanSize>(next_bytes);
  Floats lane_maxima[kLaneCount];
  for (int first = 0; first < row_count; first += kLaneCount) {
    const int batch_size = std::min(kLaneCount, row_count - first);
    for (int index = 0; index < batch_size; ++index, vector += 2 * kVectorSize) {
      PrefetchBytes<kVectorSize>(next_bytes);
      lane_maxima[index] = AddLevels<kBitCount, kHeadSize>(vector, levels, mean, quads[index]);
    }
    for (int index = batch_size; index < kLaneCount; ++index) lane_maxima[index] = lane_maxima[0];
    const Floats magnitudes = ReduceEachVector<Reduction::kMax>(lane_maxima);
    float inverse_scales[kLaneCount];
    Store(ComputeInverseScales(magnitudes), inverse_scales);
    StorePartial(magnitudes / Broadcast(kMaxCode), output.scales + first, batch_size);
    for (int index = 0; index < batch_size; ++index, output.codes += kHeadSize) {
      RoundQuads<kHeadSize>(quads[index], Broadcast(inverse_scales[index]), output.codes);
    }
  }
}

template <int kHeadSize = kMinHeadSize>
void RequantizeLevels(const LevelRows& input, QuantizedVectors keys, QuantizedVectors values) {
  if constexpr (kHeadSize < kMaxHeadSize) {
    if (input.head_size > kHeadSize) return RequantizeLevels<2 * kHeadSize>(input, keys, values);
  }
  static constexpr std::array kFunctions = {
      RequantizeVectors<2, kHeadSize>, RequantizeVectors<3, kHeadSize>,
      RequantizeVectors<4, kHeadSize>, RequantizeVectors<5, kHeadSize>,
      RequantizeVectors<6, kHeadSize>, RequantizeVectors<7, kHeadSize>};
  kFunctions[input.bit_count - 2](input, 0, keys);
  kFunctions[input.bit_count - 2](input, 1, values);
}

}  // namespace
}  // namespace seqsplit
