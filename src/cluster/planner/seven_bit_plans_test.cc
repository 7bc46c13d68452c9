#include <gmock/gmock.h>

#include "cluster/planner/capacity.h"
#include "cluster/planner/planner_test_support.h"

namespace seqsplit::planner_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class SevenBitPlansTest : public ::testing::Test {
 protected:
  SevenBitPlansTest() {
    std::vector<CalibratedSettings>& steps = settings_.calibration.compression_steps;
    steps = {steps.back()};
    steps.front().name = "retrieval";
    steps.push_back(BuildSevenBitStep(steps.front()));
    steps.back().measurements = steps.front().measurements;
    for (AccuracyMeasurement& point : steps.back().measurements) point.accuracy_lower_bound = 0.955;
    request_.document_ranges = {{10, 11900}};
  }

  Proposal ProposePlan() const { return Planner(settings_).ProposePlan(view_, request_).value(); }

  Proposal ProposeAfter(const Proposal& earlier, int matching_token_count) {
    std::vector<Holding> holdings = ListHoldings(earlier.plan, earlier.placement);
    for (Holding& holding : holdings)
      holding.usable_end = std::min(holding.usable_end, matching_token_count);
    request_.reusable = {{earlier.plan, holdings}};
    const Proposal proposal = ProposePlan();
    EXPECT_EQ(proposal.cached_token_count, matching_token_count);
    ExpectValidPlacement(view_, proposal.plan, proposal.placement, holdings,
                         request_.prompt_token_count);
    return proposal;
  }

  PlannerSettings settings_ = MakeSettings(MakeLargeShape());
  ClusterView view_ = MakeOffice(3);
  NewRequest request_ = MakeRequest(12000, 600);
};

TEST_F(SevenBitPlansTest, DocumentAfterTheFirstBlockGetsSevenBitsAndFinishesSooner) {
  for (const int node_count : {1, 3}) {
    view_ = MakeOffice(node_count);
    request_.document_ranges = {{10, 12000}};
    const Proposal proposal = ProposePlan();
    EXPECT_THAT(proposal.plan.seven_bit_ranges, ElementsAre(TokenRange{64, 11999}));
    EXPECT_EQ(proposal.calibrated_accuracy, 0.955);
    request_.document_ranges.clear();
    EXPECT_LT(proposal.predicted_first_token_time, 0.9 * ProposePlan().predicted_first_token_time);
  }
}

TEST_F(SevenBitPlansTest, NodesWithThePlainKernelArePredictedToSaveNothing) {
  for (const int node_count : {1, 3}) {
    view_ = MakeOffice(node_count);
    request_.document_ranges.clear();
    const Duration eight_bit_time = ProposePlan().predicted_first_token_time;
    request_.document_ranges = {{10, 11900}};
    const Duration seven_bit_time = ProposePlan().predicted_first_token_time;
    view_.nodes.begin()->second.has_plain_seven_bit_kernel = true;
    EXPECT_GT(ProposePlan().predicted_first_token_time, 1.02 * seven_bit_time);
    for (auto& [id, node] : view_.nodes) node.has_plain_seven_bit_kernel = true;
    EXPECT_NEAR(1.0 * ProposePlan().predicted_first_token_time / eight_bit_time, 1, 0.02);
  }
}

TEST_F(SevenBitPlansTest, AccuracyFloorAlsoAppliesToOneSlice) {
  view_ = MakeOffice(1);
  const Plan seven_bit_plan = ProposePlan().plan;
  EXPECT_TRUE(Planner(settings_).LookUpPlanAccuracy(seven_bit_plan, request_));
  request_.accuracy_floor = 0.96;
  EXPECT_FALSE(Planner(settings_).LookUpPlanAccuracy(seven_bit_plan, request_));
  EXPECT_FALSE(ProposePlan().plan.compression.has_seven_bit_documents);
}

TEST_F(SevenBitPlansTest, SmallDocumentOrUnmeasuredLengthKeepsEightBits) {
  request_.document_ranges = {{10, 1400}};
  EXPECT_FALSE(ProposePlan().plan.compression.has_seven_bit_documents);
  request_.prompt_token_count = 1500;
  EXPECT_FALSE(ProposePlan().plan.compression.has_seven_bit_documents);
}

TEST_F(SevenBitPlansTest, ReusedPositionsKeepTheirPrecision) {
  const Proposal first = ProposePlan();
  request_.document_ranges = {{300, 11880}};
  EXPECT_THAT(ProposeAfter(first, 11840).plan.seven_bit_ranges, ElementsAre(TokenRange{64, 11880}));
  request_.prompt_token_count = 12800;
  request_.document_ranges = {{10, 11950}, {12100, 12700}};
  EXPECT_THAT(ProposeAfter(first, 11968).plan.seven_bit_ranges,
              ElementsAre(TokenRange{64, 11900}, TokenRange{12100, 12700}));
}

TEST_F(SevenBitPlansTest, PassagesNeedASevenBitScoreAtTheSelectionFloor) {
  settings_.selection_floor = 0.9;
  request_.selection_step = "passages";
  SelectionStep& step = settings_.calibration.selection_steps.emplace_back(
      SelectionStep{.name = "passages", .compression_name = "retrieval", .score = 0.97});
  EXPECT_THAT(ProposePlan().plan.seven_bit_ranges, IsEmpty());
  step.seven_bit_score = 0.89;
  EXPECT_THAT(ProposePlan().plan.seven_bit_ranges, IsEmpty());
  EXPECT_EQ(ProposePlan().selection_score, 0.97);
  step.seven_bit_score = 0.93;
  EXPECT_THAT(ProposePlan().plan.seven_bit_ranges, ElementsAre(TokenRange{64, 11900}));
  EXPECT_EQ(ProposePlan().selection_score, 0.93);
}

TEST_F(SevenBitPlansTest, CapacityAssumesThatThePromptIsADocument) {
  const auto proposal = ProposeIdlePlan(Planner(settings_), view_, {.prompt_token_count = 12000});
  EXPECT_TRUE(HasSevenBits(proposal.value().plan, 6000));
}

}  // namespace
}  // namespace seqsplit::planner_test
