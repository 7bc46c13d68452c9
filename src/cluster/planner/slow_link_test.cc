// An idle node on a 20 Mbit/s link joins four busy nodes, with the model of the fault tests.

#include "cluster/planner.h"
#include "cluster/planner/planner_test_support.h"

namespace seqsplit::planner_test {
namespace {

constexpr double kOperationsPerSecond = 6e11;

class SlowLinkTest : public testing::Test {
 protected:
  void AddBusyNodes(double operations_per_second, int session_count) {
    view_ = {};
    for (const char* id : {"n0", "n1", "n2", "n3"}) {
      NodeView& node = AddNode(view_, id, 900, operations_per_second);
      node.generating_session_count = session_count;
      node.generating_context_token_count = int64_t{1000} * session_count;
    }
  }

  Proposal Propose() const { return planner_.ProposePlan(view_, MakeRequest(10500, 60)).value(); }

  Planner planner_{{.model = {"tiny", 4, 256, {{4096}}, 4, 2, 64, 258, 32768}}};
  ClusterView view_;
};

TEST_F(SlowLinkTest, NodeOfEqualSpeedNeverTakesTheLastSlice) {
  for (int session_count = 0; session_count <= 6; ++session_count) {
    AddBusyNodes(kOperationsPerSecond, session_count);
    const Duration time_without = Propose().predicted_first_token_time;
    AddNode(view_, "slow", 20, kOperationsPerSecond);
    const Proposal proposal = Propose();
    EXPECT_NE(proposal.placement.tasks.back().node, "slow") << session_count << " sessions";
    EXPECT_LE(proposal.predicted_first_token_time, time_without) << session_count << " sessions";
  }
}

TEST_F(SlowLinkTest, FasterNodeTakesTheLastSliceOnlyForAnEarlierFirstToken) {
  int last_slice_count = 0;
  for (const double cpu_share : {0.5, 0.3, 0.25, 0.2, 0.15, 0.1, 0.02}) {
    AddBusyNodes(cpu_share * kOperationsPerSecond, 2);
    const Duration time_without = Propose().predicted_first_token_time;
    AddNode(view_, "slow", 20, kOperationsPerSecond);
    const Proposal proposal = Propose();
    EXPECT_LE(proposal.predicted_first_token_time, time_without) << "CPU share " << cpu_share;
    last_slice_count += proposal.placement.tasks.back().node == "slow";
  }
  EXPECT_GT(last_slice_count, 0);
}

}  // namespace
}  // namespace seqsplit::planner_test
