#include "engine/decode_throttle.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

struct Shares {
  double steps_per_second = 0;
  double decode_share = 0;
  int longest_burst_ms = 0;
};

// Simulates a prefill beside decode steps of `step_ms`, both in stages of a millisecond.
Shares SimulateCompetition(int step_ms) {
  constexpr int kDurationMs = 60000;
  DecodeThrottle throttle;
  Shares shares;
  int decode_ms = 0;
  int burst_ms = 0;
  for (int time_ms = 0; time_ms < kDurationMs; ++time_ms) {
    const DecodeThrottle::TimePoint now{milliseconds(time_ms)};
    if (throttle.GetNextDecodeTime(now) > now) {
      throttle.RecordPrefill(milliseconds(1));
      burst_ms = 0;
      continue;
    }
    throttle.RecordCompetingDecode(milliseconds(1));
    shares.longest_burst_ms = std::max(shares.longest_burst_ms, ++burst_ms);
    if (++decode_ms % step_ms == 0) {
      throttle.RecordCompletedStep(now + milliseconds(1), milliseconds(step_ms));
    }
  }
  shares.decode_share = 1.0 * decode_ms / kDurationMs;
  shares.steps_per_second = shares.decode_share * 1000 / step_ms;
  return shares;
}

TEST(DecodeThrottleTest, ShortStepsRunAtJustOverTenPerSecond) {
  for (const int step_ms : {1, 10, 28, 32}) {
    EXPECT_NEAR(SimulateCompetition(step_ms).steps_per_second, 11, 1) << step_ms << " ms";
  }
}

TEST(DecodeThrottleTest, LongStepsGetOneThirdInShortBursts) {
  for (const int step_ms : {40, 100, 125}) {
    const Shares shares = SimulateCompetition(step_ms);
    EXPECT_NEAR(shares.decode_share, 1 / 3.0, 0.005) << step_ms << " ms";
    EXPECT_LE(shares.longest_burst_ms, 31);
  }
}

TEST(DecodeThrottleTest, SlowStepsKeepTheirIntervalWithUpToFourFifths) {
  for (const int step_ms : {150, 200, 260}) {
    EXPECT_NEAR(SimulateCompetition(step_ms).steps_per_second, 2.5, 0.02) << step_ms << " ms";
  }
  EXPECT_NEAR(SimulateCompetition(1000).decode_share, 0.8, 0.01);
}

TEST(DecodeThrottleTest, AStepThatTurnsOutSlowShortensThePrefillsTime) {
  DecodeThrottle throttle;
  const DecodeThrottle::TimePoint now{milliseconds(1000)};
  throttle.RecordCompletedStep(now, milliseconds(40));
  throttle.RecordPrefill(milliseconds(160));
  throttle.RecordCompetingDecode(milliseconds(80));
  EXPECT_GT(throttle.GetNextDecodeTime(now), now);
  throttle.RecordStepEstimate(milliseconds(250));
  EXPECT_EQ(throttle.GetNextDecodeTime(now), now);
}

}  // namespace
}  // namespace seqsplit
