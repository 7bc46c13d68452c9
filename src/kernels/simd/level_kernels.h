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
  SEQSPLIT_UNROLL_QUADS for (int begin = 0; begin < head_size; begin += kQuadLength) {
    const auto codes = Load<Words>(vector + sizeof(scale) + begin);
    SEQSPLIT_UNROLL for (int depth = 0; depth < kStepDepth; ++depth) {
      const Ints signed_codes = reinterpret_cast<Ints>(codes << (24 - 8 * depth)) >> 24;
      Store(scale * ConvertToFloats(signed_codes), quads + begin + depth * kLaneCount);
    }
  }
}

// One key or value of a segment.
template <int kBitCount>
class LevelVector {
 public:
  SEQSPLIT_INLINE LevelVector(const char* bytes, const float* levels, const float* mean)
      : indices_(bytes + sizeof(uint16_t)),
        mean_(mean),
        levels_(levels, MakeFloats(BroadcastWord(indices_ - sizeof(uint32_t)) & 0xffff0000)) {}

  SEQSPLIT_INLINE void ComputeQuad(int begin, Quad& quad) const {
    const Words lanes = IndexSpreader<kBitCount>::LoadLanes(indices_, begin + kQuadLength);
    SEQSPLIT_UNROLL for (int depth = 0; depth < kStepDepth; ++depth) {
      quad[depth] = Load(mean_ + begin + depth * kLaneCount) +
                    levels_.LookUpLevels(lanes >> depth * kBitCount);
    }
  }

 private:
  SEQSPLIT_INLINE static Words BroadcastWord(const char* source) {
    Ints words = Load<int32_t>(source) + Ints{};
    HideValue(words);  // Otherwise g++ 12 masks the word in a general register.
    return reinterpret_cast<Words>(words);
  }

  const char* indices_;
  const float* mean_;
  ScaledLevels<1 << kBitCount> levels_;
};

// Returns the codes of RoundToCodes without an offset. The rounded value of an odd component, times
// 256, is a part of the addend that rounds the even one, which packs both without a shuffle. Every
// addend is an even integer, so ties round as in RoundToCodes.
SEQSPLIT_INLINE Words RoundQuad(const Quad& quad, Floats inverse_scale) {
  constexpr float kBase = 0x1p23F;
  constexpr float kAddend = kBase + kUnsignedCodeOffset;
  constexpr float kPairAddend = kAddend - 256 * kBase;  // Exact.
  Words pairs[2];
  SEQSPLIT_UNROLL for (int pair = 0; pair < 2; ++pair) {
    const Floats odd = MultiplyAdd(quad[2 * pair + 1], inverse_scale, Broadcast(kAddend));
    const Floats addend = MultiplyAdd(odd, Broadcast(256), Broadcast(kPairAddend));
    pairs[pair] = GetBits(MultiplyAdd(quad[2 * pair], inverse_scale, addend));
  }
  return pairs[1] << 16 ^ pairs[0] ^ (std::bit_cast<uint32_t>(kBase) ^ 0x80808080);
}

// Also advances `bytes`.
template <int kByteCount>
SEQSPLIT_INLINE void PrefetchBytes(const char*& bytes) {
  SEQSPLIT_UNROLL for (int offset = 0; offset < kByteCount; offset += kCacheLineByteCount) {
    PrefetchLine(bytes + offset);
  }
  bytes += kByteCount;
}

// The keys or the values of a segment.
template <int kBitCount, int kHeadSize>
class SegmentSide {
 public:
  // `side` is 0 for the keys and 1 for the values. `mean` is scratch memory for kHeadSize values.
  SEQSPLIT_INLINE SegmentSide(const LevelRows& input, int side, float* mean)
      : mean_(mean),
        row_count_(input.row_count),
        levels_(input.levels.data()),
        vector_(input.bytes + 2 * kMeanSize + side * kVectorSize),
        next_bytes_(input.next_bytes + side * (kMeanSize + row_count_ * kVectorSize)) {
    DequantizeQuads(input.bytes + side * kMeanSize, kHeadSize, mean_);
    PrefetchBytes<kMeanSize>(next_bytes_);
  }

  SEQSPLIT_INLINE void MeasureMagnitudes(float* magnitudes) {
    for (int first = 0; first < row_count_; first += kLaneCount) {
      const int batch_size = std::min(kLaneCount, row_count_ - first);
      Floats lane_maxima[kLaneCount];
      for (int index = 0; index < batch_size; ++index) lane_maxima[index] = FindNextMaxima();
      for (int index = batch_size; index < kLaneCount; ++index) lane_maxima[index] = lane_maxima[0];
      StorePartial(ReduceEachVector<Reduction::kMax>(lane_maxima), magnitudes + first, batch_size);
    }
  }

  SEQSPLIT_INLINE void QuantizeVectors(const float* magnitudes, QuantizedVectors output) {
    float inverse_scales[kKvBlockRowCount];
    for (int row = 0; row < row_count_; row += kLaneCount) {
      const Floats batch = LoadPartial(magnitudes + row, row_count_ - row);
      Store(ComputeInverseScales(batch), inverse_scales + row);
      StorePartial(batch / Broadcast(kMaxCode), output.scales + row, row_count_ - row);
    }
    for (int row = 0; row < row_count_; ++row, output.codes += kHeadSize) {
      const LevelVector<kBitCount> vector = TakeNextVector();
      const Floats inverse_scale = Broadcast(inverse_scales[row]);
      SEQSPLIT_UNROLL_QUADS for (int begin = 0; begin < kHeadSize; begin += kQuadLength) {
        Quad quad;
        vector.ComputeQuad(begin, quad);
        StoreBytes(RoundQuad(quad, inverse_scale), output.codes + begin);
      }
    }
  }

 private:
  static constexpr int kMeanSize = LevelRows::CountMeanBytes(kHeadSize);
  static constexpr int kVectorSize = LevelRows::CountVectorBytes(kHeadSize, kBitCount);

  // Each side prefetches one half of the next segment, at an even rate.
  SEQSPLIT_INLINE LevelVector<kBitCount> TakeNextVector() {
    PrefetchBytes<kVectorSize>(next_bytes_);
    return {std::exchange(vector_, vector_ + 2 * kVectorSize), levels_, mean_};
  }

  SEQSPLIT_INLINE Floats FindNextMaxima() {
    const LevelVector<kBitCount> vector = TakeNextVector();
    Floats maxima = {};
    SEQSPLIT_UNROLL_QUADS for (int begin = 0; begin < kHeadSize; begin += kQuadLength) {
      Quad quad;
      vector.ComputeQuad(begin, quad);
      maxima = Max(maxima, Max(MaxMagnitude(quad[0], quad[1]), MaxMagnitude(quad[2], quad[3])));
    }
    return maxima;
  }

  float* mean_;
  int row_count_;
  const float* levels_;
  const char* vector_;
  const char* next_bytes_;
};

template <int kBitCount, int kHeadSize>
void MeasureLevelsOfSize(const LevelRows& input, float* magnitudes) {
  for (int side = 0; side < 2; ++side, magnitudes += input.row_count) {
    alignas(kCacheLineByteCount) float mean[kHeadSize];
    SegmentSide<kBitCount, kHeadSize>(input, side, mean).MeasureMagnitudes(magnitudes);
  }
}

template <int kBitCount, int kHeadSize>
void RequantizeLevelsOfSize(const LevelRows& input, const float* magnitudes, QuantizedVectors keys,
                            QuantizedVectors values) {
  for (int side = 0; side < 2; ++side, magnitudes += input.row_count) {
    alignas(kCacheLineByteCount) float mean[kHeadSize];
    SegmentSide<kBitCount, kHeadSize>(input, side, mean)
        .QuantizeVectors(magnitudes, side == 0 ? keys : values);
  }
}

struct SizedLevelKernels {
  decltype(KernelTable::measure_levels) measure_levels;
  decltype(KernelTable::requantize_levels) requantize_levels;
};

template <int kBitCount = 2, int kHeadSize = kMinHeadSize>
SizedLevelKernels SelectLevelKernels(const LevelRows& input) {
  if constexpr (kHeadSize < kMaxHeadSize) {
    if (input.head_size > kHeadSize) return SelectLevelKernels<kBitCount, 2 * kHeadSize>(input);
  }
  if constexpr (kBitCount < 7) {
    if (input.bit_count > kBitCount) return SelectLevelKernels<kBitCount + 1, kHeadSize>(input);
  }
  return {MeasureLevelsOfSize<kBitCount, kHeadSize>, RequantizeLevelsOfSize<kBitCount, kHeadSize>};
}

inline void MeasureLevels(const LevelRows& input, float* magnitudes) {
  SelectLevelKernels(input).measure_levels(input, magnitudes);
}

inline void RequantizeLevels(const LevelRows& input, const float* magnitudes, QuantizedVectors keys,
                             QuantizedVectors values) {
  SelectLevelKernels(input).requantize_levels(input, magnitudes, keys, values);
}

}  // namespace
}  // namespace seqsplit
