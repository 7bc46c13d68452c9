#include "engine/pause_budget.h"

#include <gtest/gtest.h>

#include "engine/executor_test_support.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

TEST(PauseBudgetTest, RefillsByHalfOfTheTimeBetweenPauses) {
  PauseBudget budget;
  const auto start_time = PauseBudget::Clock::now();
  const auto end_time = start_time + budget.GetAvailableTime(start_time);
  budget.RecordPause(start_time, end_time);
  EXPECT_EQ(budget.GetAvailableTime(end_time + milliseconds(10)), milliseconds(0));
  EXPECT_EQ(budget.GetAvailableTime(end_time + milliseconds(200)), milliseconds(100));
  EXPECT_EQ(budget.GetAvailableTime(end_time + milliseconds(9000)), PauseBudget::kMaxDuration);
}

TEST(PauseBudgetTest, PauseDelaysATaskButCannotStarveIt) {
  const SharedHeader header = BuildHeader(BuildPlan({64}, {}), 8);
  ExecutorHarness harness(2);
  const auto start_time = PauseBudget::Clock::now();
  const std::shared_ptr<void> pause = harness.AcquirePause();
  harness.StartRange(1, header, {0, 64}, {});
  ASSERT_TRUE(harness.RunUntilEnded(1));
  EXPECT_GE(PauseBudget::Clock::now() - start_time, PauseBudget::kMaxDuration);
  EXPECT_EQ(harness.tokens[1], GenerateReferenceTokens(*header));
}

}  // namespace
}  // namespace seqsplit
