#include "node/peers/embedding_exchange.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

ClusterView BuildView(int node_count) {
  ClusterView view{.self = "0"};
  for (int index = 0; index < node_count; ++index) {
    view.nodes[std::to_string(index)] = {.is_reachable = true,
                                         .can_compute = true,
                                         .operations_per_second = 4e12,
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

}  // namespace
}  // namespace seqsplit
