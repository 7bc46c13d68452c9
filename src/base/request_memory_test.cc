#include "base/request_memory.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

TEST(RequestMemoryTest, TakesOnlyTheExcessOverItsAllowanceFromTheBudget) {
  RequestMemory memory;
  memory.SetBudgetLimit(100);
  auto first = memory.TryReserveBytes(RequestMemory::kAllowanceBytes - 10);
  ASSERT_TRUE(first);
  EXPECT_EQ(memory.CountBudgetBytes(), 0);
  EXPECT_EQ(memory.TryReserveBytes(111).error().code, ErrorCode::kBusy);
  const auto second = memory.TryReserveBytes(110);
  ASSERT_TRUE(second);
  const auto small = memory.ReserveBytes(5);
  EXPECT_EQ(memory.CountBudgetBytes(), 105);
  first->reset();
  EXPECT_EQ(memory.CountBudgetBytes(), 0);
}

}  // namespace
}  // namespace seqsplit
