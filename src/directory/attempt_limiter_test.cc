#include "directory/attempt_limiter.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

using namespace std::chrono_literals;

TEST(AttemptLimiterTest, AllowsABurstAndThenOneAttemptPerInterval) {
  AttemptLimiter limiter(3, 60s);
  const AttemptLimiter::Clock::time_point start;
  for (int index = 0; index < 3; ++index) EXPECT_EQ(limiter.StartAttempt("ada", start), 0s);
  EXPECT_EQ(limiter.StartAttempt("ada", start + 10s), 50s);
  EXPECT_EQ(limiter.StartAttempt("bob", start + 10s), 0s);
  EXPECT_EQ(limiter.StartAttempt("ada", start + 60s), 0s);
  EXPECT_EQ(limiter.StartAttempt("ada", start + 60s), 60s);
}

TEST(AttemptLimiterTest, ARefundKeepsEarlierFailures) {
  AttemptLimiter limiter(2, 60s);
  const AttemptLimiter::Clock::time_point now;
  limiter.StartAttempt("ada", now);
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(limiter.StartAttempt("ada", now), 0s);
    limiter.RefundAttempt("ada");
  }
  EXPECT_EQ(limiter.StartAttempt("ada", now), 0s);
  EXPECT_EQ(limiter.StartAttempt("ada", now), 60s);
}

}  // namespace
}  // namespace seqsplit
