#include "cluster/planner.h"

#include <gmock/gmock.h>

#include "cluster/planner/admission_margin.h"
#include "cluster/planner/cost_model.h"
#include "cluster/planner/node_capacity.h"
#include "cluster/planner/planner_test_support.h"
#include "plan/chunk_layout.h"

namespace seqsplit::planner_test {
namespace {

using std::chrono::milliseconds;
using ::testing::AnyOf;
using ::testing::HasSubstr;

class PlannerTest : public ::testing::Test {
 protected:
  Proposal Propose(const NewRequest& request) const {
    const auto proposal = planner_.ProposePlan(view_, request);
    EXPECT_TRUE(proposal) << proposal.error().error.message;
    return proposal.value();
  }

  Refusal Refuse(const NewRequest& request) const {
    const auto proposal = planner_.ProposePlan(view_, request);
    EXPECT_FALSE(proposal);
    return proposal ? Refusal{} : proposal.error();
  }

  // Returns a request that shares its first `matching_token_count` tokens with `earlier`.
  static NewRequest MakeReuseRequest(const Proposal& earlier, int matching_token_count,
                                     int prompt_token_count) {
    NewRequest request = MakeRequest(prompt_token_count);
    request.reusable = {{earlier.plan, ListHoldings(earlier.plan, earlier.placement)}};
    for (Holding& holding : request.reusable[0].holdings) {
      holding.usable_end = std::min(holding.usable_end, matching_token_count);
    }
    return request;
  }

  static PlacementRequest MakePlacementRequest(const Proposal& proposal) {
    return {proposal.plan, 12040, 12256, ListHoldings(proposal.plan, proposal.placement)};
  }

  Planner planner_{MakeSettings(MakeSmallShape())};
  ClusterView view_ = MakeOffice();
};

TEST_F(PlannerTest, RateNearZeroGivesALongTimeWithoutOverflow) {
  NodeView node = view_.nodes.begin()->second;
  node.memory_bytes_per_second = 1e-30;
  EXPECT_GT(planner_.PredictDecodeStepTime(node, 1, 1000), std::chrono::hours(1));
}

TEST(CostModelTest, TotalsEqualTheSumOfLayersAndTheChunkLayout) {
  const PlannerSettings settings = MakeSettings(MakeSmallShape());
  const CompressionSettings& compression = settings.calibration.compression_steps[1].compression;
  const CostModel model(settings.model, compression);
  const TaskExtent task{{4096, 6000}, 3072};
  double sum = 0;
  for (int layer = 0; layer < model.GetLayerCount(); ++layer) {
    const LayerOperations operations = model.CountLayerOperations(task, layer);
    sum += operations.before_send + operations.before_receive + operations.after_receive;
  }
  EXPECT_NEAR(model.CountOperations(task) / sum, 1, 1e-9);
  for (const ContextSpan span : {ContextSpan{ContextKind::kSummary, {0, 2048}},
                                 {ContextKind::kSummary, {2048, 4096}},
                                 {ContextKind::kHalo, {1792, 2048}},
                                 {ContextKind::kRows, {0, 640}}}) {
    EXPECT_NEAR(model.EstimateSpanBytes(span),
                ComputeSpanSize({settings.model, compression}, span).GetTotalBytes(), 1);
  }
}

TEST(CostModelTest, ComputesTheActiveExpertsAndReadsTheSelectedOnes) {
  const ModelShape dense_shape = MakeSmallShape();
  ModelShape shape = dense_shape;
  shape.layer_pattern = {{.feed_forward_size = 256, .expert_count = 64, .active_expert_count = 8}};
  const auto compute_ratio = [&](int token_count) {
    const TaskExtent task{{0, token_count}};
    return CostModel(shape, {}).CountOperations(task) /
           CostModel(dense_shape, {}).CountOperations(task);
  };
  EXPECT_NEAR(compute_ratio(4096), 1, 0.1);
  EXPECT_NEAR(compute_ratio(64), 1.65, 0.15);
  const double dense_bytes = CountDecodeWeightBytes(dense_shape);
  EXPECT_EQ(CountDecodeWeightBytes(dense_shape, 100), dense_bytes);
  constexpr double kRouterBytes = 28 * 64 * 1024;
  constexpr double kExpertBytes = 28 * 3 * 256 * 1024;
  EXPECT_EQ(CountDecodeWeightBytes(shape), dense_bytes + kRouterBytes);
  // On average, one of a second session's eight experts is also the first session's.
  EXPECT_EQ(CountDecodeWeightBytes(shape, 2), dense_bytes + kRouterBytes + 7 * kExpertBytes);
}

TEST(CostModelTest, OperationSharesFollowTheLayerShapes) {
  ModelShape shape = MakeSmallShape();
  shape.layer_count = 3;
  shape.layer_pattern = {{.feed_forward_size = 1024}, {.feed_forward_size = 16384}};
  const OperationShares shares =
      Planner({.model = shape}).ComputeOperationShares({.slices = {{0, 256}}}, {0, 256});
  EXPECT_GT(shares.GetLayerShare(1), 5 * shares.GetLayerShare(0));
  // The last layer computes only its projection.
  EXPECT_LT(shares.GetLayerShare(2), shares.GetLayerShare(0) / 2);
  EXPECT_EQ(shares.GetCompletedShare(0), 0);
  EXPECT_EQ(shares.GetCompletedShare(3), 1);
  EXPECT_EQ(shares.GetCompletedShare(1000), 1);
}

TEST_F(PlannerTest, SlowLinksTakeEarlySlicesAndSendOnce) {
  for (auto& [id, node] : view_.nodes) node.operations_per_second = 1.5e12;
  const Proposal proposal = Propose(MakeRequest(12000));
  const std::vector<PlacedTask>& tasks = proposal.placement.tasks;
  ASSERT_EQ(tasks.size(), 6);
  EXPECT_EQ(tasks[0].node, "n5");
  EXPECT_EQ(tasks[1].node, "n4");
  EXPECT_GT(tasks[2].range.GetLength(), tasks[5].range.GetLength());
  EXPECT_EQ(proposal.placement.standby, tasks[4].node);
  int direct_summary_count = 0;
  Duration compute_time{0};
  for (const PlacedTask& task : tasks) {
    direct_summary_count += std::ranges::count_if(task.inputs, [](const TaskInput& input) {
      return input.source == "n5" && input.span.kind == ContextKind::kSummary;
    });
    compute_time += task.predicted_compute_time;
  }
  EXPECT_GT(compute_time / tasks.size(), 0.8 * proposal.predicted_first_token_time);
  EXPECT_EQ(direct_summary_count, 1);
}

TEST(CoarseSummaryTest, OnlyTheOwnerReceivesSummariesAndManyMachinesFinishSooner) {
  ClusterView view;
  for (int index = 0; index < 32; ++index) AddNode(view, fmt::format("n{}", index), 900, 4e12);
  PlannerSettings settings = MakeSettings(MakeLargeShape(), 32);
  settings.accuracy_floor = 0.92;
  settings.operations_per_transferred_byte = kMeasuredOperationsPerTransferredByte;
  UseCoarseSummaries(settings);
  const Proposal proposal = Planner(settings).ProposePlan(view, MakeRequest(12000, 60)).value();
  const std::vector<PlacedTask>& tasks = proposal.placement.tasks;
  EXPECT_GE(tasks.size(), 28);
  for (const PlacedTask& task : tasks) {
    const auto kind = &task == &tasks.back() ? ContextKind::kSummary : ContextKind::kCoarseSummary;
    for (const TaskInput& input : task.inputs) {
      EXPECT_TRUE(input.span.kind == kind || input.span.kind == ContextKind::kHalo);
    }
  }
  for (auto& step : settings.calibration.compression_steps) step.compression.coarse_heads.clear();
  const Proposal without = Planner(settings).ProposePlan(view, MakeRequest(12000, 60)).value();
  EXPECT_LT(proposal.predicted_first_token_time, 0.85 * without.predicted_first_token_time);
}

TEST(OpenSliceTest, HoldsTheRepeatedPassagesAndTheQuestionOnManyMachines) {
  ClusterView view;
  for (int index = 0; index < 32; ++index) AddNode(view, fmt::format("n{}", index), 900, 4e12);
  PlannerSettings settings = MakeSettings(MakeLargeShape(), 32);
  settings.accuracy_floor = 0.92;
  UseCoarseSummaries(settings);
  NewRequest request = MakeRequest(12800, 60);
  const Proposal without_passages = Planner(settings).ProposePlan(view, request).value();
  request.document_ranges = {{100, 11900}};
  const Proposal proposal = Planner(settings).ProposePlan(view, request).value();
  EXPECT_LT(proposal.calibrated_accuracy, 1);
  EXPECT_LE(proposal.plan.slices.back().begin, 11900);
  EXPECT_LT(proposal.predicted_first_token_time, 1.2 * without_passages.predicted_first_token_time);
  EXPECT_TRUE(ValidatePlan(proposal.plan, 12800, settings.model.GetTotalKvHeadCount()));
  ExpectValidPlacement(view, proposal.plan, proposal.placement, {}, 12800);
}

TEST(FollowUpTest, ExtendsACachedPlanOnlyWithinTheMeasuredLengths) {
  ModelShape shape = MakeSmallShape();
  shape.max_position_count = 65536;
  const Planner planner(MakeSettings(shape));
  const Proposal first = planner.ProposePlan(MakeOffice(), MakeRequest(31700, 600)).value();
  ASSERT_FALSE(IsLossless(first.plan.compression));
  const auto propose_follow_up = [&](int token_count) {
    NewRequest request = MakeRequest(token_count, 600);
    request.reusable = {{first.plan, ListHoldings(first.plan, first.placement)}};
    return planner.ProposePlan(MakeOffice(), request).value();
  };
  EXPECT_GT(propose_follow_up(32000).cached_token_count, 31600);
  const Proposal unmeasured = propose_follow_up(32300);
  EXPECT_TRUE(unmeasured.plan.slices.size() == 1 || IsLossless(unmeasured.plan.compression));
  EXPECT_EQ(unmeasured.calibrated_accuracy, 1);
}

TEST_F(PlannerTest, SlowNodeDoesNotDelayTheFirstToken) {
  const Duration time_without = Propose(MakeRequest(12000)).predicted_first_token_time;
  AddNode(view_, "slow", 20);
  const Proposal with_slow_link = Propose(MakeRequest(12000));
  EXPECT_EQ(std::ranges::count(with_slow_link.placement.tasks, "slow", &PlacedTask::node), 0);
  EXPECT_LE(with_slow_link.predicted_first_token_time, time_without);
  AddNode(view_, "slow", 900, 0.75e12);
  EXPECT_LE(Propose(MakeRequest(12000)).predicted_first_token_time, time_without);
}

TEST_F(PlannerTest, WellConnectedNodesTakeTurnsAsOwner) {
  for (int request = 0; request < 12; ++request) {
    NodeView& owner = view_.nodes.at(Propose(MakeRequest(12000)).placement.tasks.back().node);
    ++owner.generating_session_count;
    owner.generating_context_token_count += 12000;
  }
  for (const char* id : {"n0", "n1", "n2"}) EXPECT_GE(view_.nodes[id].generating_session_count, 2);
  EXPECT_EQ(view_.nodes["n5"].generating_session_count, 0);
}

TEST_F(PlannerTest, SlowDecodeStepsReduceTheNodesSlice) {
  view_.nodes["n1"].generating_session_count = 1;
  const auto count_tokens = [&] {
    const Placement placement = Propose(MakeRequest(12000)).placement;
    return std::ranges::find(placement.tasks, "n1", &PlacedTask::node)->range.GetLength();
  };
  const int token_count = count_tokens();
  view_.nodes["n1"].decode_time_factor = 4;
  const int reduced_token_count = count_tokens();
  EXPECT_LT(reduced_token_count, token_count);
  view_.nodes["n1"].interleaves_decode = true;
  EXPECT_GT(count_tokens(), reduced_token_count);
}

TEST_F(PlannerTest, ShortPromptRunsOnOneFreeNode) {
  view_.nodes["n0"].prefill_backlog = milliseconds(500);
  const Proposal proposal = Propose(MakeRequest(300));
  ASSERT_EQ(proposal.placement.tasks.size(), 1);
  EXPECT_NE(proposal.placement.tasks[0].node, "n0");
  EXPECT_EQ(proposal.calibrated_accuracy, 1);
}

// One thread with these rates computed 40 tokens of this shape in 55 ms, and their logits in
// 4 ms; see journal/short-prompt-predictions.md.
TEST_F(PlannerTest, ShortPromptOccupiesOneThreadForItsMeasuredTime) {
  view_ = {};
  AddNode(view_, "n0", 10000, 5.5e11).memory_bytes_per_second = 2.85e10;
  const Placement placement = Propose(MakeRequest(40)).placement;
  EXPECT_NEAR(ConvertToSeconds(placement.tasks[0].predicted_busy_time), 0.059, 0.009);
}

TEST_F(PlannerTest, TableOfAnotherModelGivesOnlyLosslessPlans) {
  PlannerSettings settings = MakeSettings(MakeSmallShape());
  settings.calibration.model_hash = "other";
  planner_ = Planner(settings);
  const Proposal proposal = Propose(MakeRequest(12000));
  EXPECT_TRUE(IsLossless(proposal.plan.compression));
  EXPECT_GT(proposal.placement.tasks.size(), 1);
}

TEST_F(PlannerTest, NodesShareSlicesBeyondTheCalibratedSliceCount) {
  planner_ = Planner(MakeSettings(MakeLargeShape(), 8));
  view_ = {};
  for (int index = 0; index < 16; ++index) AddNode(view_, std::to_string(index), 900);
  const Proposal proposal = Propose(MakeRequest(12000, 60));
  EXPECT_EQ(proposal.placement.tasks.size(), 16);
  EXPECT_EQ(proposal.plan.slices.size(), 8);
}

TEST_F(PlannerTest, BacklogGivesBusyAndTheRetrySucceeds) {
  for (auto& [id, node] : view_.nodes) node.prefill_backlog = milliseconds(5000);
  const Refusal refusal = Refuse(MakeRequest(12000));
  EXPECT_EQ(refusal.error.code, ErrorCode::kBusy);
  EXPECT_LT(refusal.retry_after, milliseconds(3000));
  for (auto& [id, node] : view_.nodes)
    node.prefill_backlog -= refusal.retry_after + milliseconds(50);
  EXPECT_TRUE(planner_.ProposePlan(view_, MakeRequest(12000)));
}

TEST_F(PlannerTest, RecentErrorsWidenTheMarginOnlyForWaitingRequests) {
  PredictionErrors errors;
  const Instant now{std::chrono::hours(1)};
  for (const uint64_t number : {1, 1, 2}) errors.RecordOutcome(now, "n0", number, 3);
  EXPECT_EQ(errors.GetErrorFactor(now), 1);
  errors.RecordOutcome(now, "n1", 1, 1.5);
  EXPECT_EQ(errors.GetErrorFactor(now + std::chrono::minutes(1)), 1);

  NewRequest request = MakeRequest(12000);
  request.prediction_error_factor = errors.GetErrorFactor(now);
  request.deadline = Propose(request).predicted_first_token_time * 11 / 10;
  EXPECT_TRUE(planner_.ProposePlan(view_, request));
  request.deadline = milliseconds(4000);
  for (auto& [id, node] : view_.nodes) node.prefill_backlog = milliseconds(2000);
  EXPECT_TRUE(planner_.ProposePlan(view_, MakeRequest(12000)));
  EXPECT_EQ(Refuse(request).error.code, ErrorCode::kBusy);
}

TEST_F(PlannerTest, TightDeadlineAdmitsWithinHalfOfTheIdleSlack) {
  NewRequest request = MakeRequest(12000);
  request.deadline = Propose(request).predicted_first_token_time + milliseconds(100);
  for (auto& [id, node] : view_.nodes) node.prefill_backlog = milliseconds(30);
  EXPECT_TRUE(planner_.ProposePlan(view_, request));
  for (auto& [id, node] : view_.nodes) node.prefill_backlog = milliseconds(90);
  EXPECT_EQ(Refuse(request).error.code, ErrorCode::kBusy);
}

TEST_F(PlannerTest, LongPromptIsUnreachableEvenWhileBusy) {
  for (auto& [id, node] : view_.nodes) node.prefill_backlog = milliseconds(5000);
  const Refusal refusal = Refuse(MakeRequest(32000, 1));
  EXPECT_EQ(refusal.error.code, ErrorCode::kDeadlineUnreachable);
  EXPECT_THAT(refusal.error.message, HasSubstr("32000 tokens is predicted after"));
}

TEST_F(PlannerTest, MemoryIsPartOfAdmission) {
  for (auto& [id, node] : view_.nodes) node.memory_reserved_bytes = node.memory_budget_bytes - 1000;
  EXPECT_EQ(Refuse(MakeRequest(12000)).error.code, ErrorCode::kBusy);
  for (auto& [id, node] : view_.nodes) node.memory_budget_bytes = 1000;
  EXPECT_EQ(Refuse(MakeRequest(12000)).error.code, ErrorCode::kLimitExceeded);
  for (auto& [id, node] : view_.nodes) node.can_compute = false;
  EXPECT_EQ(Refuse(MakeRequest(12000)).error.code, ErrorCode::kUnavailable);
}

TEST_F(PlannerTest, NewQuestionReusesTheSlicesOnTheirHolder) {
  const Proposal first = Propose(MakeRequest(12000));
  const Proposal second = Propose(MakeReuseRequest(first, 11950, 12010));
  ASSERT_EQ(second.placement.tasks.size(), 1);
  const PlacedTask& task = second.placement.tasks[0];
  EXPECT_THAT(task.node, AnyOf(first.placement.tasks.back().node, first.placement.standby));
  EXPECT_EQ(task.range, (TokenRange{11904, 12010}));
  EXPECT_EQ(second.cached_token_count, 11904);
  EXPECT_EQ(second.plan.slices.size(), first.plan.slices.size());
  for (const TaskInput& input : task.inputs) EXPECT_EQ(input.source, task.node);
}

TEST_F(PlannerTest, IdenticalPromptStillComputesItsLastBlock) {
  const Proposal second = Propose(MakeReuseRequest(Propose(MakeRequest(8192)), 8192, 8192));
  EXPECT_EQ(second.placement.tasks.back().range, (TokenRange{8128, 8192}));
}

TEST_F(PlannerTest, LongRemainderAfterReuseIsSplit) {
  const Proposal second = Propose(MakeReuseRequest(Propose(MakeRequest(12000)), 12000, 20000));
  EXPECT_GT(second.cached_token_count, 8000);
  EXPECT_GT(second.placement.tasks.size(), 2);
}

TEST_F(PlannerTest, StandbyTakesOverWithoutTransfers) {
  const Proposal proposal = Propose(MakeRequest(12000));
  view_.nodes[proposal.placement.tasks.back().node].is_reachable = false;
  const Placement placement = planner_.PlaceResponse(view_, MakePlacementRequest(proposal)).value();
  ASSERT_EQ(placement.tasks.size(), 1);
  EXPECT_EQ(placement.tasks[0].node, proposal.placement.standby);
  EXPECT_EQ(placement.tasks[0].range, (TokenRange{11968, 12040}));
}

TEST_F(PlannerTest, OnlyTheLostSliceIsRebuiltAndSeveralNodesShareIt) {
  const Proposal proposal = Propose(MakeRequest(12000));
  const TokenRange lost = proposal.plan.slices[2];
  PlacementRequest request = MakePlacementRequest(proposal);
  std::erase_if(request.holdings,
                [&](const Holding& holding) { return lost.Contains(holding.span.range); });
  Placement placement = planner_.PlaceResponse(view_, request).value();
  EXPECT_LT(placement.tasks.back().predicted_finish_time, proposal.predicted_first_token_time);
  placement.tasks.pop_back();
  EXPECT_GT(placement.tasks.size(), 1);
  for (const PlacedTask& task : placement.tasks) EXPECT_TRUE(lost.Contains(task.range));
}

TEST_F(PlannerTest, RequiredOwnerCopiesTheContext) {
  PlacementRequest request = MakePlacementRequest(Propose(MakeRequest(12000)));
  request.required_owner = "n3";
  const Placement placement = planner_.PlaceResponse(view_, request).value();
  ASSERT_EQ(placement.tasks.size(), 1);
  EXPECT_EQ(placement.tasks[0].node, "n3");
}

}  // namespace
}  // namespace seqsplit::planner_test
