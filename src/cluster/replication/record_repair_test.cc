#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::SizeIs;

TEST(RecordRepairTest, ClosedRecordsSurviveTheLossOfEveryDiskInTurn) {
  TestCluster cluster(5);
  std::vector<std::string> ids(30);
  for (int index = 0; index < 30; ++index) ids[index] = cluster.CreateClosedRecord(index % 5, 4);
  for (int index = 0; index < 5; ++index) {
    cluster.RestartWithEmptyDisk(index);
    cluster.RunFor(6s);
    EXPECT_EQ(cluster.GetReplication(index).DescribeStatus()["is_restored"], true);
    for (const std::string& id : ids) ASSERT_THAT(cluster.ListHolders(id, 4), SizeIs(3));
  }
}

// After a crash, standby copies and rebuilds can occupy both lanes for a minute.
TEST(RecordRepairTest, RepairDoesNotWaitForContextTransfers) {
  TestCluster cluster(6);
  std::vector<std::string> ids(60);
  for (int index = 0; index < 60; ++index) ids[index] = cluster.CreateClosedRecord(index % 6, 4);
  cluster.stalled_lanes = {Lane::kBulk, Lane::kBackground};
  cluster.RestartWithEmptyDisk(0);
  cluster.RunFor(1s);
  for (const std::string& id : ids) ASSERT_THAT(cluster.ListHolders(id, 4), SizeIs(3));
}

TEST(RecordRepairTest, NodeIsNotReadyWhileItsRestorationCanProgress) {
  TestCluster cluster(4);
  cluster.CreateClosedRecord(0, 4);
  cluster.stalled_lanes = {Lane::kRepair};
  cluster.RestartWithEmptyDisk(0);
  cluster.RunFor(2s);
  EXPECT_TRUE(cluster.GetReplication(0).CanCommit());
  EXPECT_TRUE(cluster.GetReplication(0).IsBeingRestored());
  EXPECT_FALSE(cluster.GetReplication(1).IsBeingRestored());
  cluster.Crash(3);
  EXPECT_FALSE(cluster.GetReplication(0).IsBeingRestored());
  cluster.stalled_lanes.clear();
  cluster.Start(3);
  cluster.RunFor(10s);
  EXPECT_FALSE(cluster.GetReplication(0).IsBeingRestored());
}

TEST(RecordRepairTest, StoreWithOlderVersionCountsAsEmptied) {
  TestCluster cluster(3);
  const wire::StoreState old_state = cluster.GetNode(0).store->LoadSnapshot().state;
  const std::string id = cluster.CreateClosedRecord(0, 4);
  cluster.RunFor(2s);
  cluster.Crash(0);
  cluster.GetNode(0).store = RecordStore::OpenInMemory();
  cluster.GetNode(0).store->ExecuteBatch(std::vector<StoreCommand>{{1, SaveStoreState{old_state}}});
  cluster.Start(0);
  cluster.RunFor(2s);
  EXPECT_THAT(cluster.ListHolders(id, 4), SizeIs(3));
  EXPECT_TRUE(cluster.GetNode(0).store->LoadSnapshot().state.is_restored());
}

TEST(RecordRepairTest, EmptiedDiskIsRestoredWhileRecordsAreOpen) {
  TestCluster cluster(4);
  const std::string id = cluster.CreateRecord(0, 1);
  const int emptied = cluster.ListHolders(id)[1];
  cluster.RestartWithEmptyDisk(emptied);
  for (int index = 1; index < 125; ++index) {
    cluster.AppendTokens(0, id, index, index + 1);
    cluster.RunFor(kTickInterval);
  }
  EXPECT_TRUE(cluster.GetNode(emptied).store->LoadSnapshot().state.is_restored());
  EXPECT_THAT(cluster.ListHolders(id, 125), SizeIs(3));
}

TEST(RecordRepairTest, RecordOfCrashedGatewayIsRestored) {
  TestCluster cluster(6);
  const std::string id = cluster.CreateRecord(0, 4);
  cluster.Crash(0);
  cluster.RunFor(3s);
  EXPECT_THAT(cluster.ListHolders(id, 4), SizeIs(4));
  EXPECT_EQ(cluster.GetReplication(1).DescribeStatus()["under_replicated_record_count"], 0);
}

TEST(RecordRepairTest, LastCopyIsRestoredWithoutGracePeriod) {
  TestCluster cluster(6);
  const std::string id = cluster.CreateClosedRecord(0, 4);
  cluster.Crash(cluster.ListHolders(id)[0]);
  cluster.Crash(cluster.ListHolders(id)[1]);
  cluster.RunFor(600ms);
  EXPECT_THAT(cluster.ListHolders(id, 4), SizeIs(5));
}

TEST(RecordRepairTest, IdleTrafficOf32NodesIsSmallAndIndependentOfRecords) {
  TestCluster cluster(32);
  for (int index = 0; index < 200; ++index) cluster.CreateClosedRecord(index % 32, 2);
  for (int index = 0; index < 32; ++index) cluster.Crash(index);
  for (int index = 0; index < 32; ++index) cluster.Start(index);
  cluster.RunFor(2s);
  cluster.sent_byte_count = 0;
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.sent_message_counts[wire::ReplicationMessage::kLookupRequest], 0);
  const int64_t bytes_per_node_and_second = cluster.sent_byte_count / 32 / 10;
  RecordProperty("bytes_per_node_and_second", std::to_string(bytes_per_node_and_second));
  EXPECT_LT(bytes_per_node_and_second, 3000);
}

TEST(RecordRepairTest, ReturningNodeAwaitsCopiesUntilItHasEveryRecord) {
  TestCluster cluster(3);
  cluster.Crash(0);
  const std::string id = cluster.CreateClosedRecord(1, 4);
  cluster.stalled_lanes = {Lane::kRepair};
  cluster.Start(0);
  cluster.RunFor(5s);
  EXPECT_TRUE(cluster.GetReplication(0).AwaitsCopies());
  cluster.stalled_lanes.clear();
  cluster.RunFor(40s);
  EXPECT_THAT(cluster.ListHolders(id, 4), SizeIs(3));
  // Nodes that stop in turn wait for nothing.
  for (int index = 0; index < 3; ++index) {
    EXPECT_FALSE(cluster.GetReplication(index).AwaitsCopies()) << index;
    cluster.Crash(index);
    cluster.RunFor(2s);
  }
}

}  // namespace
}  // namespace seqsplit
