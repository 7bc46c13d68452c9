#include "kernels/row_operations.h"

#include <gmock/gmock.h>

#include <numeric>

#include "kernels/rope.h"
#include "kernels/test_support.h"

namespace seqsplit {
namespace {

// Returns `values` after `modify`, which must give the same bits on every instruction set.
template <typename Modify>
std::vector<float> ApplyToCopy(const std::vector<float>& values, const Modify& modify) {
  return ComputeOnEveryInstructionSet([&] {
    std::vector<float> copy = values;
    modify(copy);
    return copy;
  });
}

TEST(RowOperationsTest, RotationMatchesTheSylvesterMatrix) {
  const std::vector<float> values = GenerateNormalValues(3 * kHadamardSize, 1);
  std::vector<double> expected(values.size());
  for (unsigned row = 0; row < values.size(); ++row) {
    for (unsigned column = 0; column < kHadamardSize; ++column) {
      const double sign = std::popcount(row & column) % 2 == 0 ? 1 : -1;
      expected[row] += sign * values[row / kHadamardSize * kHadamardSize + column] / 8;
    }
  }
  EXPECT_LT(ComputeRelativeError(ApplyToCopy(values, RotateHadamard), expected), 2e-7);
}

TEST(RowOperationsTest, NormalizationMatchesDoublePrecision) {
  const std::vector<float> values = GenerateNormalValues(576, 1);
  const std::vector<float> weights = GenerateNormalValues(576, 2);
  const double mean_square =
      std::inner_product(values.begin(), values.end(), values.begin(), 0.0) / 576;
  std::vector<double> expected(values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    expected[index] = values[index] * weights[index] / std::sqrt(mean_square + 0.25);
  }
  const auto normalize = [&](std::span<float> row) { NormalizeRms(row, weights, 0.25F); };
  EXPECT_LT(ComputeRelativeError(ApplyToCopy(values, normalize), expected), 2e-7);
}

TEST(RowOperationsTest, QuantizationRoundsToTheNearestCode) {
  for (const float magnitude : {1e-20F, 1.0F, 1e20F}) {
    std::vector<float> values = GenerateNormalValues(128, 1);
    values[77] = -5;
    for (float& value : values) value *= magnitude;
    const std::vector<float> rounded = ApplyToCopy(values, [](std::span<float> row) {
      std::vector<int8_t> codes(row.size());
      const float scale = QuantizeRow(row, codes);
      EXPECT_EQ(codes[77], -127);
      for (size_t index = 0; index < row.size(); ++index) row[index] = scale * codes[index];
    });
    EXPECT_THAT(rounded, testing::Pointwise(testing::FloatNear(magnitude * 2.501F / 127), values));
  }
}

TEST(RowOperationsTest, ExponentialMatchesDoublePrecisionAtAnySize) {
  std::vector<float> values(1003);
  for (size_t index = 0; index < values.size(); ++index) values[index] = index * 0.17F - 87;
  const std::vector<float> actual = ApplyToCopy(values, ExponentiateRow);
  for (size_t index = 0; index < values.size(); ++index) {
    ASSERT_NEAR(actual[index] / std::exp(double{values[index]}), 1, 1e-5) << values[index];
  }
  EXPECT_THAT(ApplyToCopy({0, -88, -1e30F, -INFINITY}, ExponentiateRow),
              testing::ElementsAre(1, 0, 0, 0));
}

TEST(RopeTest, MatchesDoublePrecision) {
  constexpr double kTheta = 1e7;
  for (const int head_size : {64, 128}) {
    const RopeTable table(ComputeRopeFrequencies(head_size, kTheta), 131072);
    const std::vector<float> heads = GenerateNormalValues(3 * head_size, 1);
    const int half = head_size / 2;
    for (const int position : {0, 1, 255, 256, 12000, 131071}) {
      std::vector<double> expected(heads.size());
      for (int index = 0; index < 3 * head_size; ++index) {
        const double angle = position * std::pow(kTheta, -2.0 * (index % half) / head_size);
        const double partner =
            index % head_size < half ? -heads[index + half] : heads[index - half];
        expected[index] = heads[index] * std::cos(angle) + partner * std::sin(angle);
      }
      const auto rotate = [&](std::span<float> row) { table.RotateHeads(position, row); };
      EXPECT_LT(ComputeRelativeError(ApplyToCopy(heads, rotate), expected), 2e-7) << position;
    }
  }
}

}  // namespace
}  // namespace seqsplit
