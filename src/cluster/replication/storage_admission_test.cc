#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

std::optional<ErrorCode> ReadErrorCode(TestCluster& cluster, int index, const std::string& id) {
  return GetErrorCode(cluster.Call(index, ReadRecordCall{id, "ann"}));
}

TEST(StorageAdmissionTest, NodeThatOneMemberKnowsStoresNothing) {
  TestCluster cluster(3);
  cluster.Partition({0, 0, 1});
  cluster.AddNode(1);
  cluster.RunFor(5s);
  EXPECT_FALSE(cluster.GetReplication(2).CanCommit());
  EXPECT_FALSE(cluster.GetReplication(3).CanCommit());
  EXPECT_EQ(ReadErrorCode(cluster, 0, "resp_x"), ErrorCode::kNotFound);
  cluster.Partition({0, 1, 1, 1});
  cluster.RunFor(100ms);
  cluster.Partition({0, 0, 1, 1});
  EXPECT_THAT(cluster.ListHolders(cluster.CreateClosedRecord(3, 2)), ElementsAre(2, 3));
}

TEST(StorageAdmissionTest, LookupCountsHolderThatItsNodeHasNeverSeen) {
  TestCluster cluster(3);
  cluster.Partition({0, 1, 1});
  cluster.AddNode(1);
  cluster.RunFor(2s);
  cluster.Partition({0, 0, 1, 1});
  const std::string id = cluster.CreateClosedRecord(3, 2);
  ASSERT_THAT(cluster.ListHolders(id), ElementsAre(2, 3));
  ASSERT_FALSE(cluster.GetNode(0).view.nodes.contains("3"));
  EXPECT_EQ(ReadErrorCode(cluster, 0, id), ErrorCode::kUnavailable);
}

TEST(StorageAdmissionTest, RemovedHolderThatANodeHasNeverSeenCountsUntilItsCopiesAreRestored) {
  TestCluster cluster(3);
  cluster.Partition({0, 1, 1});
  cluster.AddNode(1);
  cluster.RunFor(2s);
  cluster.Partition({0, 2, 1, 1});
  const std::string id = cluster.CreateClosedRecord(3, 2);
  cluster.Crash(2);
  cluster.Partition({0, 1, 1, 1});
  cluster.RunFor(2s);
  cluster.RemoveLastNode(1);
  cluster.Partition({0, 0, 0});
  cluster.RunFor(5s);
  EXPECT_EQ(ReadErrorCode(cluster, 0, id), ErrorCode::kUnavailable);
  cluster.Start(2);
  cluster.RunFor(5s);
  EXPECT_EQ(ReadErrorCode(cluster, 0, id), std::nullopt);
  EXPECT_EQ(ReadErrorCode(cluster, 0, "resp_x"), ErrorCode::kNotFound);
}

TEST(StorageAdmissionTest, SuccessorOfOneOfTwoNodesStoresRecordsAfterTheRemoval) {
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

}  // namespace
}  // namespace seqsplit
