#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"
#include "cluster/timing.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::Pair;

std::optional<ErrorCode> ReadErrorCode(TestCluster& cluster, int index, const std::string& id) {
  return GetErrorCode(cluster.Call(index, ReadRecordCall{id, "ann"}));
}

TEST(ReconfigurationTest, NodeThatAMinorityKnowsStoresNothing) {
  TestCluster cluster(3);
  cluster.Partition({0, 0, 1});
  cluster.AddNode(1);
  cluster.RunFor(10s);
  EXPECT_FALSE(cluster.GetReplication(2).ReachesTwoStores());
  EXPECT_FALSE(cluster.GetReplication(3).ReachesTwoStores());
  EXPECT_EQ(ReadErrorCode(cluster, 0, "resp_x"), ErrorCode::kNotFound);
  cluster.Partition({0, 1, 1, 1});
  cluster.RunFor(5s);
  cluster.Partition({0, 0, 1, 1});
  EXPECT_THAT(cluster.ListHolders(cluster.CreateClosedRecord(3, 2)), ElementsAre(2, 3));
}

TEST(ReconfigurationTest, LookupCountsHolderThatItsNodeHasNeverSeen) {
  TestCluster cluster(3);
  cluster.Partition({0, 1, 1});
  cluster.AddNode(1);
  cluster.RunFor(5s);
  cluster.Partition({0, 0, 1, 1});
  const std::string id = cluster.CreateClosedRecord(3, 2);
  ASSERT_THAT(cluster.ListHolders(id), ElementsAre(2, 3));
  ASSERT_FALSE(cluster.GetNode(0).view.nodes.contains("3"));
  EXPECT_EQ(ReadErrorCode(cluster, 0, id), ErrorCode::kUnavailable);
  EXPECT_TRUE(cluster.GetReplication(0).HasLease());
}

TEST(ReconfigurationTest, RemovedHolderThatANodeHasNeverSeenCountsUntilItsCopiesAreRestored) {
  TestCluster cluster(5);
  cluster.Partition({0, 1, 1, 1, 1});
  cluster.AddNode(1);
  cluster.RunFor(5s);
  cluster.Partition({0, 1, 1, 1, 2, 2});
  const std::string id = cluster.CreateClosedRecord(5, 2);
  cluster.Crash(4);
  cluster.Partition({0, 0, 0, 0, 2, 2});
  cluster.RemoveLastNode(1);
  cluster.Partition({0, 0, 0, 0, 0});
  cluster.RunFor(5s);
  ASSERT_THAT(ReadRegistry(cluster, 0, ""), ElementsAre(Pair("removed/5", "1")));
  EXPECT_EQ(ReadErrorCode(cluster, 0, id), ErrorCode::kUnavailable);
  cluster.Start(4);
  cluster.RunFor(5s);
  EXPECT_EQ(ReadErrorCode(cluster, 0, id), std::nullopt);
  EXPECT_EQ(ReadErrorCode(cluster, 0, "resp_x"), ErrorCode::kNotFound);
}

TEST(ReconfigurationTest, LookupCountsANodeThatJoinedWhileAnotherIsOff) {
  TestCluster cluster(4);
  cluster.Crash(3);
  cluster.AddNode(0);
  cluster.RunFor(5s);
  EXPECT_EQ(ReadErrorCode(cluster, 0, "resp_x"), ErrorCode::kNotFound);
  cluster.RestartWithEmptyDisk(4);
  cluster.RunFor(10s);
  EXPECT_EQ(ReadErrorCode(cluster, 0, "resp_x"), ErrorCode::kUnavailable);
}

TEST(ReconfigurationTest, SuccessorOfOneOfTwoNodesStoresRecordsAfterTheRemoval) {
  TestCluster cluster(2);
  const std::string id = cluster.CreateClosedRecord(0, 2);
  cluster.Crash(1);
  cluster.AddNode(0);
  cluster.RunFor(5s);
  EXPECT_FALSE(cluster.GetReplication(0).CanCommit());
  cluster.Call(0, WriteRegistryCall{"removed/1", "1"});
  cluster.RunFor(2s);
  EXPECT_TRUE(cluster.GetReplication(0).CanCommit());
  EXPECT_THAT(cluster.ListHolders(id), ElementsAre(0, 1, 2));
}

TEST(ReconfigurationTest, RemovedFounderVotesOnItsRemovalButNeverGetsTheSecret) {
  TestCluster cluster(3);
  cluster.drops_message = [](int, int receiver, const wire::ReplicationMessage& message) {
    EXPECT_THAT(receiver == 0 ? message.SerializeAsString() : "", Not(HasSubstr("new secret")));
    return false;
  };
  cluster.Crash(1);
  EXPECT_FALSE(GetErrorCode(cluster.Call(2, WriteRegistryCall{"other", "1"})));
  EXPECT_EQ(GetErrorCode(cluster.Call(2, WriteRegistryCall{"removed/0", "new secret"})),
            ErrorCode::kUnavailable);
  EXPECT_TRUE(cluster.GetReplication(2).CanCommit()) << "a refused removal changes nothing";
  cluster.Start(1);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, WriteRegistryCall{"removed/0", "new secret"})),
            ErrorCode::kInvalidArgument);
  EXPECT_FALSE(GetErrorCode(cluster.Call(2, WriteRegistryCall{"removed/0", "new secret"})));
  EXPECT_FALSE(cluster.GetReplication(0).HasLease());
  EXPECT_EQ(cluster.GetReplication(2).DescribeStatus()["founder"], "1");
  // Without its own vote, the founder of two could not be removed.
  EXPECT_FALSE(GetErrorCode(cluster.Call(2, WriteRegistryCall{"removed/1", "1"})));
  EXPECT_EQ(cluster.GetReplication(2).DescribeStatus()["founder"], "2");
}

TEST(ReconfigurationTest, ChangeWaitsForTheLeaseOfARemovedNodeAlthoughItsGrantorsRestarted) {
  TestCluster cluster(3);
  cluster.StartCall(0, WriteRegistryCall{"removed/laptop", "1"});
  cluster.RunFor(100ms);
  cluster.RestartOnly({0, 1, 2});
  const int64_t start_unix_ms = cluster.unix_ms;
  EXPECT_FALSE(GetErrorCode(cluster.Call(0, WriteRegistryCall{"key/a", std::nullopt})));
  EXPECT_GE(cluster.unix_ms - start_unix_ms, kCatalogLeaseDuration / 1ms);
}

wire::CatalogEntry MakeEntry(wire::CatalogEntry::Kind kind, const std::string& key,
                             bool is_tombstone = false) {
  wire::CatalogEntry entry;
  entry.set_kind(kind);
  entry.set_key(key);
  entry.set_version(2);
  entry.set_is_tombstone(is_tombstone);
  return entry;
}

// Each store has a key that only it knows, has revoked one shared key, and has its own floor.
void WriteStoresOfSchemaTwo(TestCluster& cluster, int node_count) {
  cluster.RestartOnly({});
  for (int index = 0; index < node_count; ++index) {
    cluster.EditStoreState(index, [](wire::StoreState& state) {
      state.clear_voter();
      state.clear_run_id();
    });
    SaveCatalogEntries save{
        {MakeEntry(wire::CatalogEntry::REGISTRY, fmt::format("own/{}", index))}};
    for (int peer = 0; peer < node_count; ++peer) {
      save.entries.push_back(
          MakeEntry(wire::CatalogEntry::LEGACY_STORAGE_NODE, TestCluster::GetName(peer)));
      save.entries.push_back(
          MakeEntry(wire::CatalogEntry::REGISTRY, fmt::format("shared/{}", peer), peer == index));
    }
    cluster.ExecuteOperation(index, save);
    cluster.GetNode(index).initial_registry_entries = {{"floor", std::to_string(index)}};
  }
}

TEST(UpgradeTest, AllButOneNodeMergeAndALateNodeContributesOnlyRevocations) {
  TestCluster cluster(5);
  WriteStoresOfSchemaTwo(cluster, 5);
  cluster.RestartOnly({0, 1, 2});
  cluster.RunFor(20s);
  EXPECT_THAT(std::get<CallFailed>(cluster.Call(0, ReadRegistryCall{""})).error.message,
              HasSubstr("all but one storage node. Switch on or reconnect: 3, 4."));
  cluster.Start(3);
  cluster.RunFor(7s);
  EXPECT_THAT(ReadRegistry(cluster, 0, "shared/"), ElementsAre(Pair("shared/4", "")));
  cluster.Start(4);
  cluster.RunFor(2s);
  for (int index = 0; index < 5; ++index) {
    EXPECT_THAT(ReadRegistry(cluster, index, ""),
                ElementsAre(Pair("floor", "3"), Pair("own/0", ""), Pair("own/1", ""),
                            Pair("own/2", ""), Pair("own/3", "")));
  }
}

}  // namespace
}  // namespace seqsplit
