#include "cluster/zones/zone_survey.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace seqsplit {
namespace {

constexpr int kOfficeCount = 200;
constexpr double kChannelRate = 300e6;

// Surveys six nodes, of which `stations` are on one channel, and returns those that get a zone.
// Each link has 35% of its rate for a fifth of the time, in periods of five measurements on
// average.
std::set<NodeId> SurveyNoisyOffice(int seed, const std::set<NodeId>& stations) {
  ClusterView view;
  for (const double rate : {900e6, 900e6, 900e6, 500e6, 300e6, stations.empty() ? 100e6 : 300e6}) {
    NodeView& node = view.nodes[std::to_string(view.nodes.size())];
    node.is_reachable = true;
    node.send_bits_per_second = node.receive_bits_per_second = rate;
    node.topology.source = ZoneSource::kUnknown;
  }
  std::mt19937 random(seed);
  std::map<NodeId, bool> is_slow;
  const auto get_link_rate = [&](const NodeId& node) {
    return view.nodes.at(node).send_bits_per_second * (is_slow[node] ? 0.35 : 1);
  };
  const FlowMeter measure_flows = [&](const std::vector<ProbeFlow>& flows) {
    for (const auto& [id, node] : view.nodes) is_slow[id] = random() % 100 < (is_slow[id] ? 80 : 5);
    double wired_rate = 0;
    double wireless_rate = 0;
    for (const ProbeFlow& flow : flows) {
      (stations.contains(flow.node) || stations.contains(flow.partner) ? wireless_rate
                                                                       : wired_rate) +=
          std::min(get_link_rate(flow.node), get_link_rate(flow.partner));
    }
    return wired_rate + std::min(wireless_rate, kChannelRate);
  };
  std::set<NodeId> zone_members;
  for (const auto& [id, node] : view.nodes) {
    for (const auto& [changed_id, topology] : SurveyNode(view, id, measure_flows)) {
      view.nodes.at(changed_id).topology = topology;
      if (!topology.channel.name.empty() || !topology.site.name.empty())
        zone_members.insert(changed_id);
    }
  }
  return zone_members;
}

int CountWrongSurveys(const std::set<NodeId>& stations) {
  int wrong_count = 0;
  for (int seed = 0; seed < kOfficeCount; ++seed)
    wrong_count += SurveyNoisyOffice(seed, stations) != stations;
  return wrong_count;
}

TEST(ZoneSurveyTest, VaryingRatesOfIndependentLinksRarelyGiveAZone) {
  EXPECT_LE(CountWrongSurveys({}), kOfficeCount / 100);
}

TEST(ZoneSurveyTest, FindsAChannelDespiteVaryingRates) {
  EXPECT_LE(CountWrongSurveys({"4", "5"}), kOfficeCount / 6);
}

// tests/known_bugs/test_known_planning.py runs it.
TEST(ZoneSurveyTest, DISABLED_EverySurveyFindsTheChannel) {
  EXPECT_EQ(CountWrongSurveys({"4", "5"}), 0) << "surveys have wrong zones";
}

}  // namespace
}  // namespace seqsplit
