#include "net/bulk_pacer.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

constexpr BulkPacer::Clock::time_point kStartTime(std::chrono::hours(1));

TEST(BulkPacerTest, ReleasesTheLowestWaitingOrderFirst) {
  BulkPacer pacer;
  const SendOrder earlier_request{.priority = 1, .layer = 9, .position = 640};
  const SendOrder later_request{.priority = 2};
  pacer.SetWaitingFrame("first", later_request);
  pacer.SetWaitingFrame("second", earlier_request);
  EXPECT_FALSE(pacer.CanRelease(later_request, kStartTime));
  EXPECT_TRUE(pacer.CanRelease(earlier_request, kStartTime));
  pacer.RemoveWaitingFrame("second");
  EXPECT_TRUE(pacer.CanRelease(later_request, kStartTime));
}

TEST(BulkPacerTest, PausesForLessThanTheTransmissionTime) {
  BulkPacer pacer;
  pacer.SetLinkRate(80e6);
  pacer.RecordRelease(300'000, kStartTime);  // 30 ms on the link.
  EXPECT_FALSE(pacer.CanRelease({}, kStartTime + milliseconds(15)));
  EXPECT_TRUE(pacer.CanRelease({}, kStartTime + milliseconds(25)));
}

TEST(BulkPacerTest, UnknownOrVeryLowRateDoesNotStallTheLink) {
  BulkPacer pacer;
  pacer.RecordRelease(1 << 30, kStartTime);
  EXPECT_TRUE(pacer.CanRelease({}, kStartTime));
  pacer.SetLinkRate(1);
  pacer.RecordRelease(1 << 30, kStartTime);
  EXPECT_TRUE(pacer.CanRelease({}, kStartTime + milliseconds(100)));
}

}  // namespace
}  // namespace seqsplit
