#include "plan/stream_schedule.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

StreamSchedule::TimePoint GetTime(int time_ms) {
  return StreamSchedule::TimePoint(milliseconds(time_ms));
}

TEST(StreamScheduleTest, BatchIsDueWithTheStreamThatIsLeastAhead) {
  StreamSchedule schedule;
  schedule.AddStream(1, GetTime(0));
  schedule.RecordTokens(1, 49, GetTime(100));
  EXPECT_NEAR(schedule.AddDueTimes({}, GetTime(500)).reader_seconds, 9.5, 1e-6);
  schedule.AddStream(2, GetTime(500));
  const StepDemand demand = schedule.AddDueTimes({}, GetTime(600));
  EXPECT_NEAR(demand.reader_seconds, 0.1, 1e-6);
  EXPECT_NEAR(demand.gap_seconds, kMaxStreamGapSeconds - 0.5, 1e-6);
}

TEST(StreamScheduleTest, LateTokenLeavesNoDebt) {
  StreamSchedule schedule;
  schedule.AddStream(1, GetTime(0));
  schedule.RecordTokens(1, 1, GetTime(1500));
  EXPECT_NEAR(schedule.AddDueTimes({}, GetTime(1500)).reader_seconds, 0.2, 1e-6);
}

TEST(StreamScheduleTest, BackgroundStreamsCostAReaderUnderFivePercent) {
  for (const int added_ms : {2, 50, 250}) {
    StreamSchedule schedule;
    schedule.AddStream(1, GetTime(0));
    int time_ms = 0;
    int background_step_count = 0;
    for (int step = 0; step < 1000; ++step) {
      const bool joins = schedule.JoinsStep(2, GetTime(time_ms));
      const int step_ms = 130 + (joins ? added_ms : 0);
      time_ms += step_ms;
      background_step_count += joins ? 1 : 0;
      schedule.RecordStep(step_ms / 1000.0, joins, GetTime(time_ms));
    }
    EXPECT_LT(time_ms, 1.05 * 130'000) << added_ms << " ms";
    EXPECT_GE(background_step_count, added_ms == 2 ? 490 : 19) << added_ms << " ms";
  }
}

TEST(StreamScheduleTest, BackgroundWorkYieldsOnlyToReaders) {
  StreamSchedule schedule;
  EXPECT_TRUE(schedule.JoinsStep(2, GetTime(0)));
  EXPECT_EQ(schedule.AdjustUrgency(PrefillUrgency::kBackground), PrefillUrgency::kOrdinary);
  schedule.AddStream(1, GetTime(0));
  EXPECT_EQ(schedule.AdjustUrgency(PrefillUrgency::kBackground), PrefillUrgency::kBackground);
}

}  // namespace
}  // namespace seqsplit
