#pragma once

// Inputs and helpers that this module's tests share.

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "kernels/instruction_set.h"
#include "kernels/synthetic_data.h"

namespace seqsplit {

inline std::vector<uint32_t> GetBitPatterns(std::span<const float> values) {
  std::vector<uint32_t> patterns;
  for (const float value : values) patterns.push_back(std::bit_cast<uint32_t>(value));
  return patterns;
}

// Returns |actual - expected| / |expected| in the Euclidean norm.
inline double ComputeRelativeError(std::span<const float> actual,
                                   std::span<const double> expected) {
  double squared_error = 0;
  double squared_norm = 0;
  for (size_t index = 0; index < expected.size(); ++index) {
    squared_error += std::pow(actual[index] - expected[index], 2);
    squared_norm += std::pow(expected[index], 2);
  }
  return std::sqrt(squared_error / squared_norm);
}

// Expects compute(), which returns floats, to give the same bits on every instruction set. Returns
// those floats.
template <typename Compute>
std::vector<float> ComputeOnEveryInstructionSet(const Compute& compute) {
  const InstructionSet original = GetInstructionSet();
  const std::vector<float> expected = compute();
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    ForceInstructionSet(instruction_set);
    EXPECT_EQ(GetBitPatterns(compute()), GetBitPatterns(expected))
        << GetInstructionSetName(instruction_set);
  }
  ForceInstructionSet(original);
  return expected;
}

}  // namespace seqsplit
