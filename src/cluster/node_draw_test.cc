#include "cluster/node_draw.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

namespace seqsplit {
namespace {

TEST(NodeDrawTest, FollowsTheWeights) {
  const std::map<NodeId, double> weights = {{"a", 600}, {"b", 300}, {"c", 100}};
  const std::vector<NodeId> nodes = {"a", "b", "c"};
  std::map<NodeId, int> counts;
  for (int key = 0; key < 10000; ++key) {
    ++counts[DrawNode(nodes, std::to_string(key),
                      [&](const NodeId& node) { return weights.at(node); })];
  }
  for (const auto& [node, weight] : weights) EXPECT_NEAR(counts[node], 10 * weight, 200);
}

}  // namespace
}  // namespace seqsplit
