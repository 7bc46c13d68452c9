#pragma once

// Vector operations over the layer of prelude.h. No result depends on kLaneCount.

namespace seqsplit {
namespace {

// Reductions and rotations are defined on runs of 64 values.
constexpr int kRunLength = 64;
constexpr int kRunVectorCount = kRunLength / kLaneCount;
using Run = Floats[kRunVectorCount];

// Adding this to a float of magnitude below 2^22 leaves its nearest integer in the low bits.
constexpr float kRoundingAddend = 0x1.8p23F;
constexpr int kMantissaBitCount = 23;

using LaneIndices = std::make_index_sequence<kLaneCount>;
using UnsignedBytes [[gnu::vector_size(sizeof(Words))]] = uint8_t;

// Shuffles are cheapest within a group of 128 bits.
constexpr int kGroupLaneCount = std::min(kLaneCount, 4);

template <typename Vector = Floats>
SEQSPLIT_INLINE Vector Load(const void* source) {
  Vector vector;
  std::memcpy(&vector, source, sizeof(vector));
  return vector;
}

template <int kVectorCount>
SEQSPLIT_INLINE void LoadVectors(const float* source, Floats (&vectors)[kVectorCount]) {
  SEQSPLIT_UNROLL for (int index = 0; index < kVectorCount; ++index) {
    vectors[index] = Load(source + index * kLaneCount);
  }
}

// A typed store, unlike memcpy, tells the compiler that it changes no pointer or count.
SEQSPLIT_INLINE void Store(Floats vector, float* destination) {
  typedef Floats UnalignedFloats __attribute__((aligned(4)));
  *reinterpret_cast<UnalignedFloats*>(destination) = vector;
}

template <typename Vector>
SEQSPLIT_INLINE void StoreBytes(Vector vector, void* destination) {
  std::memcpy(destination, &vector, sizeof(vector));
}

// Loads min(count, kLaneCount) values, and zeros after them. `count` is positive.
SEQSPLIT_INLINE Floats LoadPartial(const float* source, int count) {
  if (count >= kLaneCount) [[likely]]
    return Load(source);
  float values[kLaneCount] = {};
  std::memcpy(values, source, count * sizeof(float));
  return Load(values);
}

SEQSPLIT_INLINE void StorePartial(Floats vector, float* destination, int count) {
  if (count >= kLaneCount) [[likely]]
    return Store(vector, destination);
  float values[kLaneCount];
  Store(vector, values);
  std::memcpy(destination, values, count * sizeof(float));
}

SEQSPLIT_INLINE Floats Broadcast(float value) { return value - Floats{}; }
SEQSPLIT_INLINE Floats ConvertToFloats(Ints ints) { return __builtin_convertvector(ints, Floats); }
SEQSPLIT_INLINE Words GetBits(Floats floats) { return reinterpret_cast<Words>(floats); }
SEQSPLIT_INLINE Floats MakeFloats(Words bits) { return reinterpret_cast<Floats>(bits); }
SEQSPLIT_INLINE Floats GetMagnitudes(Floats floats) {
  return MakeFloats(GetBits(floats) & 0x7fffffffU);
}

template <size_t... kLanes>
SEQSPLIT_INLINE Ints GetLaneIndices(std::index_sequence<kLanes...> /*lanes*/) {
  return Ints{kLanes...};
}

// Exchanges each lane with the one whose index differs in the bit kDistance.
template <size_t kDistance, size_t... kLanes>
SEQSPLIT_INLINE Floats SwapLanes(Floats floats, std::index_sequence<kLanes...> /*lanes*/) {
  return __builtin_shufflevector(floats, floats, (kLanes ^ kDistance)...);
}

enum class Reduction { kSum, kMax };

template <Reduction kReduction>
SEQSPLIT_INLINE Floats Combine(Floats low, Floats high) {
  return kReduction == Reduction::kSum ? low + high : Max(low, high);
}

// A run is reduced by combining values i and i + 32, then i and i + 16, and so on. This function
// does the levels that lie between vectors, and overwrites `run`.
template <Reduction kReduction, int kVectorCount, int kDistance = kVectorCount / 2>
SEQSPLIT_INLINE Floats ReduceVectors(Floats (&run)[kVectorCount]) {
  if constexpr (kDistance == 0) {
    return run[0];
  } else {
    SEQSPLIT_UNROLL for (int index = 0; index < kDistance; ++index) {
      run[index] = Combine<kReduction>(run[index], run[index + kDistance]);
    }
    return ReduceVectors<kReduction, kVectorCount, kDistance / 2>(run);
  }
}

// Does the levels that lie within a vector.
template <Reduction kReduction, size_t kDistance = kLaneCount / 2>
SEQSPLIT_INLINE float ReduceLanes(Floats floats) {
  if constexpr (kDistance == 0) {
    return floats[0];
  } else {
    return ReduceLanes<kReduction, kDistance / 2>(
        Combine<kReduction>(floats, SwapLanes<kDistance>(floats, LaneIndices())));
  }
}

// One level of ReduceLanes for two vectors: lanes with the bit kDistance set come from `second`.
template <Reduction kReduction, size_t kDistance, size_t... kLanes>
SEQSPLIT_INLINE Floats MergeLevel(Floats first, Floats second,
                                  std::index_sequence<kLanes...> /*lanes*/) {
  return Combine<kReduction>(
      __builtin_shufflevector(first, second,
                              ((kLanes & kDistance) ? kLaneCount + kLanes - kDistance : kLanes)...),
      __builtin_shufflevector(
          first, second, ((kLanes & kDistance) ? kLaneCount + kLanes : kLanes + kDistance)...));
}

// Returns ReduceLanes(vectors[i]) in lane i, for kLaneCount vectors.
template <Reduction kReduction, size_t kDistance = 1>
SEQSPLIT_INLINE Floats ReduceEachVector(const Floats* vectors) {
  if constexpr (kDistance == kLaneCount) {
    return *vectors;
  } else {
    return MergeLevel<kReduction, kDistance>(
        ReduceEachVector<kReduction, 2 * kDistance>(vectors),
        ReduceEachVector<kReduction, 2 * kDistance>(vectors + kDistance), LaneIndices());
  }
}

// Returns 2^exponents with a relative error below 3e-7: exactly 1 for 0, exactly 0 for exponents of
// -126 or less, and 2^126 for larger exponents than that.
SEQSPLIT_INLINE Floats ComputeExp2(Floats exponents) {
  constexpr float kLimit = 126;
  constexpr float kCoefficients[] = {0.00967151587F, 0.0555073375F, 0.24022242F, 0.693146978F, 1};
  const Floats clamped = -Max(-Max(exponents, Broadcast(-kLimit)), Broadcast(-kLimit));
  const Floats rounded = clamped + kRoundingAddend;
  const Floats fraction = clamped - (rounded - kRoundingAddend);
  Floats power = Broadcast(0.00132647365F);
  SEQSPLIT_UNROLL for (const float coefficient : kCoefficients) {
    power = MultiplyAdd(power, fraction, Broadcast(coefficient));
  }
  power = MakeFloats(GetBits(power) + (GetBits(rounded) << kMantissaBitCount));
  return exponents > -kLimit ? power : Floats{};
}

// SiLU, and the tanh approximation of GELU, are x / (1 + 2^e) for these exponents e.
SEQSPLIT_INLINE Floats ComputeSiluExponents(Floats inputs) {
  return inputs * -std::numbers::log2e_v<float>;
}

SEQSPLIT_INLINE Floats ComputeGeluExponents(Floats inputs) {
  constexpr float kLinear = -1.5957691F * std::numbers::log2e_v<float>;
  constexpr float kCubic = kLinear * 0.044715F;
  return inputs * MultiplyAdd(inputs * inputs, Broadcast(kCubic), Broadcast(kLinear));
}

}  // namespace
}  // namespace seqsplit
