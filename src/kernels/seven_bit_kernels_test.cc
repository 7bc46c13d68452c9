#include "kernels/seven_bit_kernels.h"

#include <gmock/gmock.h>

#include <random>

#include "kernels/layouts.h"
#include "kernels/linear.h"
#include "kernels/row_operations.h"
#include "kernels/test_support.h"

namespace seqsplit {
namespace {

template <typename Compute>
std::vector<float> ComputeWithEveryKernel(const Compute& compute) {
  return ComputeOnEveryInstructionSet([&] {
    ForceSevenBitKernel(0);
    std::vector<float> expected = compute();
    for (int index = 1; index < std::ssize(ListSevenBitKernels()); ++index) {
      ForceSevenBitKernel(index);
      EXPECT_EQ(GetBitPatterns(compute()), GetBitPatterns(expected))
          << ListSevenBitKernels()[index];
    }
    return expected;
  });
}

class SevenBitTest : public testing::Test {
 protected:
  std::vector<float> MultiplyRows(MatrixView<const float> rows,
                                  const std::vector<RowPrecision>& precisions,
                                  const PackedMatrix& weights,
                                  const QuantizeOptions& options = {}) {
    return ComputeWithEveryKernel([&] {
      input_.SetPrecisions(precisions);
      input_.Quantize(pool_, rows, options);
      return MultiplyInput(input_, weights);
    });
  }

  std::vector<float> MultiplyInput(const QuantizedActivations& input, const PackedMatrix& weights) {
    const int row_count = input.GetCodes().row_count;
    const int output_count = weights.shape.output_count;
    std::vector<float> output(row_count * output_count);
    EXPECT_TRUE(MultiplyLinear(pool_, input, weights, {output.data(), row_count, output_count}));
    return output;
  }

  OwnedPackedMatrix BuildWeights(const PackedShape& shape, uint64_t seed) {
    const auto values = GenerateNormalValues(shape.output_count * shape.input_count, seed);
    return {pool_, {values.data(), shape.output_count, shape.input_count}, shape.format};
  }

  ThreadPool pool_{3};
  QuantizedActivations input_;
};

// A row's first code is `max_code`, which makes its scale 1. Its other codes have one magnitude,
// and are all positive, all negative or of random signs.
std::vector<float> BuildCodeRows(std::span<const int> magnitudes, int max_code, int column_count) {
  std::mt19937 random(max_code);
  std::vector<float> codes;
  for (const int magnitude : magnitudes) {
    for (const unsigned positive_halves : {2, 0, 1}) {
      codes.push_back(max_code);
      for (int column = 1; column < column_count; ++column)
        codes.push_back(random() % 2 < positive_halves ? magnitude : -magnitude);
    }
  }
  return codes;
}

// The magnitudes reach both ends of Winograd's byte factors, and lie on both sides of 32, from
// which AVX2 widens its sums. The input counts leave 0, 1 and 2 steps after the last group of
// three.
TEST_F(SevenBitTest, SumsEqualTheDefinitionAtExtremeCodes) {
  for (const int input_count : {64, 192, 512, 640}) {
    const auto codes = BuildCodeRows(std::array{0, 1, 31, 32, 33, 63, 64}, 64, input_count);
    const auto weight_codes = BuildCodeRows(std::array{1, 62, 63, 64, 66, 127}, 127, input_count);
    const int row_count = std::ssize(codes) / input_count;
    const int output_count = std::ssize(weight_codes) / input_count;
    std::vector<float> weights = weight_codes;
    RotateHadamard(weights);
    const OwnedPackedMatrix packed(pool_, {weights.data(), output_count, input_count},
                                   WeightFormat::kInt8);
    const std::vector<float> actual = MultiplyRows({codes.data(), row_count, input_count},
                                                   std::vector(row_count, RowPrecision::kSevenBits),
                                                   packed.GetMatrix(), {.is_rotated = true});
    for (int index = 0; index < std::ssize(actual); ++index) {
      int product_sum = 0;
      int code_sum = 0;
      for (int column = 0; column < input_count; ++column) {
        const int code = codes[index / output_count * input_count + column];
        const int weight = weight_codes[index % output_count * input_count + column];
        product_sum += code * (weight >> 1);
        code_sum += code;
      }
      ASSERT_NEAR(actual[index], 2 * product_sum + (code_sum >> 1), 0.1)
          << "output " << index << ", input_count " << input_count;
    }
  }
}

TEST_F(SevenBitTest, GatedProductIsCloseToThatOfEightBitsInEveryWeightFormat) {
  constexpr int kRowCount = 23;
  for (const auto format : {WeightFormat::kInt8, WeightFormat::kInt5, WeightFormat::kInt4}) {
    const PackedShape shape{130, 1088, format};
    const OwnedPackedMatrix gate = BuildWeights(shape, 1);
    const OwnedPackedMatrix up = BuildWeights(shape, 2);
    const std::vector<float> values = GenerateNormalValues(kRowCount * shape.input_count, 3);
    const auto multiply_rows = [&](RowPrecision precision) {
      return ComputeWithEveryKernel([&] {
        input_.SetPrecisions(std::vector(kRowCount, precision));
        input_.Quantize(pool_, {values.data(), kRowCount, shape.input_count});
        std::vector<float> output(kRowCount * shape.output_count);
        EXPECT_TRUE(MultiplyGated(pool_, input_, gate.GetMatrix(), up.GetMatrix(),
                                  {output.data(), kRowCount, shape.output_count}));
        return output;
      });
    };
    const std::vector<float> expected = multiply_rows(RowPrecision::kEightBits);
    const double error =
        ComputeRelativeError(multiply_rows(RowPrecision::kSevenBits),
                             std::vector<double>(expected.begin(), expected.end()));
    EXPECT_GT(error, 0);
    EXPECT_LT(error, 0.05);
  }
}

TEST_F(SevenBitTest, RowDependsOnlyOnItsOwnPrecision) {
  constexpr int kRowCount = 301;
  constexpr int kOutputCount = 2000;  // A task then has several panels.
  const OwnedPackedMatrix weights = BuildWeights({kOutputCount, 64}, 1);
  const std::vector<float> values = GenerateNormalValues(kRowCount * 64, 2);
  const auto multiply_rows = [&](const std::vector<RowPrecision>& precisions) {
    return MultiplyRows({values.data(), kRowCount, 64}, precisions, weights.GetMatrix());
  };
  std::vector precisions(kRowCount, RowPrecision::kSevenBits);
  const std::vector<float> eight_bit_output = multiply_rows({});
  std::vector<float> expected = multiply_rows(precisions);
  for (int row = 0; row < kRowCount; ++row) {
    if (row >= 64 && row != 100 && row != 102 && row < 290) continue;
    precisions[row] = RowPrecision::kEightBits;
    std::copy_n(&eight_bit_output[row * kOutputCount], kOutputCount, &expected[row * kOutputCount]);
  }
  EXPECT_EQ(multiply_rows(precisions), expected);

  input_.Quantize(pool_, {values.data(), kRowCount, 64});
  QuantizedActivations gathered;
  gathered.GatherRows(input_, std::array{99, 100, 101});
  EXPECT_THAT(MultiplyInput(gathered, weights.GetMatrix()),
              testing::ElementsAreArray(&expected[99 * kOutputCount], 3 * kOutputCount));
}

TEST_F(SevenBitTest, ReportsAFlippedBitOfTheWeightsEvenIfItIsDropped) {
  const std::vector<float> values = GenerateNormalValues(7 * 576, 1);
  for (const auto format : {WeightFormat::kInt8, WeightFormat::kInt4}) {
    const OwnedPackedMatrix weights = BuildWeights({128, 576, format}, 2);
    const PackedMatrix& matrix = weights.GetMatrix();
    for (const size_t offset : {size_t{8}, size_t{1000}, 2 * GetPanelByteCount(matrix.shape) - 1}) {
      const_cast<std::byte*>(matrix.data)[offset] ^= std::byte{1};
      ComputeWithEveryKernel([&] {
        input_.SetPrecisions(std::vector(7, RowPrecision::kSevenBits));
        input_.Quantize(pool_, {values.data(), 7, 576});
        std::vector<float> output(7 * 128);
        EXPECT_FALSE(MultiplyLinear(pool_, input_, matrix, {output.data(), 7, 128})) << offset;
        return std::vector<float>();
      });
      const_cast<std::byte*>(matrix.data)[offset] ^= std::byte{1};
    }
  }
}

TEST_F(SevenBitTest, SelectionLeavesQuantizedRowsUsable) {
  const OwnedPackedMatrix weights = BuildWeights({64, 512}, 1);
  const std::vector<float> values = GenerateNormalValues(6 * 512, 2);
  for (int index = 0; index < std::ssize(ListSevenBitKernels()); ++index) {
    ForceSevenBitKernel(index);
    input_.SetPrecisions(std::vector(6, RowPrecision::kSevenBits));
    input_.Quantize(pool_, {values.data(), 6, 512});
    const std::vector<float> expected = MultiplyInput(input_, weights.GetMatrix());
    EXPECT_THAT(ListSevenBitKernels(),
                testing::Contains(SelectFastestSevenBitKernel(pool_).kernel_name));
    EXPECT_EQ(MultiplyInput(input_, weights.GetMatrix()), expected);
  }
}

}  // namespace
}  // namespace seqsplit
