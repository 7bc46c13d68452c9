#include "cluster/planner/prompt_choice.h"

#include "cluster/planner/arrival_rate.h"
#include "cluster/planner/planner_test_support.h"

namespace seqsplit::planner_test {
namespace {

using std::chrono::seconds;

class PromptChoiceTest : public testing::Test {
 protected:
  PromptChoiceTest() {
    settings_.calibration.compression_steps[2].name = "scored";
    settings_.calibration.selection_steps = {
        {.name = "eighth", .compression_name = "lossless", .score = 0.9},
        {.name = "quarter", .compression_name = "scored", .score = 0.95}};
    settings_.selection_floor = 0.85;
    for (auto& [id, node] : view_.nodes) node.operations_per_second = 4.5e12;
    variants_[1].selection_step = "quarter";
    variants_[2].selection_step = "eighth";
  }

  std::expected<PromptChoice, Refusal> ChooseAtRate(double requests_per_hour) const {
    return ChoosePrompt(Planner(settings_), view_, variants_,
                        ExpectedArrivals{requests_per_hour / 3600, seconds(4)});
  }

  PlannerSettings settings_ = MakeSettings(MakeLargeShape());
  ClusterView view_ = MakeOffice();
  std::vector<NewRequest> variants_ = {MakeRequest(12000), MakeRequest(3000), MakeRequest(1500)};
};

TEST_F(PromptChoiceTest, ReadsMoreInAQuietOffice) {
  const PromptChoice quiet = ChooseAtRate(2).value();
  EXPECT_EQ(quiet.index, 1);
  EXPECT_EQ(quiet.proposal.selection_score, 0.95);
  EXPECT_EQ(ChooseAtRate(300).value().index, 2);
}

TEST_F(PromptChoiceTest, ReadsLessWhileOtherRequestsNeedMostOfTheDeadline) {
  for (auto& [id, node] : view_.nodes) node.operations_per_second *= 2;
  const auto choose_index = [&](const std::vector<double>& service_seconds) {
    const ExpectedArrivals arrivals{200.0 / 3600, seconds(4), service_seconds};
    return ChoosePrompt(Planner(settings_), view_, variants_, arrivals).value().index;
  };
  EXPECT_EQ(choose_index({0.5, 0.5, 0.5}), 1);
  EXPECT_EQ(choose_index({0.5, 0.5, 3.5}), 2);
}

TEST_F(PromptChoiceTest, ReadsEverythingIfTheDeadlineAllows) {
  for (NewRequest& variant : variants_) variant.deadline = seconds(60);
  const PromptChoice choice = ChooseAtRate(0).value();
  EXPECT_EQ(choice.index, 0);
  EXPECT_EQ(choice.proposal.selection_score, 0);
}

TEST_F(PromptChoiceTest, OnlyTheShortestVariantGivesUpTheMargin) {
  const auto choose_without_margin = [&](int index) {
    const Duration time =
        Planner(settings_).ProposePlan(view_, variants_[index]).value().predicted_first_token_time;
    for (NewRequest& variant : variants_) variant.deadline = time + time / 100;
    return ChooseAtRate(0).value().index;
  };
  EXPECT_EQ(choose_without_margin(1), 2);
  EXPECT_EQ(choose_without_margin(2), 2);
}

TEST_F(PromptChoiceTest, ReadsACachedContractWholeUnderLoad) {
  const Proposal cached = Planner(settings_).ProposePlan(view_, MakeRequest(12000, 60)).value();
  variants_[0].reusable = {{cached.plan, ListHoldings(cached.plan, cached.placement)}};
  EXPECT_EQ(ChooseAtRate(900).value().index, 0);
  EXPECT_EQ(ChoosePrompt(Planner(settings_), view_, variants_, std::nullopt).value().index, 0);
}

TEST_F(PromptChoiceTest, PassagesAreBalancedWithinBlocks) {
  const std::vector<PlacedTask> tasks = ChooseAtRate(900).value().proposal.placement.tasks;
  EXPECT_TRUE(std::ranges::any_of(
      tasks, [](const PlacedTask& task) { return task.range.begin % kBlockTokenCount != 0; }));
}

TEST_F(PromptChoiceTest, PassagesAreDecodedBesideARunningSession) {
  for (auto& [id, node] : view_.nodes) node.memory_bytes_per_second = 1.2e11;
  const ClusterView idle_view = view_;
  int wired_node_count = 0;
  for (const auto& [id, node] : idle_view.nodes) {
    if (node.GetLinkRate() < 8e8) continue;
    ++wired_node_count;
    view_ = idle_view;
    view_.nodes[id].generating_session_count = 1;
    view_.nodes[id].generating_context_token_count = 1500;
    EXPECT_EQ(ChooseAtRate(900).value().proposal.placement.tasks.back().node, id);
  }
  EXPECT_EQ(wired_node_count, 3);
}

TEST_F(PromptChoiceTest, RefusesInsteadOfGoingBelowTheFloor) {
  for (auto& [id, node] : view_.nodes) node.prefill_backlog = std::chrono::milliseconds(1400);
  EXPECT_EQ(ChooseAtRate(0).value().index, 2);
  settings_.selection_floor = 0.92;
  EXPECT_EQ(ChooseAtRate(0).error().error.code, ErrorCode::kBusy);
}

TEST_F(PromptChoiceTest, CompressesNoMoreThanTheStepWasScoredWith) {
  const Planner planner(settings_);
  const auto& steps = settings_.calibration.compression_steps;
  NewRequest request = MakeRequest(12000, 60);
  for (auto& [id, node] : view_.nodes) node.send_bits_per_second = 5e7;
  ASSERT_EQ(planner.ProposePlan(view_, request).value().plan.compression, steps[1].compression);
  request.selection_step = "quarter";
  EXPECT_EQ(planner.ProposePlan(view_, request).value().plan.compression, steps[2].compression);
  request.selection_step = "eighth";
  EXPECT_TRUE(IsLossless(planner.ProposePlan(view_, request).value().plan.compression));
}

TEST_F(PromptChoiceTest, RequestFloorAppliesOnlyAboveTheClusters) {
  const Planner planner(settings_);
  NewRequest request = MakeRequest(12000, 60);
  request.accuracy_floor = 0.5;
  EXPECT_GE(planner.ProposePlan(view_, request).value().calibrated_accuracy, 0.95);
  request.accuracy_floor = 0.99;
  EXPECT_EQ(planner.ProposePlan(view_, request).value().calibrated_accuracy, 1);
}

TEST_F(PromptChoiceTest, TakesAMoreAccurateStepThatCostsUnderFivePercent) {
  const NewRequest request = MakeRequest(12000, 60);
  const Proposal chosen = Planner(settings_).ProposePlan(view_, request).value();
  settings_.calibration.compression_steps.pop_back();
  const Proposal fastest = Planner(settings_).ProposePlan(view_, request).value();
  EXPECT_GT(chosen.calibrated_accuracy, fastest.calibrated_accuracy);
  EXPECT_LE(chosen.predicted_first_token_time, 1.05 * fastest.predicted_first_token_time);
}

class ExactPlanChoiceTest : public PromptChoiceTest {
 protected:
  // On two wired nodes, compression saves between 5% and 23% of the time.
  ExactPlanChoiceTest() {
    view_ = MakeOffice(2);
    settings_.operations_per_transferred_byte = kMeasuredOperationsPerTransferredByte;
    settings_.accuracy_floor = kDefaultAccuracyFloor;
    variants_ = {MakeRequest(12000, 60)};
  }

  Proposal ProposeFastestPlan() const {
    const Proposal proposal = Planner(settings_).ProposePlan(view_, variants_[0]).value();
    EXPECT_LT(proposal.calibrated_accuracy, 1);
    return proposal;
  }

  double ChooseAccuracy(double requests_per_hour = 0) const {
    return ChoosePrompt(Planner(settings_), view_, variants_,
                        ExpectedArrivals{requests_per_hour / 3600, variants_[0].deadline})
        .value()
        .proposal.calibrated_accuracy;
  }
};

TEST_F(ExactPlanChoiceTest, TakesNoLossThatSavesLittleTime) {
  ProposeFastestPlan();
  EXPECT_EQ(ChooseAccuracy(), 1);
}

TEST_F(ExactPlanChoiceTest, CompressesUnderALoweredFloor) {
  settings_.accuracy_floor = 0.95;
  EXPECT_LT(ChooseAccuracy(), 1);
}

TEST_F(ExactPlanChoiceTest, CompressesWhereThatSavesMuchTime) {
  view_ = MakeOffice();
  EXPECT_LT(ChooseAccuracy(), 1);
}

TEST_F(ExactPlanChoiceTest, CompressesWhileTheDeadlineIsNear) {
  variants_[0].deadline = ProposeFastestPlan().predicted_first_token_time * 13 / 10;
  EXPECT_LT(ChooseAccuracy(), 1);
}

TEST_F(ExactPlanChoiceTest, CompressesWhileLaterRequestsNeedTheTime) {
  EXPECT_LT(ChooseAccuracy(100), 1);
  for (auto& [id, node] : view_.nodes) node.prefill_backlog = seconds(1);
  EXPECT_LT(ChooseAccuracy(), 1);
}

TEST_F(ExactPlanChoiceTest, CompressesWhileMemoryIsShort) {
  for (auto& [id, node] : view_.nodes) node.memory_budget_bytes = int64_t{1250} << 20;
  variants_[0].accuracy_floor = 1;
  ASSERT_EQ(ChooseAccuracy(), 1);
  variants_[0].accuracy_floor = 0;
  for (auto& [id, node] : view_.nodes) {
    node.memory_budget_bytes += int64_t{4} << 30;
    node.memory_reserved_bytes = int64_t{4} << 30;
  }
  EXPECT_LT(ChooseAccuracy(), 1);
}

TEST_F(PromptChoiceTest, CountsTheComputeThatTransfersTake) {
  NewRequest request = MakeRequest(2000);
  request.accuracy_floor = 1;
  const auto predict_time = [&] {
    return Planner(settings_).ProposePlan(view_, request).value().predicted_first_token_time;
  };
  const Duration time_without_cost = predict_time();
  settings_.operations_per_transferred_byte = kMeasuredOperationsPerTransferredByte;
  EXPECT_GT(predict_time(), 1.05 * time_without_cost);
}

TEST_F(PromptChoiceTest, SuggestedDeadlineIsAdmitted) {
  variants_.resize(1);
  const Refusal refusal = ChooseAtRate(300).error();
  EXPECT_EQ(refusal.error.code, ErrorCode::kDeadlineUnreachable);
  variants_[0].deadline = refusal.suggested_deadline;
  EXPECT_TRUE(ChooseAtRate(300));
}

TEST(ArrivalRateTest, FollowsSteadyTrafficAndDecaysAfterIt) {
  ArrivalRate rate;
  Instant now;
  EXPECT_EQ(rate.GetRequestsPerSecond(now), 0);
  for (int count = 0; count < 500; ++count) rate.RecordArrival(now += seconds(12));
  EXPECT_NEAR(rate.GetRequestsPerSecond(now) * 3600, 300, 10);
  EXPECT_LT(rate.GetRequestsPerSecond(now + std::chrono::hours(16)) * 3600, 20);
}

}  // namespace
}  // namespace seqsplit::planner_test
