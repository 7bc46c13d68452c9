#include "model/tensor.h"

#include <bit>
#include <cmath>
#include <numeric>

#include "model/test_support.h"

// tests/test_model_formats.py compares the block formats with the gguf package.

namespace seqsplit {
namespace {

TEST(TensorTest, DecodesEveryHalfExactly) {
  std::vector<uint16_t> halves(1 << 16);
  std::iota(halves.begin(), halves.end(), 0);
  std::vector<float> values(halves.size());
  const Tensor tensor{TensorType::kF16, {std::ssize(halves)}, ViewAsBytes(std::span(halves))};
  tensor.ReadRow(0, values);
  for (const uint16_t half : halves) {
    const int exponent = half >> 10 & 31;
    const int fraction = half & 1023;
    if (exponent == 31) {
      ASSERT_TRUE(fraction == 0 ? std::isinf(values[half]) : std::isnan(values[half]));
      continue;
    }
    const float magnitude =
        exponent == 0 ? std::ldexp(fraction, -24) : std::ldexp(1024 + fraction, exponent - 25);
    ASSERT_EQ(std::bit_cast<uint32_t>(values[half]),
              std::bit_cast<uint32_t>(half >> 15 != 0 ? -magnitude : magnitude));
  }
}

TEST(TensorTest, RejectsImpossibleShapes) {
  using Shape = std::vector<int64_t>;
  EXPECT_EQ(ComputeTensorByteCount(TensorType::kQ6K, Shape{3, 512}).value(), 6 * 210);
  EXPECT_FALSE(ComputeTensorByteCount(TensorType::kQ4K, Shape{2, 128}));
  EXPECT_FALSE(ComputeTensorByteCount(TensorType::kF32, Shape{-1, -1}));
  EXPECT_FALSE(ComputeTensorByteCount(TensorType::kF32, Shape{int64_t{1} << 31, int64_t{1} << 31}));
}

}  // namespace
}  // namespace seqsplit
