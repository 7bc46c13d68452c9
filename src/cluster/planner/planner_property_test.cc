#include <random>

#include "cluster/planner/planner_test_support.h"

namespace seqsplit::planner_test {
namespace {

// Draws a cluster, a model and a history of requests from one seed.
class PlannerPropertyTest : public ::testing::Test {
 protected:
  int Draw(int low, int high) { return low + static_cast<int>(random_() % (high - low + 1)); }

  ClusterView DrawCluster() {
    ClusterView view;
    const int node_count = Draw(0, 3) == 0 ? Draw(1, 40) : Draw(1, 8);
    for (int index = 0; index < node_count; ++index) {
      AddNode(view, fmt::format("n{}", index), Draw(0, 1) == 0 ? 900 : Draw(10, 2500),
              Draw(2, 40) * 1e11);
    }
    return view;
  }

  void DrawLoad(ClusterView& view) {
    for (auto& [id, node] : view.nodes) {
      node.is_reachable = Draw(0, 7) > 0;
      node.is_draining = Draw(0, 15) == 0;
      node.can_compute = Draw(0, 15) > 0;
      node.prefill_backlog = std::chrono::milliseconds(Draw(0, 1) * Draw(0, 2000));
      node.generating_session_count = Draw(0, 1) * Draw(0, 6);
      node.generating_context_token_count = node.generating_session_count * Draw(1, 12000);
      node.memory_reserved_bytes =
          Draw(0, 3) == 0 ? node.memory_budget_bytes - (int64_t{Draw(0, 600)} << 20) : 0;
      node.session_memory.stream_bytes = node.memory_reserved_bytes;
    }
  }

  // Drops some holdings, and limits the others to the first `matching_token_count` tokens.
  std::vector<Holding> DrawSurvivors(std::vector<Holding> holdings, int matching_token_count) {
    const int loss_percent = Draw(0, 2) * Draw(0, 50);
    std::erase_if(holdings, [&](const Holding&) { return Draw(0, 99) < loss_percent; });
    for (Holding& holding : holdings) {
      holding.usable_end = std::min(holding.usable_end, matching_token_count);
    }
    return holdings;
  }

  std::optional<Proposal> CheckProposal(const Planner& planner, const ClusterView& view,
                                        const NewRequest& request) {
    const auto proposal = planner.ProposePlan(view, request);
    if (!proposal) return std::nullopt;
    const PlannerSettings& settings = planner.GetSettings();
    const Plan& plan = proposal->plan;
    const Status status =
        ValidatePlan(plan, request.prompt_token_count, settings.model.GetTotalKvHeadCount());
    EXPECT_TRUE(status) << status.error().message;
    std::optional<double> accuracy;
    if (IsLossless(plan.compression)) accuracy = 1;
    for (const CalibratedSettings& step : settings.calibration.compression_steps) {
      if (step.compression != plan.compression) continue;
      accuracy = LookUpAccuracy(step, std::ssize(plan.slices), request.prompt_token_count);
    }
    EXPECT_EQ(proposal->calibrated_accuracy, accuracy);
    EXPECT_GE(proposal->calibrated_accuracy, settings.accuracy_floor);
    EXPECT_LE(proposal->predicted_first_token_time, request.deadline);
    const ReusableContext reused =
        request.reusable.empty() ? ReusableContext{} : request.reusable[0];
    ExpectValidPlacement(view, plan, proposal->placement, reused.holdings,
                         request.prompt_token_count);
    if (proposal->cached_token_count > 0) {
      ++reuse_count_;
      EXPECT_EQ(plan.compression, reused.plan.compression);
      const int open_index = FindSliceIndex(plan, proposal->cached_token_count);
      if (plan.slices[open_index].begin < proposal->cached_token_count) {
        EXPECT_EQ(FindSummaryKind(plan, plan.slices[open_index].begin),
                  FindSummaryKind(reused.plan, plan.slices[open_index].begin));
      }
      EXPECT_TRUE(std::equal(plan.slices.begin(), plan.slices.begin() + open_index,
                             reused.plan.slices.begin()));
    }
    shared_slice_count_ += proposal->placement.tasks.size() > plan.slices.size();
    return *proposal;
  }

  void CheckRecovery(const Planner& planner, const ClusterView& view, const Plan& plan,
                     const std::vector<Holding>& holdings) {
    const int token_count = plan.slices.back().end + Draw(0, 1) * Draw(0, 300);
    const PlacementRequest request{
        plan, token_count, token_count + 100, DrawSurvivors(holdings, token_count), {"n1"}};
    const auto placement = planner.PlaceResponse(view, request);
    if (!placement) return;
    ExpectValidPlacement(view, plan, *placement, request.holdings, token_count);
    EXPECT_EQ(std::ranges::count(placement->tasks, "n1", &PlacedTask::node), 0);
    rebuild_count_ += placement->tasks.front().range.begin < plan.slices.back().begin;
  }

  std::mt19937_64 random_;
  int reuse_count_ = 0;
  int shared_slice_count_ = 0;
  int rebuild_count_ = 0;
};

TEST_F(PlannerPropertyTest, PlansValidateInputsCoverTheContextAndRoutesAreAcyclic) {
  for (int seed = 0; seed < 750 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    random_.seed(seed);
    PlannerSettings settings =
        MakeSettings(seed % 4 == 0 ? MakeLargeShape() : MakeSmallShape(), Draw(1, 12));
    settings.accuracy_floor = Draw(90, 100) / 100.0;
    if (seed >= 500) UseCoarseSummaries(settings);
    const Planner planner(settings);
    ClusterView view = DrawCluster();
    NewRequest request = MakeRequest(Draw(0, 3) == 0 ? Draw(1, 700) : Draw(1, 30000), 1000);
    for (int turn = 0; turn < 3; ++turn) {
      DrawLoad(view);
      const std::optional<Proposal> proposal = CheckProposal(planner, view, request);
      if (!proposal) continue;
      std::vector<Holding> holdings = ListHoldings(proposal->plan, proposal->placement);
      DrawLoad(view);
      CheckRecovery(planner, view, proposal->plan, holdings);
      const int matching_token_count =
          std::max(1, request.prompt_token_count - Draw(0, 1) * Draw(0, 4000));
      request.prompt_token_count = matching_token_count + Draw(0, 2) * Draw(0, 1) * Draw(0, 2000);
      request.reusable = {{proposal->plan, DrawSurvivors(holdings, matching_token_count)}};
    }
  }
  EXPECT_GT(reuse_count_, 100);
  EXPECT_GT(shared_slice_count_, 30);
  EXPECT_GT(rebuild_count_, 100);
}

}  // namespace
}  // namespace seqsplit::planner_test
