#pragma once

// Rotation, normalisation and quantisation of one row.

#include "kernels/simd/tile_product.h"

namespace seqsplit {
namespace {

static_assert(kHadamardSize == kRunLength);
constexpr float kHadamardNormalizer = 0.125F;

// Multiplies `run` by the Hadamard matrix of +1 and -1, in butterflies of increasing distance.
template <int kDistance = 1>
SEQSPLIT_INLINE void ApplyButterflies(Run& run) {
  if constexpr (kDistance < kLaneCount) {
    const Floats signs =
        (GetLaneIndices(LaneIndices()) & kDistance) == 0 ? Broadcast(1) : Broadcast(-1);
    SEQSPLIT_UNROLL for (Floats& vector : run) {
      vector = MultiplyAdd(vector, signs, SwapLanes<kDistance>(vector, LaneIndices()));
    }
  } else {
    constexpr int kVectorDistance = kDistance / kLaneCount;
    SEQSPLIT_UNROLL for (int index = 0; index < kRunVectorCount; ++index) {
      if ((index & kVectorDistance) != 0) continue;
      const Floats low = run[index];
      const Floats high = run[index + kVectorDistance];
      run[index] = low + high;
      run[index + kVectorDistance] = low - high;
    }
  }
  if constexpr (2 * kDistance < kRunLength) ApplyButterflies<2 * kDistance>(run);
}

inline void RotateRow(std::span<float> values) {
  for (size_t begin = 0; begin < values.size(); begin += kRunLength) {
    Run run;
    LoadVectors(&values[begin], run);
    ApplyButterflies(run);
    SEQSPLIT_UNROLL for (int index = 0; index < kRunVectorCount; ++index) {
      Store(run[index] * kHadamardNormalizer, &values[begin + index * kLaneCount]);
    }
  }
}

inline float ComputeInverseRms(std::span<const float> values, float epsilon) {
  Run sums = {};
  for (size_t begin = 0; begin < values.size(); begin += kRunLength) {
    SEQSPLIT_UNROLL for (int index = 0; index < kRunVectorCount; ++index) {
      const Floats vector = Load(&values[begin + index * kLaneCount]);
      sums[index] = MultiplyAdd(vector, vector, sums[index]);
    }
  }
  const float sum = ReduceLanes<Reduction::kSum>(ReduceVectors<Reduction::kSum>(sums));
  return 1 / std::sqrt(sum / static_cast<float>(values.size()) + epsilon);
}

inline void NormalizeRow(std::span<float> values, const float* weights, float epsilon) {
  const float inverse_rms = ComputeInverseRms(values, epsilon);
  for (size_t index = 0; index < values.size(); index += kLaneCount) {
    Store(Load(&values[index]) * inverse_rms * Load(weights + index), &values[index]);
  }
}

inline void AddNormalizedValues(std::span<const float> values, const float* weights, float epsilon,
                                float* sums) {
  const float inverse_rms = ComputeInverseRms(values, epsilon);
  for (size_t index = 0; index < values.size(); index += kLaneCount) {
    Store(
        MultiplyAdd(Load(&values[index]) * inverse_rms, Load(weights + index), Load(sums + index)),
        sums + index);
  }
}

// tanh(x) = (e^2x - 1) / (e^2x + 1), and ComputeExp2 is finite.
inline void CapValues(std::span<float> values, float cap) {
  const int size = static_cast<int>(values.size());
  const float exponent_scale = 2 * std::numbers::log2e_v<float> / cap;
  for (int index = 0; index < size; index += kLaneCount) {
    const Floats powers = ComputeExp2(LoadPartial(&values[index], size - index) * exponent_scale);
    StorePartial((powers - 1.0F) / (powers + 1.0F) * cap, &values[index], size - index);
  }
}

inline void ExponentiateValues(std::span<float> values) {
  const int size = static_cast<int>(values.size());
  for (int index = 0; index < size; index += kLaneCount) {
    const Floats exponents = LoadPartial(&values[index], size - index);
    StorePartial(ComputeExp2(exponents * std::numbers::log2e_v<float>), &values[index],
                 size - index);
  }
}

inline void RotateHeads(const float* coarse_row, const float* fine_row, int head_size,
                        std::span<float> heads) {
  const int pair_count = head_size / 2;
  for (int pair = 0; pair < pair_count; pair += kLaneCount) {
    const Floats coarse_cosine = Load(coarse_row + pair);
    const Floats coarse_sine = Load(coarse_row + pair_count + pair);
    const Floats fine_cosine = Load(fine_row + pair);
    const Floats fine_sine = Load(fine_row + pair_count + pair);
    const Floats cosine = coarse_cosine * fine_cosine - coarse_sine * fine_sine;
    const Floats sine = coarse_sine * fine_cosine + coarse_cosine * fine_sine;
    for (size_t index = pair; index < heads.size(); index += head_size) {
      const Floats first = Load(&heads[index]);
      const Floats second = Load(&heads[index + pair_count]);
      Store(first * cosine - second * sine, &heads[index]);
      Store(second * cosine + first * sine, &heads[index + pair_count]);
    }
  }
}

// Overwrites `run`.
SEQSPLIT_INLINE Floats FindMaxMagnitudes(Run& run) {
  SEQSPLIT_UNROLL for (Floats& vector : run) vector = GetMagnitudes(vector);
  return ReduceVectors<Reduction::kMax>(run);
}

SEQSPLIT_INLINE Floats ComputeInverseScales(Floats magnitudes) {
  // Below this magnitude the inverse scale could overflow, so the row becomes zero.
  constexpr float kMinMagnitude = 0x1p-100F;
  return magnitudes > kMinMagnitude ? Broadcast(kMaxCode) / magnitudes : Floats{};
}

// `magnitude` becomes kMaxCode.
SEQSPLIT_INLINE void RoundToCodes(std::span<const float> values, float magnitude, int code_offset,
                                  int8_t* codes) {
  const Floats inverse_scale = ComputeInverseScales(Broadcast(magnitude));
  const Floats addend = Broadcast(kRoundingAddend + static_cast<float>(code_offset));
  for (size_t index = 0; index < values.size(); index += kLaneCount) {
    const Words rounded = GetBits(MultiplyAdd(Load(&values[index]), inverse_scale, addend));
    StoreLowBytes(rounded, codes + index);
  }
}

inline float QuantizeValues(std::span<const float> values, int code_offset, int8_t* codes) {
  Floats maxima = {};
  for (size_t begin = 0; begin < values.size(); begin += kRunLength) {
    Run run;
    LoadVectors(&values[begin], run);
    maxima = Max(maxima, FindMaxMagnitudes(run));
  }
  const float magnitude = ReduceLanes<Reduction::kMax>(maxima);
  RoundToCodes(values, magnitude, code_offset, codes);
  return magnitude / kMaxCode;
}

// Factors that are common to the row go into its scale, not into its values.
inline float QuantizeActivations(std::span<const float> values, const float* next_values,
                                 const QuantizeOptions& options, RowPrecision precision,
                                 float* scratch, const ActivationCodes& row) {
  const float* weights = options.norm_weights.empty() ? nullptr : options.norm_weights.data();
  const bool is_rotated = options.is_rotated;
  float factor = is_rotated ? 1 : kHadamardNormalizer;
  Floats maxima = {};
  if (weights != nullptr) factor *= ComputeInverseRms(values, options.norm_epsilon);
  for (size_t begin = 0; begin < values.size(); begin += kRunLength) {
    Run run;
    LoadVectors(&values[begin], run);
    PrefetchValues({next_values + begin, kRunLength});
    if (weights != nullptr) {
      SEQSPLIT_UNROLL for (int index = 0; index < kRunVectorCount; ++index) {
        run[index] *= Load(weights + begin + index * kLaneCount);
      }
    }
    if (!is_rotated) ApplyButterflies(run);
    SEQSPLIT_UNROLL for (int index = 0; index < kRunVectorCount; ++index) {
      Store(run[index], scratch + begin + index * kLaneCount);
    }
    maxima = Max(maxima, FindMaxMagnitudes(run));
  }
  const bool has_seven_bits = precision == RowPrecision::kSevenBits;
  const float magnitude = ReduceLanes<Reduction::kMax>(maxima) *
                          (has_seven_bits ? static_cast<float>(kMaxCode) / kMaxSevenBitCode : 1);
  const int size = static_cast<int>(values.size());
  for (int begin = 0; begin < size; begin += kSegmentCodeCount) {
    const int code_count = std::min(kSegmentCodeCount, size - begin);
    int8_t* segment = row.GetSegment(0, begin / kSegmentCodeCount);
    RoundToCodes(std::span(scratch + begin, code_count), magnitude, kCodeOffset, segment);
    if constexpr (kSumsIn16Bits) {
      if (has_seven_bits) continue;
      ShortSums<kSumsIn16Bits>::PrepareSegment(*reinterpret_cast<ShortSumSegment*>(segment),
                                               code_count / kStepDepth);
    }
  }
  return factor * (magnitude / kMaxCode);
}

}  // namespace
}  // namespace seqsplit
