#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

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

TEST(IdentityCheckTest, SurvivorsEnterTheNextEpochAndLostNodesStopForGood) {
  TestCluster cluster(6);
  const std::string id = cluster.CreateClosedRecord(4, 2);
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  cluster.Crash(5);
  cluster.Call(0, WriteRegistryCall{"key/a", std::nullopt});
  cluster.Crash(4);
  cluster.Call(0, WriteRegistryCall{"key/lost", "1"});
  cluster.EditStoreState(5, [](wire::StoreState& state) {
    EXPECT_FALSE(StartNextEpoch(state, "5", {"5"}, 9));
    EXPECT_FALSE(StartNextEpoch(state, "5", {"unknown"}, 9));
    EXPECT_TRUE(StartNextEpoch(state, "5", {"0", "1", "2", "3"}, 9));
  });
  cluster.RestartOnly({5});
  cluster.RunFor(10s);
  EXPECT_FALSE(cluster.GetReplication(5).HasLease());
  cluster.Start(4);
  cluster.RunFor(6s);
  EXPECT_FALSE(GetErrorCode(cluster.Call(5, ReadRecordCall{id, "ann"})));
  EXPECT_EQ(GetErrorCode(cluster.Call(5, ReadRecordCall{"resp_x", "ann"})), ErrorCode::kNotFound);

  for (int index = 0; index < 4; ++index) cluster.Start(index);
  cluster.RunFor(2s);
  EXPECT_THAT(ReadRegistry(cluster, 5, ""), IsEmpty());
  cluster.RestartOnly({0, 1, 2, 3});
  cluster.RunFor(10s);
  for (int index = 0; index < 4; ++index) {
    EXPECT_TRUE(cluster.GetReplication(index).GetStopReason());
    EXPECT_FALSE(cluster.GetReplication(index).HasLease());
  }
}

TEST(IdentityCheckTest, SurvivorThatTheRecoveryDidNotKnowContributesBeforeAnyLease) {
  TestCluster cluster(3);
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  cluster.Crash(2);
  cluster.AddNode(0);
  cluster.RunFor(5s);
  cluster.Call(0, WriteRegistryCall{"key/a", std::nullopt});
  const std::string id = cluster.CreateClosedRecord(3, 2);
  cluster.EditStoreState(
      2, [](wire::StoreState& state) { EXPECT_TRUE(StartNextEpoch(state, "2", {"0", "1"}, 9)); });
  cluster.RestartOnly({2});
  cluster.RunFor(2s);
  EXPECT_FALSE(cluster.GetReplication(2).HasLease());
  cluster.Start(3);
  cluster.RunFor(10s);
  EXPECT_FALSE(cluster.GetReplication(3).GetStopReason());
  EXPECT_THAT(ReadRegistry(cluster, 2, "key/"), IsEmpty());
  EXPECT_THAT(cluster.ListHolders(id, 2), testing::Contains(2));
  cluster.Start(0);
  cluster.RunFor(1s);
  EXPECT_TRUE(cluster.GetReplication(0).GetStopReason());
}

}  // namespace
}  // namespace seqsplit
