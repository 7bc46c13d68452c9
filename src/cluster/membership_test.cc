#include "cluster/membership.h"

#include <gtest/gtest.h>

#include <functional>
#include <memory>

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

// Runs Membership objects in ticks. A link is first in, first out, with a delay that can change.
class MembershipTest : public testing::Test {
 protected:
  struct TestNode {
    CoreContext context;
    std::unique_ptr<Membership> membership;
    bool is_paused = false;
    std::map<NodeId, std::deque<std::pair<Instant, wire::MembershipMessage>>> inbox;
  };

  Membership& StartNode(const NodeId& id, const std::vector<NodeId>& seeds = {},
                        const std::function<void(MembershipSettings&)>& adjust = {}) {
    MembershipSettings settings{.node_id = id, .machine_id = id, .incarnation = ++start_count_};
    settings.operations_per_second = 1000;
    if (adjust) adjust(settings);
    TestNode& node = nodes_[id];
    node.context.now = now_;
    node.membership = std::make_unique<Membership>(node.context, settings);
    for (const NodeId& seed : seeds) node.membership->HandleInput(PeerConnected{seed});
    return *node.membership;
  }

  void StartCluster() {
    StartNode("a");
    for (const char* id : {"b", "c", "d"}) StartNode(id, {"a"});
    RunFor(milliseconds(500));
  }

  void RunFor(Duration duration, const std::function<void()>& check_each_tick = [] {}) {
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ += kTickInterval;
      for (auto& [id, node] : nodes_) {
        if (!node.is_paused) RunTick(id, node);
      }
      check_each_tick();
    }
  }

  Membership& GetMembership(const NodeId& id) { return *nodes_.at(id).membership; }
  const ClusterView& GetView(const NodeId& id) { return GetMembership(id).GetView(); }

  std::string ListReachable(const NodeId& id) {
    std::string ids;
    for (const auto& [peer, view] : GetView(id).nodes) ids += view.is_reachable ? peer : "";
    return ids;
  }

  std::map<NodeId, TestNode> nodes_;
  std::set<std::pair<NodeId, NodeId>> cut_links_;
  Duration delay_{0};

 private:
  void RunTick(const NodeId& id, TestNode& node) {
    node.context.now = now_;
    node.membership->HandleTick();
    for (auto& [sender, queue] : node.inbox) {
      for (; !queue.empty() && queue.front().first <= now_; queue.pop_front()) {
        node.membership->HandleMessage(sender, queue.front().second);
      }
    }
    for (const OutgoingMessage& message : std::exchange(node.context.outbox, {}).messages) {
      if (cut_links_.contains({id, message.destination})) continue;
      nodes_.at(message.destination)
          .inbox[id]
          .emplace_back(now_ + delay_, message.envelope.membership());
    }
  }

  Instant now_;
  uint64_t start_count_ = 0;
};

TEST_F(MembershipTest, SuspectsASilentNodeBeforeItIsUnreachable) {
  StartCluster();
  nodes_["b"].is_paused = true;
  RunFor(milliseconds(300), [&] { EXPECT_FALSE(GetView("a").IsSuspected("b")); });
  RunFor(milliseconds(250));
  EXPECT_TRUE(GetView("a").IsSuspected("b"));
  EXPECT_TRUE(GetView("a").IsReachable("b"));
  nodes_["b"].is_paused = false;
  RunFor(milliseconds(100));
  EXPECT_FALSE(GetView("a").IsSuspected("b"));
}

TEST_F(MembershipTest, NewNodeAdoptsTheScheduleClockWithoutMovingIt) {
  StartCluster();
  StartNode("e", {"a"});
  nodes_["e"].context.schedule_clock_origin = nodes_["e"].context.now;
  RunFor(milliseconds(500));
  EXPECT_EQ(nodes_["a"].context.GetScheduleTime(), milliseconds(1000));
  EXPECT_GE(nodes_["e"].context.GetScheduleTime(), milliseconds(1000) - kTickInterval);
}

TEST_F(MembershipTest, OnlyTheBestSupportedWeightsCompute) {
  const auto start_node = [&](const NodeId& id, uint64_t digest, bool has_converted_weights) {
    StartNode(id, {"a"}, [&](MembershipSettings& settings) {
      settings.weights_digest = digest;
      settings.has_converted_weights = has_converted_weights;
    });
    RunFor(milliseconds(1000));
  };
  const auto expect_computing_nodes = [&](std::string_view expected_ids) {
    for (const auto& [observer, node] : nodes_) {
      std::string ids;
      for (const auto& [id, view] : GetView(observer).nodes) ids += view.can_compute ? id : "";
      EXPECT_EQ(ids, expected_ids) << "in the view of " << observer;
    }
  };
  start_node("a", 1, false);
  expect_computing_nodes("a");
  start_node("b", 2, false);
  expect_computing_nodes("");
  start_node("c", 2, false);
  expect_computing_nodes("bc");
  start_node("d", 3, true);
  expect_computing_nodes("d");
}

TEST_F(MembershipTest, OneSeedIsEnoughToReachEveryMember) {
  StartCluster();
  for (const auto& [id, node] : nodes_) {
    EXPECT_EQ(ListReachable(id), "abcd");
    EXPECT_EQ(GetView(id).scheduler, "a");
    EXPECT_EQ(GetMembership(id).GetMemberListHash(), GetMembership("a").GetMemberListHash());
  }
}

TEST_F(MembershipTest, MinRoundTripTimeFollowsOnlyASustainedRise) {
  StartCluster();
  const NodeView& peer = GetView("a").nodes.at("b");
  delay_ = milliseconds(60);
  RunFor(milliseconds(1200));
  EXPECT_GE(peer.round_trip_time, 2 * delay_);
  EXPECT_LT(peer.min_round_trip_time, delay_);
  RunFor(milliseconds(1000));
  EXPECT_GE(peer.min_round_trip_time, 2 * delay_);
}

TEST_F(MembershipTest, NonFiniteRateCountsAsUnmeasured) {
  StartCluster();
  GetMembership("b").HandleInput(LinkRatesMeasured{std::numeric_limits<double>::quiet_NaN(),
                                                   std::numeric_limits<double>::infinity()});
  RunFor(milliseconds(500));
  EXPECT_EQ(ListReachable("a"), "abcd");
  EXPECT_EQ(GetView("a").nodes.at("b").send_bits_per_second, 0);
  EXPECT_EQ(GetView("a").nodes.at("b").receive_bits_per_second, 0);
}

TEST_F(MembershipTest, FrozenSchedulerIsReplacedWithinOneSecond) {
  StartCluster();
  nodes_["a"].is_paused = true;
  RunFor(milliseconds(680));
  EXPECT_EQ(ListReachable("c"), "abcd");
  RunFor(milliseconds(200));
  EXPECT_EQ(ListReachable("c"), "bcd");
  EXPECT_EQ(GetView("c").scheduler, "b");
  nodes_["a"].is_paused = false;
  RunFor(milliseconds(200));
  EXPECT_EQ(ListReachable("c"), "abcd");
  EXPECT_EQ(ListReachable("a"), "abcd");
}

TEST_F(MembershipTest, PauseOfAllNodesMakesNoneUnreachable) {
  StartCluster();
  for (auto& [id, node] : nodes_) node.is_paused = true;
  RunFor(milliseconds(5000));
  for (auto& [id, node] : nodes_) node.is_paused = false;
  RunFor(milliseconds(1000), [&] { ASSERT_EQ(ListReachable("a"), "abcd"); });
}

TEST_F(MembershipTest, NodeWithLateTicksDeclaresADeadPeerUnreachableOnce) {
  StartCluster();
  nodes_["b"].is_paused = true;
  std::vector<bool> states = {true};
  for (int index = 0; index < 40; ++index) {
    nodes_["a"].is_paused = true;
    RunFor(milliseconds(index % 2 == 0 ? 60 : 200));
    nodes_["a"].is_paused = false;
    RunFor(kTickInterval);
    if (GetView("a").IsReachable("b") != states.back()) states.push_back(!states.back());
  }
  EXPECT_EQ(states, std::vector({true, false}));
  EXPECT_EQ(ListReachable("a"), "acd");
}

TEST_F(MembershipTest, DelaySpikesMakeNoNodeUnreachable) {
  StartCluster();
  for (int spike = 0; spike < 20; ++spike) {
    delay_ = milliseconds(spike % 2 == 0 ? 500 : 0);
    RunFor(milliseconds(700), [&] { ASSERT_EQ(ListReachable("b"), "abcd"); });
  }
}

TEST_F(MembershipTest, TimeoutGrowsForAWhileAfterDelayedHeartbeats) {
  StartCluster();
  const auto is_reachable_after_silence = [&](int silence_ms) {
    cut_links_.insert({"b", "a"});
    RunFor(milliseconds(silence_ms));
    const bool is_reachable = GetView("a").IsReachable("b");
    cut_links_.clear();
    RunFor(milliseconds(300));
    return is_reachable;
  };
  EXPECT_TRUE(is_reachable_after_silence(450));
  EXPECT_TRUE(is_reachable_after_silence(1000));
  EXPECT_FALSE(is_reachable_after_silence(1500));
  RunFor(milliseconds(11000));
  EXPECT_FALSE(is_reachable_after_silence(1000));
}

TEST_F(MembershipTest, SuspectsAPeerFromWhichOnlyChunksArrive) {
  StartCluster();
  cut_links_.insert({"b", "a"});
  const auto receive_chunk = [&] { GetMembership("a").NoteActivity("b"); };
  RunFor(milliseconds(600), receive_chunk);
  EXPECT_FALSE(GetView("a").IsSuspected("b"));
  RunFor(milliseconds(300), receive_chunk);
  EXPECT_TRUE(GetView("a").IsSuspected("b"));
  EXPECT_TRUE(GetView("a").IsReachable("b"));
  cut_links_.clear();
  RunFor(milliseconds(200));
  EXPECT_FALSE(GetView("a").IsSuspected("b"));
}

TEST_F(MembershipTest, OtherTrafficStandsInForHeartbeats) {
  StartCluster();
  cut_links_.insert({"a", "b"});
  RunFor(milliseconds(3000), [&] {
    GetMembership("b").HandleInput(PeerActive{"a"});
    ASSERT_EQ(ListReachable("b"), "abcd");
    ASSERT_EQ(ListReachable("a"), "abcd");
  });
}

TEST_F(MembershipTest, OneWayPartitionIsUnreachableAtBothEnds) {
  StartCluster();
  cut_links_.insert({"c", "d"});
  RunFor(milliseconds(1000));
  EXPECT_EQ(ListReachable("c"), "abc");
  EXPECT_EQ(ListReachable("d"), "abd");
  EXPECT_EQ(ListReachable("a"), "abcd");
}

TEST_F(MembershipTest, SchedulerIsANodeThatReachesAMajority) {
  StartCluster();
  cut_links_ = {{"a", "c"}, {"a", "d"}};
  RunFor(milliseconds(1200));
  for (const auto& [id, node] : nodes_) EXPECT_EQ(GetView(id).scheduler, "b");
}

TEST_F(MembershipTest, SchedulerLeavesASlowLinkWithoutFlapping) {
  StartCluster();
  const auto set_rate = [&](double rate) {
    GetMembership("a").HandleInput(LinkRatesMeasured{rate, rate});
  };
  set_rate(20e6);
  RunFor(milliseconds(2500));
  for (int change = 0; change < 10; ++change) {
    set_rate(change % 2 == 0 ? 100e6 : 20e6);
    RunFor(milliseconds(3000), [&] { ASSERT_EQ(GetView("c").scheduler, "b"); });
  }
  set_rate(100e6);
  RunFor(milliseconds(11000));
  EXPECT_EQ(GetView("c").scheduler, "a");
}

TEST_F(MembershipTest, EmptiedNodeKnowsAllMembersOnceAnyIsReachable) {
  StartCluster();
  nodes_["d"].is_paused = true;
  StartNode("a", {}, [](MembershipSettings& settings) { settings.peer_address = "new:1"; });
  RunFor(milliseconds(500), [&] {
    if (ListReachable("a") == "a") return;
    ASSERT_EQ(GetView("a").nodes.size(), 4);
  });
  EXPECT_EQ(ListReachable("a"), "abc");
  EXPECT_EQ(GetMembership("b").ListMembers().front().peer_address(), "new:1");
}

TEST_F(MembershipTest, PersistedMembersAreListedBeforeAnyAnswers) {
  StartCluster();
  const std::vector<wire::Member> members = GetMembership("b").ListMembers();
  StartNode("b", {}, [&](MembershipSettings& settings) { settings.known_members = members; });
  EXPECT_EQ(GetView("b").nodes.size(), 4);
  EXPECT_EQ(ListReachable("b"), "b");
}

TEST_F(MembershipTest, GossipDoesNotRestoreARemovedMember) {
  StartCluster();
  GetMembership("b").RemoveMember("a");
  RunFor(milliseconds(1000));
  EXPECT_FALSE(GetView("b").nodes.contains("a"));
  EXPECT_EQ(ListReachable("b"), "bcd");
}

TEST_F(MembershipTest, NodeWithAnotherModelCannotCompute) {
  StartCluster();
  StartNode("0", {"a"}, [](MembershipSettings& settings) { settings.model_hash = "other"; });
  RunFor(milliseconds(500));
  EXPECT_EQ(ListReachable("b"), "0abcd");
  EXPECT_FALSE(GetView("b").nodes.at("0").can_compute);
  EXPECT_EQ(GetView("b").scheduler, "a");
}

TEST_F(MembershipTest, ComputeRateFollowsCpuShareAndMeasuredPrefills) {
  StartCluster();
  Membership& membership = GetMembership("b");
  const auto get_rate = [&] {
    RunFor(milliseconds(200));
    return GetView("a").nodes.at("b").operations_per_second;
  };
  membership.HandleInput(CpuShareMeasured{0.5});
  EXPECT_EQ(get_rate(), 500);
  // A prefill that beats the estimate of the share does not imply a faster idle machine.
  int compute_ms = 1000;
  const auto add_prefill = [&](double rate) {
    membership.SetWorkerLoad({.latest_prefill = {rate, milliseconds(++compute_ms)}});
  };
  add_prefill(900);
  membership.HandleInput(CpuShareMeasured{1});
  EXPECT_EQ(get_rate(), 1000);
  // One slow prefill moves the mean. After a second, fast ones count only once they prevail.
  add_prefill(100);
  EXPECT_EQ(get_rate(), 640);
  add_prefill(200);
  for (int index = 0; index < 6; ++index) add_prefill(1000);
  EXPECT_EQ(get_rate(), 100);
  EXPECT_EQ(GetView("a").nodes.at("b").slow_prefill_count, 2);
  add_prefill(1000);
  EXPECT_GT(get_rate(), 950);
}

}  // namespace
}  // namespace seqsplit
