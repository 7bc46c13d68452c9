#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

auto ReadRegistry(TestCluster& cluster, int index, const std::string& key_prefix) {
  return std::get<RegistryRead>(cluster.Call(index, ReadRegistryCall{key_prefix})).entries;
}

TEST(CatalogSyncTest, LatestWriteWinsAndDeletionIsFinal) {
  TestCluster cluster(3);
  cluster.Call(0, WriteRegistryCall{"key/a", "9"});
  cluster.Call(1, WriteRegistryCall{"key/a", "2"});
  cluster.Call(1, WriteRegistryCall{"other", "3"});
  EXPECT_THAT(ReadRegistry(cluster, 2, "key/"), ElementsAre(Pair("key/a", "2")));
  cluster.Call(2, WriteRegistryCall{"key/a", std::nullopt});
  EXPECT_EQ(GetErrorCode(cluster.Call(0, WriteRegistryCall{"key/a", "4"})), ErrorCode::kConflict);
  EXPECT_THAT(ReadRegistry(cluster, 0, "key/"), IsEmpty());
}

TEST(CatalogSyncTest, RegistryReadIsAnsweredWithinTheCall) {
  TestCluster cluster(3);
  cluster.GetReplication(0).HandleCall(99, ReadRegistryCall{"key/"});
  EXPECT_EQ(cluster.GetNode(0).context.outbox.client_events.size(), 1);
  EXPECT_THAT(cluster.GetNode(0).context.outbox.messages, IsEmpty());
}

TEST(CatalogSyncTest, BothSidesOfPartitionServeAndRevocationWinsAfterHealing) {
  TestCluster cluster(6);
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  cluster.Partition({0, 0, 0, 1, 1, 1});
  cluster.RunFor(10s);
  const auto applied = std::get<ChangeApplied>(cluster.Call(0, WriteRegistryCall{"key/a", {}}));
  EXPECT_THAT(applied.unreached_nodes, ElementsAre("3", "4", "5"));
  EXPECT_EQ(GetErrorCode(cluster.Call(4, WriteRegistryCall{"key/a", "2"})), std::nullopt);
  cluster.Partition({0, 0, 0, 0, 0, 0});
  cluster.RunFor(100ms);
  for (int index = 0; index < 6; ++index) EXPECT_THAT(ReadRegistry(cluster, index, ""), IsEmpty());
}

TEST(CatalogSyncTest, SurvivingPairServesAndSingleSurvivorDoesNot) {
  TestCluster cluster(6);
  for (int index = 0; index < 6; ++index) cluster.Crash(index);
  cluster.Start(0);
  cluster.Start(1);
  cluster.RunFor(1200ms);
  for (int tick = 0; tick < 1000; ++tick) {
    ASSERT_TRUE(cluster.GetReplication(0).CanCommit());
    cluster.RunFor(kTickInterval);
  }
  cluster.Crash(1);
  cluster.RunFor(2s);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, ReadRegistryCall{""})), ErrorCode::kUnavailable);
}

TEST(CatalogSyncTest, StalePeerAloneDoesNotEndCatchUp) {
  TestCluster cluster(4);
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  cluster.Crash(2);
  cluster.Crash(3);
  cluster.Call(0, WriteRegistryCall{"key/a", std::nullopt});
  cluster.Partition({0, 0, 1, 1});
  cluster.Start(2);
  cluster.Start(3);
  cluster.RunFor(500ms);
  EXPECT_FALSE(cluster.GetReplication(2).HasLease());
  cluster.Partition({0, 0, 0, 0});
  EXPECT_THAT(ReadRegistry(cluster, 2, ""), IsEmpty());
}

TEST(CatalogSyncTest, PeerWithAnUnreadableStoreDoesNotEndCatchUp) {
  TestCluster cluster(3);
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  cluster.Crash(2);
  cluster.Call(0, WriteRegistryCall{"key/a", std::nullopt});
  cluster.Crash(0);
  cluster.Crash(1);
  cluster.GetNode(0).is_store_unreadable = true;
  cluster.Start(0);
  cluster.Start(2);
  cluster.RunFor(5s);
  EXPECT_FALSE(cluster.GetReplication(2).HasLease());
  cluster.Start(1);
  EXPECT_THAT(ReadRegistry(cluster, 2, ""), IsEmpty());
}

TEST(CatalogSyncTest, PausedNodeCatchesUpBeforeItAnswers) {
  TestCluster cluster(3);
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  cluster.GetNode(2).is_paused = true;
  const auto applied = std::get<ChangeApplied>(cluster.Call(0, WriteRegistryCall{"key/a", {}}));
  EXPECT_THAT(applied.unreached_nodes, ElementsAre("2"));
  cluster.GetNode(2).is_paused = false;
  EXPECT_THAT(ReadRegistry(cluster, 2, ""), IsEmpty());
}

TEST(CatalogSyncTest, EmptyDiskReceivesLargeCatalogInPages) {
  TestCluster cluster(3);
  for (int index = 0; index < 3000; ++index) {
    cluster.Call(index % 2, WriteRegistryCall{fmt::format("key/{}", index), "1"});
  }
  cluster.RestartWithEmptyDisk(2);
  EXPECT_EQ(ReadRegistry(cluster, 2, "key/").size(), 3000);
}

}  // namespace
}  // namespace seqsplit
