#include "kernels/portable_math.h"

#include <gtest/gtest.h>

#include <cmath>

namespace seqsplit {
namespace {

TEST(PortableMathTest, MatchesTheStandardLibrary) {
  for (int index = -1000; index <= 1000; ++index) {
    const double exponent = index * 0.6931;
    const double power = std::exp(exponent);
    ASSERT_NEAR(ComputeExp(exponent) / power, 1, 1e-13);
    ASSERT_NEAR(ComputeLog(power), exponent, 1e-13 * std::abs(exponent));
    const double angle = index * 999.37;
    ASSERT_NEAR(ComputeSineCosine(angle).sine, std::sin(angle), 1e-9);
    ASSERT_NEAR(ComputeSineCosine(angle).cosine, std::cos(angle), 1e-9);
  }
  EXPECT_NEAR(ComputePower(1e4, -0.25), 0.1, 1e-14);
}

TEST(PortableMathTest, ExponentialSaturates) {
  EXPECT_EQ(ComputeExp(0), 1);
  EXPECT_EQ(ComputeExp(-INFINITY), 0);
  EXPECT_EQ(ComputeExp(1e300), INFINITY);
}

}  // namespace
}  // namespace seqsplit
