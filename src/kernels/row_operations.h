#pragma once

// Operations on one row. All are thread-safe and give the same bits on every machine.

#include <cstdint>
#include <span>

namespace seqsplit {

inline constexpr int kHadamardSize = 64;

// Multiplies each run of kHadamardSize values by the orthonormal Hadamard matrix, which is its own
// inverse. The size of `values` is a multiple of kHadamardSize.
void RotateHadamard(std::span<float> values);

// values[i] *= weights[i] / sqrt(mean(values^2) + epsilon). The size is a multiple of 64.
void NormalizeRms(std::span<float> values, std::span<const float> weights, float epsilon);

// Adds what NormalizeRms would make of `values` to `sums`.
void AddNormalizedRow(std::span<const float> values, std::span<const float> weights, float epsilon,
                      std::span<float> sums);

// values[i] = cap * tanh(values[i] / cap), with an absolute error below 1e-6 * cap. Any size.
void ApplySoftCap(std::span<float> values, float cap);

// Rounds `values` to multiples of the returned scale, max|values| / 127, and writes the multiples
// to `codes`. The size is a multiple of 64.
float QuantizeRow(std::span<const float> values, std::span<int8_t> codes);

// values[i] = e^values[i], with a relative error below 1e-5; 0 for values below -87. Any size.
void ExponentiateRow(std::span<float> values);

}  // namespace seqsplit
