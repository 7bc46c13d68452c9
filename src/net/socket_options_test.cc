#include "net/socket_options.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

using std::chrono::microseconds;

TEST(IsMinRoundTripTimeOutdatedTest, HoldsAfterTheRoundTripRises) {
  EXPECT_TRUE(IsMinRoundTripTimeOutdated(microseconds(2400), microseconds(25'000)));
  EXPECT_TRUE(IsMinRoundTripTimeOutdated(microseconds(30), microseconds(4500)));
}

TEST(IsMinRoundTripTimeOutdatedTest, IgnoresJitterAndSchedulingDelays) {
  EXPECT_FALSE(IsMinRoundTripTimeOutdated(microseconds(4500), microseconds(9000)));
  EXPECT_FALSE(IsMinRoundTripTimeOutdated(microseconds(30), microseconds(1800)));
}

TEST(IsMinRoundTripTimeOutdatedTest, IgnoresAFallenOrUnknownRoundTrip) {
  EXPECT_FALSE(IsMinRoundTripTimeOutdated(microseconds(25'000), microseconds(2400)));
  EXPECT_FALSE(IsMinRoundTripTimeOutdated(microseconds(30), microseconds(0)));
}

}  // namespace
}  // namespace seqsplit
