#include <gmock/gmock.h>

#include "cluster/planner/link_reservations.h"
#include "cluster/planner/planner_test_support.h"

namespace seqsplit::planner_test {
namespace {

class SharedLinksTest : public testing::Test {
 protected:
  void AddNodes(const std::string& prefix, int count, double megabits_per_second,
                const NodeTopology& topology = {}, const NodeId& parent = {}) {
    for (int index = 0; index < count; ++index) {
      NodeView& node = AddNode(view_, prefix + std::to_string(index), megabits_per_second);
      node.topology = topology;
      node.parent = parent;
      node.stores_records = parent.empty();
    }
  }

  Proposal ProposePlan(int token_count) const {
    const Proposal proposal = planner_.ProposePlan(view_, MakeRequest(token_count, 600)).value();
    ExpectValidPlacement(view_, proposal.plan, proposal.placement, {}, token_count);
    return proposal;
  }

  // Returns the bits that the nodes for which `is_counted(source, destination)` holds exchange.
  double CountBits(const Proposal& proposal, const auto& is_counted) const {
    int64_t byte_count = 0;
    for (const PlacedTask& task : proposal.placement.tasks) {
      for (const TaskInput& input : task.inputs) {
        if (input.source != task.node && is_counted(input.source, task.node))
          byte_count += planner_.CountSpanBytes(proposal.plan, input.span);
      }
    }
    return 8 * static_cast<double>(byte_count);
  }

  static double GetSeconds(const Proposal& proposal) {
    return ConvertToSeconds(proposal.predicted_first_token_time);
  }

  Planner planner_{MakeSettings(MakeLargeShape())};
  ClusterView view_;
};

TEST_F(SharedLinksTest, PredictionCoversBothHopsOfAChannel) {
  AddNodes("wired", 1, 900);
  AddNodes("station", 12, 300, {.channel = {"wifi", 300e6}});
  for (const int token_count : {1600, 12000}) {
    const Proposal proposal = ProposePlan(token_count);
    const double bit_count =
        CountBits(proposal, [](const auto& source, const auto&) { return source[0] == 's'; }) +
        CountBits(proposal,
                  [](const auto&, const auto& destination) { return destination[0] == 's'; });
    EXPECT_GT(proposal.placement.tasks.size(), 1);
    EXPECT_GE(GetSeconds(proposal), bit_count / 300e6);
  }
}

TEST_F(SharedLinksTest, PlanStaysOnOneSideOfASlowUplink) {
  AddNodes("a", 8, 900);
  AddNodes("b", 8, 900, {.site = {"floor", 10e6}});
  const Proposal proposal = ProposePlan(3000);
  EXPECT_GE(proposal.placement.tasks.size(), 4);
  EXPECT_EQ(
      CountBits(proposal, [](const auto& source,
                             const auto& destination) { return source[0] != destination[0]; }),
      0);
}

TEST_F(SharedLinksTest, PredictionCoversTheLinkOfAParent) {
  AddNodes("parent", 1, 100);
  AddNodes("worker", 12, 900, {}, "parent0");
  const Proposal proposal = ProposePlan(12000);
  EXPECT_GE(GetSeconds(proposal), CountBits(proposal, [](const auto&, const auto& destination) {
                                    return destination[0] == 'w';
                                  }) / 100e6);
}

TEST_F(SharedLinksTest, AddedMachinesNeverDelayTheFirstToken) {
  const std::vector<NodeTopology> topologies = {{.channel = {"wifi", 300e6}},
                                                {.site = {"floor", 100e6}},
                                                {.source = ZoneSource::kUnknown},
                                                {}};
  for (const int token_count : {500, 1600, 12000}) {
    view_ = MakeOffice(4);
    const double wired_seconds = GetSeconds(ProposePlan(token_count));
    for (const NodeTopology& topology : topologies) {
      view_ = MakeOffice(4);
      for (const int count : {1, 2, 8, 60}) {
        AddNodes("added", count, 300, topology, "n0");
        EXPECT_LE(GetSeconds(ProposePlan(token_count)), wired_seconds)
            << count << " machines, " << token_count << " tokens";
      }
    }
  }
}

TEST_F(SharedLinksTest, NoRouteJoinsIsolatedNodes) {
  AddNodes("wired", 3, 900);
  AddNodes("isolated", 4, 900, {.unreachable_peers = {"isolated0", "isolated1", "isolated2"}});
  for (auto& [id, node] : view_.nodes) node.topology.unreachable_peers.erase(id);
  const auto is_disconnected = [&](const auto& source, const auto& destination) {
    return !view_.CanConnect(source, destination);
  };
  Proposal proposal = ProposePlan(12000);
  EXPECT_EQ(proposal.placement.tasks.size(), 4);
  EXPECT_EQ(CountBits(proposal, is_disconnected), 0);
  proposal.placement = planner_.PlaceResponse(view_, {proposal.plan, 12000, 12256}).value();
  EXPECT_EQ(CountBits(proposal, is_disconnected), 0);
}

TEST_F(SharedLinksTest, AdmittedRequestsFitTheChannel) {
  AddNodes("wired", 1, 900);
  AddNodes("station", 60, 600, {.channel = {"wifi", 600e6}});
  double bit_count = 0;
  while (const auto proposal = planner_.ProposePlan(view_, MakeRequest(1200))) {
    LinkReservations(view_, proposal->placement).AddBacklogs({}, view_.link_backlogs);
    for (const PlacedTask& task : proposal->placement.tasks)
      view_.nodes.at(task.node).prefill_backlog = task.predicted_finish_time;
    bit_count += 2 * CountBits(*proposal, [](const auto& source, const auto& destination) {
                   return source[0] == destination[0];
                 });
  }
  EXPECT_THAT(bit_count / 600e6, testing::AllOf(testing::Gt(1), testing::Lt(4)));
}

}  // namespace
}  // namespace seqsplit::planner_test
