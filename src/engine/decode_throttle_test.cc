#include "engine/decode_throttle.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

#include "plan/stream_schedule.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;
using enum PrefillUrgency;

struct Workload {
  int thread_count = 1;
  int step_ms = 0;  // On all threads.
  PrefillUrgency urgency = kOrdinary;
  int slow_step_ms = 0;  // If not 0, the time of every second step.
  double first_thread_cost = 1;
  int lead_token_count = 0;  // How far the stream is ahead of its reader at first.
};

struct Shares {
  double steps_per_second = 0;
  double decode_share = 0;
  int longest_prefill_pause_ms = 0;
  int longest_gap_ms = 0;
  int max_thread_count = 0;
};

// Simulates a prefill beside decode, both in stages of a millisecond.
Shares SimulateCompetition(const Workload& workload) {
  constexpr int kDurationMs = 60000;
  DecodeThrottle throttle(workload.thread_count);
  StreamSchedule schedule;
  schedule.AddStream(1, {});
  schedule.RecordTokens(1, workload.lead_token_count, {});
  Shares shares;
  int step_count = 0;
  int thread_ms = 0;
  int compute_ms = 0;
  int gap_ms = 0;
  int pause_ms = 0;
  for (int time_ms = 0; time_ms < kDurationMs; ++time_ms) {
    const DecodeThrottle::TimePoint now{milliseconds(time_ms)};
    const double step_thread_ms =
        workload.thread_count * std::max(workload.step_ms, step_count % 2 * workload.slow_step_ms);
    const StepDemand demand = {
        step_thread_ms / workload.thread_count / 1000 * workload.first_thread_cost,
        thread_ms / step_thread_ms};
    const double share = ComputeDecodeShare(schedule.AddDueTimes(demand, now), workload.urgency);
    const auto [thread_count, retry_time, thread_cost] =
        workload.urgency == kBackground
            ? throttle.GrantTimeSlice(now, share)
            : throttle.GrantThreads(now, share, workload.first_thread_cost);
    EXPECT_TRUE(thread_count > 0 || retry_time > now);
    pause_ms = thread_count == workload.thread_count ? pause_ms + 1 : 0;
    shares.longest_prefill_pause_ms = std::max(shares.longest_prefill_pause_ms, pause_ms);
    shares.longest_gap_ms = std::max(shares.longest_gap_ms, ++gap_ms);
    shares.max_thread_count = std::max(shares.max_thread_count, thread_count);
    shares.decode_share += thread_cost / workload.thread_count / kDurationMs;
    thread_ms += thread_count;
    if (thread_count > 0) ++compute_ms;
    if (thread_ms < step_thread_ms) continue;
    throttle.RecordCompletedStep(now + milliseconds(1), milliseconds(compute_ms));
    schedule.RecordTokens(1, 1, now + milliseconds(1));
    thread_ms = compute_ms = gap_ms = 0;
    ++step_count;
  }
  shares.steps_per_second = step_count * 1000.0 / kDurationMs;
  return shares;
}

class DecodeThrottleTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(ThreadCounts, DecodeThrottleTest, testing::Values(1, 2, 4, 8));

TEST_P(DecodeThrottleTest, ShortStepsRunAtJustOverTenPerSecond) {
  for (const int step_ms : {1, 5, 10}) {
    EXPECT_NEAR(SimulateCompetition({GetParam(), step_ms}).steps_per_second, 11, 1)
        << step_ms << " ms";
  }
}

TEST_P(DecodeThrottleTest, StreamsKeepUpWithTheirReadersInShortBursts) {
  for (const int step_ms : {30, 60, 90}) {
    const Shares shares = SimulateCompetition({GetParam(), step_ms});
    EXPECT_NEAR(shares.steps_per_second, 5, 0.2) << step_ms << " ms";
    EXPECT_LE(shares.longest_prefill_pause_ms, GetParam() == 1 ? 31 : 0);
  }
}

TEST_P(DecodeThrottleTest, StreamsThatCannotKeepUpTakeHalf) {
  for (const int step_ms : {120, 400, 700})
    EXPECT_NEAR(SimulateCompetition({GetParam(), step_ms}).decode_share, 0.5, 0.01) << step_ms;
}

TEST_P(DecodeThrottleTest, StreamThatIsAheadYieldsWithinItsGap) {
  const Shares shares =
      SimulateCompetition({.thread_count = GetParam(), .step_ms = 400, .lead_token_count = 1000});
  EXPECT_NEAR(shares.decode_share, 0.25, 0.01);
  EXPECT_LE(shares.longest_gap_ms, 1620);
}

TEST_P(DecodeThrottleTest, BackgroundWorkLeavesNineTenthsOnAllThreads) {
  for (const int step_ms : {10, 130, 400}) {
    const Shares shares = SimulateCompetition({GetParam(), step_ms, kBackground});
    EXPECT_NEAR(shares.steps_per_second * step_ms / 1000, 0.93, 0.01) << step_ms << " ms";
    EXPECT_EQ(shares.max_thread_count, GetParam());
  }
}

TEST_P(DecodeThrottleTest, UrgentPrefillLosesOneEighth) {
  const Shares shares = SimulateCompetition({GetParam(), 35, kUrgent});
  EXPECT_NEAR(shares.decode_share, 1 / 8.0, 0.005);
  EXPECT_EQ(shares.max_thread_count, 1);
}

TEST(InterleavedDecodeThrottleTest, StepsAreChargedTheirThreadCost) {
  constexpr int kStepMs = 96;  // On the first thread.
  for (const int thread_count : {2, 4, 8}) {
    for (const double share : {0.15, 0.3}) {
      const Shares shares = SimulateCompetition({.thread_count = thread_count,
                                                 .step_ms = kStepMs / thread_count,
                                                 .urgency = kUrgent,
                                                 .first_thread_cost = share * thread_count});
      EXPECT_NEAR(shares.decode_share, 1 / 8.0, 0.005) << share;
      EXPECT_NEAR(shares.steps_per_second, 1000 / (8 * share * kStepMs), 0.1) << share;
    }
  }
}

TEST_P(DecodeThrottleTest, SlowStepsKeepTheirGapWithUpToFourFifths) {
  for (const int step_ms : {250, 400, 1000}) {
    const Shares shares = SimulateCompetition({GetParam(), step_ms, kUrgent});
    EXPECT_NEAR(shares.decode_share, step_ms / 1600.0, 0.02) << step_ms << " ms";
    EXPECT_LE(shares.longest_gap_ms, 1620) << step_ms << " ms";
  }
  for (const PrefillUrgency urgency : {kUrgent, kOrdinary})
    EXPECT_NEAR(SimulateCompetition({GetParam(), 4000, urgency}).decode_share, 0.8, 0.01);
}

TEST_P(DecodeThrottleTest, SlowStepAfterFastStepKeepsItsGap) {
  const Workload workload = {GetParam(), 40, kUrgent, /*slow_step_ms=*/1000};
  EXPECT_LE(SimulateCompetition(workload).longest_gap_ms, 1620);
}

}  // namespace
}  // namespace seqsplit
