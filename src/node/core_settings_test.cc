#include "node/core_settings.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

int64_t ComputeBudgetMebibytes(int64_t limit_mebibytes, int64_t weight_mebibytes) {
  return ComputeDefaultBudgetBytes(limit_mebibytes << 20, weight_mebibytes << 20) >> 20;
}

TEST(DefaultBudgetTest, ExceedsHalfOfTheRemainingMemoryOnlyBesideLargeWeights) {
  EXPECT_EQ(ComputeBudgetMebibytes(15600, 8200), 4548);
  EXPECT_EQ(ComputeBudgetMebibytes(15600, 600), 7500);
  EXPECT_EQ(ComputeBudgetMebibytes(32000, 8200), 11900);
  EXPECT_EQ(ComputeBudgetMebibytes(8000, 8200), 0);
}

}  // namespace
}  // namespace seqsplit
