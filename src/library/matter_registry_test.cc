#include "library/matter_registry.h"

#include <gmock/gmock.h>

namespace seqsplit {
namespace {

constexpr int64_t kDayMs = 86'400'000;

TEST(MatterRegistryTest, ClockThatIsBehindExpiresNoMatterAfterAJumpOfTheClusterTime) {
  MatterEntry matter;
  matter.retention_ms = 30 * kDayMs;
  matter.last_active_unix_ms = 400 * kDayMs;
  EXPECT_FALSE(IsMatterExpired(matter, {.unix_ms = 0, .cluster_time_ms = 31 * kDayMs}));
}

// The tests of the known issues run it.
TEST(MatterRegistryTest, DISABLED_ActivityWithAClockThatWasAheadDoesNotPostponeTheExpiry) {
  MatterEntry matter;
  matter.retention_ms = 30 * kDayMs;
  matter.last_active_unix_ms = 400 * kDayMs;
  EXPECT_TRUE(IsMatterExpired(matter, {.unix_ms = 31 * kDayMs, .cluster_time_ms = 31 * kDayMs}))
      << "the matter outlasts its period";
}

}  // namespace
}  // namespace seqsplit
