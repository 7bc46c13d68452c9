#include <gmock/gmock.h>

#include "cluster/planner/planner_test_support.h"

namespace seqsplit::planner_test {
namespace {

constexpr int64_t kBudgetBytes = int64_t{2000} << 20;

class PlannerMemoryTest : public testing::Test {
 protected:
  PlannerMemoryTest() { SetNodeCount(6); }

  void SetNodeCount(int node_count) {
    view_ = MakeOffice(node_count);
    for (auto& [id, node] : view_.nodes) node.memory_budget_bytes = kBudgetBytes;
  }

  std::expected<Proposal, Refusal> ProposePlan(int token_count,
                                               int answer_token_count = 4096) const {
    NewRequest request = MakeRequest(token_count, /*deadline_seconds=*/3000);
    request.max_answer_token_count = answer_token_count;
    return planner_.ProposePlan(view_, request);
  }

  Planner planner_{{.model = MakeLargeShape()}};
  ClusterView view_;
};

TEST_F(PlannerMemoryTest, AcceptsTheContextLimitAndNamesItInTheRefusal) {
  for (const int node_count : {1, 2, 3, 6, 16}) {
    SCOPED_TRACE(node_count);
    SetNodeCount(node_count);
    const int limit = planner_.FindContextLimit(view_);
    for (const int answer_token_count : {1, 256, 4096, limit - 100})
      EXPECT_TRUE(ProposePlan(limit - answer_token_count, answer_token_count));
    const Error error = ProposePlan(limit * 6 / 5).error().error;
    EXPECT_EQ(error.code, ErrorCode::kLimitExceeded);
    EXPECT_THAT(error.message, testing::HasSubstr(fmt::format("the {} tokens", limit)));
  }
}

TEST_F(PlannerMemoryTest, AdmitsNoSessionWithoutMemoryForItsStandby) {
  for (auto& [id, node] : view_.nodes) node.memory_reserved_bytes = id == "n0" ? 0 : kBudgetBytes;
  EXPECT_EQ(ProposePlan(1500).error().error.code, ErrorCode::kBusy);
  EXPECT_TRUE(ProposePlan(1500, /*answer_token_count=*/1));
  view_.nodes["n4"].memory_reserved_bytes = kBudgetBytes / 2;
  const Placement placement = ProposePlan(1500).value().placement;
  EXPECT_THAT((std::vector{placement.standby, placement.tasks.back().node}),
              testing::UnorderedElementsAre("n0", "n4"));
}

TEST_F(PlannerMemoryTest, AdmitsNoSessionThatNoNodeCouldTakeOver) {
  for (auto& [id, node] : view_.nodes) node.session_memory.takeover_bytes["n0"] = kBudgetBytes;
  view_.nodes["n0"].session_memory = {};
  EXPECT_EQ(ProposePlan(1500).error().error.code, ErrorCode::kBusy);
}

TEST_F(PlannerMemoryTest, AdmitsNoAnswerThatCouldStarveAnother) {
  for (auto& [id, node] : view_.nodes) node.session_memory.final_bytes = kBudgetBytes / 10 * 9;
  EXPECT_EQ(ProposePlan(1500).error().error.code, ErrorCode::kBusy);
  EXPECT_TRUE(ProposePlan(1500, /*answer_token_count=*/1000));
}

TEST_F(PlannerMemoryTest, PlacesARecoveryInTheMemoryOfStandbysButNotOfStreams) {
  const Proposal proposal = ProposePlan(12000).value();
  const PlacementRequest request{proposal.plan, 12040, 16096,
                                 ListHoldings(proposal.plan, proposal.placement)};
  for (auto& [id, node] : view_.nodes) node.memory_reserved_bytes = kBudgetBytes;
  EXPECT_EQ(planner_.PlaceResponse(view_, request).value().tasks.size(), 1);
  view_.nodes["n5"].memory_reserved_bytes = 0;
  EXPECT_NE(planner_.PlaceResponse(view_, request).value().tasks.back().node, "n5");
  view_.nodes["n5"].memory_reserved_bytes = kBudgetBytes;
  for (auto& [id, node] : view_.nodes) node.session_memory.stream_bytes = kBudgetBytes;
  EXPECT_EQ(planner_.PlaceResponse(view_, request).error().code, ErrorCode::kBusy);
}

TEST_F(PlannerMemoryTest, RebuildsEveryAdmittedResponseOnTwoNodes) {
  for (const int node_count : {2, 3, 6, 16}) {
    SetNodeCount(node_count);
    const int limit = planner_.FindContextLimit(view_);
    for (const int answer_token_count : {100, limit / 2, limit - 100}) {
      SCOPED_TRACE(fmt::format("{} nodes, {} of {} tokens", node_count, answer_token_count, limit));
      SetNodeCount(node_count);
      PlacementRequest request{ProposePlan(limit - answer_token_count, answer_token_count)->plan,
                               limit - 1, limit};
      SetNodeCount(2);
      for (int stage_count = 0;; ++stage_count) {
        if (planner_.PlaceResponse(view_, request)) break;
        ASSERT_LT(stage_count, 30);
        const Result<Placement> stage = planner_.PlaceRebuildStage(view_, request);
        ASSERT_TRUE(stage) << stage.error().message;
        const PlacedTask& task = stage->tasks.at(0);
        ExpectValidPlacement(view_, request.plan, *stage, request.holdings, task.range.end);
        for (const ContextSpan& span : ListProducibleContext(request.plan, task.range)) {
          if (span.kind != ContextKind::kRows || stage->last_task_exports_rows)
            request.holdings.push_back({task.node, span, span.range.end});
        }
      }
    }
  }
}

}  // namespace
}  // namespace seqsplit::planner_test
