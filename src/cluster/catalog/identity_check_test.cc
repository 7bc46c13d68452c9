#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

TEST(IdentityCheckTest, NodeOfAnotherClusterExchangesNothing) {
  TestCluster cluster(3);
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  cluster.Crash(2);
  cluster.GetNode(2).store = RecordStore::OpenInMemory();
  cluster.ExecuteOperation(2, SaveStoreState{BuildFounderState("2", "2", /*random_id=*/7)});
  cluster.Start(2);
  cluster.Call(2, WriteRegistryCall{"key/b", "1"});
  cluster.RunFor(10s);
  EXPECT_THAT(ReadRegistry(cluster, 0, ""), ElementsAre(Pair("key/a", "1")));
  EXPECT_THAT(ReadRegistry(cluster, 2, ""), ElementsAre(Pair("key/b", "1")));
}

using StoreCopies = std::map<int, std::unique_ptr<RecordStore>>;

StoreCopies CopyStores(TestCluster& cluster, const std::vector<int>& indexes) {
  StoreCopies copies;
  for (const int index : indexes) copies[index] = *cluster.GetNode(index).store->CopyToMemory();
  return copies;
}

// Restarts the nodes on `copies`, and returns their previous stores.
StoreCopies StartCopies(TestCluster& cluster, StoreCopies copies) {
  for (auto& [index, store] : copies) {
    cluster.Crash(index);
    std::swap(store, cluster.GetNode(index).store);
    cluster.EditStoreState(index, MarkStoreAsCopy);
    cluster.Start(index);
  }
  return copies;
}

std::string ReadRefusal(TestCluster& cluster, int index) {
  return std::get<CallFailed>(cluster.Call(index, ReadRegistryCall{""})).error.message;
}

bool HasEntry(RecordStore& store, const std::string& key) {
  return std::ranges::count(store.LoadSnapshot().catalog, key, &wire::CatalogEntry::key) > 0;
}

TEST(CopiedStoreTest, AnyNumberOfStoresMovesAtOnceWithoutALoss) {
  TestCluster cluster(5);
  std::vector<int> moved_indexes;
  for (int index = 0; index < 5; ++index) {
    const std::string id = cluster.CreateClosedRecord(index, 2);
    moved_indexes.push_back(index);
    StartCopies(cluster, CopyStores(cluster, moved_indexes));
    cluster.RunFor(15s);
    for (int reader = 0; reader < 5; ++reader)
      ASSERT_FALSE(GetErrorCode(cluster.Call(reader, ReadRecordCall{id, "ann"}))) << index;
  }
  for (const int index : moved_indexes) {
    EXPECT_THAT(cluster.GetNode(index).set_aside_stores, IsEmpty());
    EXPECT_EQ(cluster.GetReplication(index).DescribeStatus()["may_have_lost_records"], false);
  }
}

TEST(CopiedStoreTest, KeysAreDisabledOnlyIfNoOtherStoreHasEveryChange) {
  const std::string enabled = R"({"is_disabled":false})";
  const std::string disabled = R"({"is_disabled":true,"source_version":3000})";
  for (const auto& [node_count, indexes, expected] :
       std::vector<std::tuple<int, std::vector<int>, std::string>>{{1, {0}, disabled},
                                                                   {2, {0}, enabled},
                                                                   {2, {0, 1}, disabled},
                                                                   {5, {0, 1}, enabled},
                                                                   {5, {2, 3, 4}, disabled}}) {
    TestCluster cluster(node_count);
    cluster.Call(0, WriteRegistryCall{"api_key/a", enabled});
    StartCopies(cluster, CopyStores(cluster, indexes));
    cluster.RunFor(8s);
    EXPECT_THAT(ReadRegistry(cluster, 0, "api_key/"), ElementsAre(Pair("api_key/a", expected)))
        << indexes.size() << " of " << node_count;
  }
}

TEST(CopiedStoreTest, CopyBesideEmptiedStoresCountsAsALossWithoutALaterPosition) {
  TestCluster cluster(4);
  cluster.Crash(3);
  StoreCopies copies = CopyStores(cluster, {2});
  const std::string id = cluster.CreateClosedRecord(0, 2);
  for (const int index : {0, 1}) cluster.RestartWithEmptyDisk(index);
  StartCopies(cluster, std::move(copies));
  cluster.Start(3);
  cluster.RunFor(10s);
  ASSERT_THAT(cluster.ListHolders(id), IsEmpty());
  EXPECT_EQ(cluster.GetReplication(3).DescribeStatus()["may_have_lost_records"], true);
}

TEST(CopiedStoreTest, OriginalOfAMovedClusterIsSetAsideAndUndoesNothing) {
  TestCluster cluster(3);
  StoreCopies copies = CopyStores(cluster, {0, 1, 2});
  cluster.RunFor(60s);
  cluster.Call(0, WriteRegistryCall{"key/a", "original"});
  StoreCopies originals = StartCopies(cluster, std::move(copies));
  cluster.RunFor(6s);
  ASSERT_FALSE(GetErrorCode(cluster.Call(0, WriteRegistryCall{"key/a", "confirmed"})));
  cluster.Crash(2);
  cluster.GetNode(2).store = std::move(originals[2]);
  cluster.Start(2);
  cluster.RunFor(6s);
  for (const int index : {0, 1, 2})
    EXPECT_THAT(ReadRegistry(cluster, index, "key/"), ElementsAre(Pair("key/a", "confirmed")));
  ASSERT_THAT(cluster.GetNode(2).set_aside_stores, SizeIs(1));
  EXPECT_TRUE(HasEntry(*cluster.GetNode(2).set_aside_stores[0], "key/a"));
}

TEST(CopiedStoreTest, OutdatedCopyIsSetAsideBesideAMajorityOrAllOtherNodes) {
  for (const int node_count : {2, 3}) {
    TestCluster cluster(node_count);
    StoreCopies copies = CopyStores(cluster, {0});
    const std::string id = cluster.CreateClosedRecord(0, 2);
    cluster.RunFor(3s);
    StartCopies(cluster, std::move(copies));
    cluster.RunFor(8s);
    EXPECT_THAT(cluster.GetNode(0).set_aside_stores, SizeIs(1));
    EXPECT_THAT(cluster.ListHolders(id, 2), SizeIs(node_count));
    EXPECT_TRUE(cluster.GetReplication(0).CanCommit());
  }
}

TEST(CopiedStoreTest, OutdatedCopiesWithoutAMajorityKeepTheirRecordsAndNameTheRestore) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateClosedRecord(0, 2);
  StoreCopies copies = CopyStores(cluster, {0, 1});
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  cluster.RunFor(3s);
  copies.merge(CopyStores(cluster, {2}));
  StartCopies(cluster, std::move(copies));
  cluster.RunFor(20s);
  for (const int index : {0, 1, 2})
    EXPECT_THAT(ReadRefusal(cluster, index), HasSubstr("seqsplit init --restore"));
  EXPECT_THAT(cluster.ListHolders(id, 2), SizeIs(3));
}

TEST(CopiedStoreTest, CorruptStoreIsSetAsideOnlyBesideAMajority) {
  TestCluster cluster(3);
  cluster.GetNode(0).is_store_unreadable = true;
  cluster.RestartOnly({0, 1});
  cluster.RunFor(20s);
  EXPECT_FALSE(cluster.GetReplication(0).GetRejoinRequest());
  cluster.Start(2);
  cluster.RunFor(3s);
  EXPECT_TRUE(cluster.GetReplication(0).GetRejoinRequest());
}

TEST(CopiedStoreTest, CopiesOfAnEarlierMembershipNeitherServeNorMergeBesideASurvivor) {
  TestCluster cluster(3);
  StoreCopies copies = CopyStores(cluster, {0, 1, 2});
  cluster.AddNode(0);
  cluster.RunFor(5s);
  ASSERT_FALSE(GetErrorCode(cluster.Call(0, WriteRegistryCall{"removed/2", "1"})));
  cluster.Crash(3);
  StartCopies(cluster, std::move(copies));
  cluster.RunFor(6s);
  ASSERT_FALSE(GetErrorCode(cluster.Call(2, WriteRegistryCall{"key/a", "confirmed"})));
  cluster.Start(3);
  cluster.RunFor(20s);
  for (const int index : {0, 1})
    EXPECT_THAT(ReadRefusal(cluster, index), HasSubstr("stop 3 and run `seqsplit merge`"));
  for (const int index : {2, 3}) EXPECT_FALSE(cluster.GetReplication(index).HasLease());
  EXPECT_FALSE(HasEntry(*cluster.GetNode(3).store, "key/a"));
  cluster.Crash(3);
  cluster.RunFor(12s);
  EXPECT_THAT(ReadRegistry(cluster, 2, "key/"), ElementsAre(Pair("key/a", "confirmed")));
  EXPECT_THAT(ReadRegistry(cluster, 0, "removed/"), IsEmpty());
}

TEST(CopiedStoreTest, FounderFromBeforeTheJoinsStopsBesideOneMemberAndRejoinsAMajority) {
  TestCluster cluster(1);
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  StoreCopies copies = CopyStores(cluster, {0});
  for (int count = 0; count < 2; ++count) cluster.AddNode(0);
  cluster.RunFor(5s);
  cluster.Crash(2);
  ASSERT_FALSE(GetErrorCode(cluster.Call(0, WriteRegistryCall{"key/a", std::nullopt})));
  cluster.Crash(1);
  StartCopies(cluster, std::move(copies));
  cluster.RunFor(3s);
  EXPECT_FALSE(cluster.GetReplication(0).HasLease()) << "later members get time to connect";
  cluster.RunFor(3s);
  EXPECT_TRUE(cluster.GetReplication(0).HasLease()) << "a cluster of one node can have moved";
  cluster.Start(2);
  cluster.RunFor(30s);
  for (const int index : {0, 2}) EXPECT_FALSE(cluster.GetReplication(index).HasLease());
  // Membership counts a node of another epoch as unreachable, and this scripted view does not.
  cluster.Partition({0, 1, 1});
  cluster.Start(1);
  cluster.RunFor(3s);
  cluster.Partition({0, 0, 0});
  cluster.RunFor(10s);
  cluster.RestartOnly({0, 2});
  EXPECT_THAT(ReadRegistry(cluster, 0, "key/"), IsEmpty());
}

TEST(CopiedStoreTest, JoinToALoneCopyOfTheFounderDoesNotReplaceTheRunningMembership) {
  TestCluster cluster(1);
  StoreCopies copies = CopyStores(cluster, {0});
  for (int count = 0; count < 3; ++count) cluster.AddNode(0);
  cluster.RunFor(5s);
  cluster.GetNode(0).machine_id = "new hardware";
  cluster.Partition({0, 1, 1, 1});
  StartCopies(cluster, std::move(copies));
  cluster.AddNode(0);
  cluster.RunFor(15s);
  ASSERT_THAT(cluster.GetReplication(0).DescribeStatus()["voters"], SizeIs(2));
  cluster.Partition({0, 0, 0, 0, 0});
  for (int tick = 0; tick < 20s / kTickInterval; ++tick) {
    cluster.RunFor(kTickInterval);
    ASSERT_GE(cluster.GetReplication(1).DescribeStatus()["voters"].size(), 4);
  }
  EXPECT_THAT(cluster.GetReplication(4).DescribeStatus()["voters"], SizeIs(5));
  EXPECT_THAT(cluster.GetNode(0).set_aside_stores, SizeIs(1));
}

TEST(IdentityCheckTest, RecoveryOfAnEarlierReleaseCompletesAfterTheUpgrade) {
  TestCluster cluster(4);
  const std::string id = cluster.CreateClosedRecord(3, 2);
  cluster.RestartOnly({});
  // As `recover 0 1` of release 0.2.4 left the store.
  cluster.EditStoreState(2, [](wire::StoreState& state) {
    wire::Configuration& configuration = *state.mutable_voter()->mutable_configuration();
    wire::ClusterIdentity& identity = *configuration.mutable_identity();
    identity.set_epoch(1);
    identity.set_epoch_id(9);
    for (const char* node : {"2", "3"}) identity.add_surviving_nodes(node);
    for (const char* node : {"0", "1"}) {
      wire::LostNode& lost = *identity.add_lost_nodes();
      lost.set_node_id(node);
      lost.set_epoch(1);
    }
    configuration.set_slot(uint64_t{1} << 48);
    configuration.set_retired_digest(9);
    configuration.mutable_nodes()->DeleteSubrange(0, 2);
    state.mutable_voter()->set_needs_catch_up(true);
  });
  cluster.RestartOnly({2, 3});
  cluster.RunFor(12s);
  EXPECT_FALSE(GetErrorCode(cluster.Call(2, ReadRecordCall{id, "ann"})));
  EXPECT_THAT(cluster.GetNode(3).set_aside_stores, IsEmpty());
  cluster.Start(0);
  cluster.RunFor(6s);
  EXPECT_THAT(cluster.GetNode(0).set_aside_stores, SizeIs(1));
}

}  // namespace
}  // namespace seqsplit
