#include "kernels/encoder_operations.h"

#include <numbers>
#include <numeric>

#include "kernels/test_support.h"

namespace seqsplit {
namespace {

TEST(EncoderOperationsTest, LayerNormMatchesDefinition) {
  constexpr int kSize = 192;
  std::vector<float> values = GenerateNormalValues(kSize, 1);
  for (float& value : values) value += 3;
  const std::vector<float> weights = GenerateNormalValues(kSize, 2);
  const std::vector<float> biases = GenerateNormalValues(kSize, 3);
  const double mean = std::accumulate(values.begin(), values.end(), 0.0) / kSize;
  double variance = 0;
  for (const float value : values) variance += std::pow(value - mean, 2) / kSize;
  std::vector<double> expected(kSize);
  for (int index = 0; index < kSize; ++index) {
    expected[index] =
        (values[index] - mean) / std::sqrt(variance + 0.25) * weights[index] + biases[index];
  }
  const std::vector<float> actual = ComputeOnEveryInstructionSet([&] {
    std::vector<float> row = values;
    NormalizeLayer(row, weights, biases, 0.25F);
    return row;
  });
  EXPECT_LT(ComputeRelativeError(actual, expected), 1e-6);
}

TEST(EncoderOperationsTest, GeluMatchesErrorFunction) {
  std::vector<float> values(1024);
  for (int index = 0; index < 1024; ++index) values[index] = (index - 512) / 32.0F;
  const std::vector<float> actual = ComputeOnEveryInstructionSet([&] {
    std::vector<float> row = values;
    ApplyGelu(row);
    return row;
  });
  for (size_t index = 0; index < values.size(); ++index) {
    EXPECT_NEAR(actual[index], values[index] * std::erfc(-values[index] / std::numbers::sqrt2) / 2,
                5e-4);
  }
}

TEST(EncoderOperationsTest, AttentionMatchesDefinition) {
  constexpr int kHeadSize = 32;
  for (const int row_count : {1, 7, 16, 37, kMaxEncoderRowCount}) {
    const std::vector<float> inputs = GenerateNormalValues(row_count * 3 * kHeadSize, row_count);
    const MatrixView<const float> rows{inputs.data(), row_count, 3 * kHeadSize};
    std::vector<double> expected(row_count * kHeadSize);
    for (int query = 0; query < row_count; ++query) {
      const std::span<double> sums = std::span(expected).subspan(query * kHeadSize, kHeadSize);
      double denominator = 0;
      for (int key = 0; key < row_count; ++key) {
        const float* query_values = rows.GetRow(query).data();
        const double weight = std::exp(std::inner_product(query_values, query_values + kHeadSize,
                                                          &rows.GetRow(key)[kHeadSize], 0.0) /
                                       std::sqrt(kHeadSize));
        denominator += weight;
        for (int column = 0; column < kHeadSize; ++column)
          sums[column] += weight * rows.GetRow(key)[2 * kHeadSize + column];
      }
      for (double& sum : sums) sum /= denominator;
    }
    const std::vector<float> actual = ComputeOnEveryInstructionSet([&] {
      std::vector<float> output(expected.size());
      AttendBidirectionally({.queries = rows.SliceColumns(0, kHeadSize),
                             .keys = rows.SliceColumns(kHeadSize, kHeadSize),
                             .values = rows.SliceColumns(2 * kHeadSize, kHeadSize),
                             .output = {output.data(), row_count, kHeadSize}});
      return output;
    });
    EXPECT_LT(ComputeRelativeError(actual, expected), 1e-5) << row_count;
  }
}

}  // namespace
}  // namespace seqsplit
