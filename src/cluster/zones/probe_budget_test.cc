#include "cluster/zones/probe_budget.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

using namespace std::chrono_literals;

TEST(ProbeBudgetTest, NodesThatAlwaysNeedAMeasurementUseUnderOnePercent) {
  for (const int node_count : {1, 6, 32, 250}) {
    ProbeBudget budget;
    budget.SetSharingNodeCount(node_count);
    Duration used_time = 24h / budget.ComputeCheckInterval(3e6, 300e6) * 10ms;
    for (Duration time{0}; time < 24h; time += 1s) {
      if (!budget.AllowsMeasurement(Instant(time))) continue;
      budget.ChargeMeasurement(500ms, Instant(time));
      used_time += 500ms;
    }
    EXPECT_LT(100 * node_count * used_time, 24h) << node_count;
    EXPECT_GT(130 * node_count * used_time, 24h) << node_count;
  }
}

}  // namespace
}  // namespace seqsplit
