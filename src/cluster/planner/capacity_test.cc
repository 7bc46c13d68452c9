#include "cluster/planner/capacity.h"

#include <gmock/gmock.h>

#include "cluster/planner/planner_test_support.h"

namespace seqsplit::planner_test {
namespace {

using std::chrono::seconds;
using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::Optional;

TEST(PlannerCapacityTest, OverloadIsRefusedAndThroughputHolds) {
  const Planner planner(MakeSettings(MakeSmallShape()));
  Traffic traffic{.simulated_request_count = 400};
  const double capacity = FindMaxRequestsPerHour(planner, MakeOffice(), traffic);
  traffic.requests_per_hour = capacity;
  EXPECT_GE(SimulateTraffic(planner, MakeOffice(), traffic).on_time_share, kTargetOnTimeShare);
  traffic.requests_per_hour = 10 * capacity;
  const TrafficOutcome overload = SimulateTraffic(planner, MakeOffice(), traffic);
  EXPECT_LT(overload.on_time_share, 0.5);
  EXPECT_GT(overload.on_time_share * traffic.requests_per_hour, capacity);
  EXPECT_LE(overload.p99_first_token_time, traffic.deadline);
}

TEST(PlannerCapacityTest, LargeClusterRunsRequestsSideBySide) {
  const Planner planner(MakeSettings(MakeSmallShape()));
  Traffic traffic{.simulated_request_count = 400};
  traffic.requests_per_hour = 4.5 * FindMaxRequestsPerHour(planner, MakeOffice(), traffic);
  const TrafficOutcome outcome = SimulateTraffic(planner, MakeOffice(32), traffic);
  EXPECT_GE(outcome.on_time_share, kTargetOnTimeShare);
  EXPECT_LT(outcome.mean_task_count, 16);
}

TEST(PlannerCapacityTest, RequiredMachineCountIsTheSmallestThatMeetsTheDeadline) {
  const Planner planner(MakeSettings(MakeLargeShape()));
  const ClusterView wired = MakeOffice(1);
  const int count = CountRequiredMachines(planner, wired, {.requests_per_hour = 0}).value();
  EXPECT_TRUE(planner.ProposePlan(RepeatMachines(wired, count), MakeRequest(12000)));
  EXPECT_FALSE(planner.ProposePlan(RepeatMachines(wired, count - 1), MakeRequest(12000)));
  EXPECT_FALSE(CountRequiredMachines(planner, wired, {.deadline = seconds(1)}));
}

TEST(PlannerCapacityTest, WarningAppearsOnlyIfTheIdleClusterMissesTheDeadline) {
  const Planner planner(MakeSettings(MakeLargeShape()));
  ClusterView view = MakeOffice(3);
  view.nodes["n0"].prefill_backlog = seconds(100);
  EXPECT_EQ(DescribeUnreachableDeadline(planner, view, seconds(60)), std::nullopt);
  EXPECT_THAT(DescribeUnreachableDeadline(planner, view, seconds(4)),
              Optional(AllOf(HasSubstr("the deadline is 4.0 s"), HasSubstr("deadline_ms="),
                             HasSubstr("/v1/prefill"), HasSubstr("machines like these"))));
}

class OfficeMixTest : public ::testing::Test {
 protected:
  OfficeMixTest() {
    settings_.calibration.selection_steps = {
        {.name = "passages", .share = 0.08, .prompt_token_count = 12000, .score = 0.97},
        {.name = "digest", .share = 0.17, .prompt_token_count = 12000, .score = 0.96}};
    settings_.calibration.selection_steps.back().is_digest = true;
    for (auto& [id, node] : view_.nodes) node.operations_per_second = 5e12;
  }

  TrafficOutcome SimulateAtFloor(double selection_floor) {
    settings_.selection_floor = selection_floor;
    return SimulateTraffic(Planner(settings_), view_,
                           ApplySelectionFloor(settings_, {.simulated_request_count = 600}));
  }

  std::optional<std::string> GetWarning(Duration deadline) const {
    return DescribeUnreachableDeadline(Planner(settings_), view_, deadline);
  }

  PlannerSettings settings_ = MakeSettings(MakeLargeShape());
  ClusterView view_ = MakeOffice();
};

TEST_F(OfficeMixTest, RequestsThatAreReadWholeCountAsMisses) {
  const TrafficOutcome without_digests = SimulateAtFloor(0.97);
  EXPECT_NEAR(without_digests.on_time_share, 0.64, 0.04);
  EXPECT_GT(without_digests.selected_on_time_share, 0.98);
  const TrafficOutcome with_digests = SimulateAtFloor(0.95);
  EXPECT_NEAR(with_digests.on_time_share, 0.93, 0.04);
  EXPECT_GT(with_digests.p99_first_token_time, without_digests.p99_first_token_time);
}

TEST_F(OfficeMixTest, WarningNamesTheSelectionFloorUntilItIsSet) {
  EXPECT_THAT(GetWarning(seconds(4)), Optional(HasSubstr("settings selection_floor=0.95`")));
  settings_.calibration.selection_steps.front().score = 0.859;
  settings_.selection_floor = 0.97;
  EXPECT_THAT(GetWarning(seconds(4)), Optional(HasSubstr("settings selection_floor=0.85`")));
  settings_.selection_floor = 0.85;
  EXPECT_EQ(GetWarning(seconds(4)), std::nullopt);
  EXPECT_THAT(GetWarning(seconds(1)),
              Optional(AllOf(HasSubstr("from a digest"), Not(HasSubstr("selection_floor")))));
}

}  // namespace
}  // namespace seqsplit::planner_test
