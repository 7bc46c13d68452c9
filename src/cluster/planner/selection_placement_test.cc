#include "cluster/planner/selection_placement.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

ClusterView BuildView(int node_count) {
  ClusterView view{.self = "0"};
  for (int index = 0; index < node_count; ++index) {
    view.nodes[std::to_string(index)] = {.is_reachable = true,
                                         .can_compute = true,
                                         .operations_per_second = 4e12,
                                         .memory_bytes_per_second = 60e9,
                                         .send_bits_per_second = 1e10,
                                         .receive_bits_per_second = 1e10};
  }
  return view;
}

std::map<NodeId, size_t> CountTextsByPeer(const ClusterView& view, size_t text_count) {
  std::map<NodeId, size_t> counts;
  for (const EmbeddingShare& share : DivideEmbeddingWork(view, text_count))
    counts[share.peer] = share.text_count;
  return counts;
}

TEST(DivideEmbeddingWork, GivesResponsivePeersEqualShares) {
  ClusterView view = BuildView(5);
  view.nodes["3"].is_suspected = true;
  view.nodes["4"].is_draining = true;
  EXPECT_EQ(CountTextsByPeer(view, 301), (std::map<NodeId, size_t>{{"1", 100}, {"2", 100}}));
}

TEST(DivideEmbeddingWork, SendsFewTextsOverSlowLinks) {
  ClusterView view = BuildView(3);
  view.nodes["1"].send_bits_per_second = 20e6;
  EXPECT_LT(CountTextsByPeer(view, 300)["1"], 15);
  EXPECT_GT(CountTextsByPeer(view, 300)["2"], 130);
  view.nodes["0"].receive_bits_per_second = 20e6;
  EXPECT_LT(CountTextsByPeer(view, 300)["2"], 20);
}

TEST(DivideEmbeddingWork, LimitsThePeersByTheTextCount) {
  EXPECT_TRUE(CountTextsByPeer(BuildView(32), 40).empty());
  EXPECT_EQ(CountTextsByPeer(BuildView(32), 300).size(), 8);
  EXPECT_TRUE(CountTextsByPeer(BuildView(1), 300).empty());
}

TEST(DivideEmbeddingWork, GivesFewerTextsToAPeerWithAModelTask) {
  const auto shares = DivideEmbeddingWork(BuildView(4), 300, {{"1", 0.02}, {"2", 10}});
  ASSERT_EQ(shares.size(), 2);
  EXPECT_EQ(shares[1].peer, "1");
  EXPECT_LT(shares[1].text_count, shares[0].text_count);
}

TEST(DivideEmbeddingWork, PeersOnOneChannelShareItsRate) {
  ClusterView view = BuildView(4);
  view.nodes["1"].send_bits_per_second = 100e6;
  view.nodes["2"].topology.channel = view.nodes["3"].topology.channel = {"wifi", 100e6};
  auto counts = CountTextsByPeer(view, 300);
  EXPECT_NEAR(counts["2"] + counts["3"], counts["1"], 1);
}

TEST(PlaceModelTask, PrefersAnIdlePeerThatEmbedsLittle) {
  ClusterView view = BuildView(5);
  view.nodes["1"].is_suspected = true;
  view.nodes["2"].prefill_backlog = std::chrono::seconds(1);
  view.nodes["4"].send_bits_per_second = 100e6;
  const ModelTaskCost cost = EstimateExpansionCost();
  EXPECT_EQ(PlaceModelTask(view, cost, {}).node, "4");
  EXPECT_EQ(PlaceModelTask(view, cost, {{"4", 0.05}}).node, "3");
  EXPECT_EQ(PlaceModelTask(view, cost, {}, {"3", "4"}).node, "0");
  view.nodes["0"].operations_per_second /= 4;
  EXPECT_EQ(PlaceModelTask(view, cost, {}, {"3", "4"}).node, "2");
}

TEST(PlaceModelTask, KeepsATaskThatIsShorterThanARoundTrip) {
  ClusterView view = BuildView(2);
  view.nodes["1"].round_trip_time = std::chrono::milliseconds(5);
  EXPECT_EQ(PlaceModelTask(view, {.operation_count = 4e9}, {}).node, "0");
}

TEST(PredictSelectionTime, GrowsWithTheDocumentAndFallsWithPeers) {
  const auto predict_time = [](int node_count, int token_count) {
    return PredictSelectionTime(BuildView(node_count), {}, {}, token_count);
  };
  EXPECT_GT(predict_time(2, 24000), 1.8 * predict_time(2, 12000));
  EXPECT_LT(predict_time(6, 12000), 0.7 * predict_time(2, 12000));
}

}  // namespace
}  // namespace seqsplit
