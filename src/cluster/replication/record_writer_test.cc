#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::SizeIs;

TEST(RecordWriterTest, HeaderAndFirstTokenTakeOneWriteToEachOfThreeReplicas) {
  TestCluster cluster(6);
  const std::string id = cluster.CreateRecord(4, 1);
  EXPECT_EQ(cluster.GetCommittedCount(4), 1);
  EXPECT_THAT(cluster.ListHolders(id, 1), testing::AllOf(SizeIs(3), Contains(4)));
  EXPECT_EQ(cluster.sent_message_counts[wire::ReplicationMessage::kWriteRequest], 3);
}

TEST(RecordWriterTest, GroupsTokensWhileWritesArePending) {
  TestCluster cluster(3);
  cluster.CreateRecord(0, 500);
  EXPECT_EQ(cluster.GetCommittedCount(0), 500);
  EXPECT_EQ(cluster.sent_message_counts[wire::ReplicationMessage::kWriteRequest], 15);
}

TEST(RecordWriterTest, TwoProcessesOnOneMachineAreOneCopy) {
  TestCluster cluster(3);
  cluster.GetNode(1).machine_id = cluster.GetNode(0).machine_id;
  cluster.Crash(2);
  EXPECT_FALSE(cluster.GetReplication(0).CanCommit());
  cluster.CreateRecord(0, 3);
  cluster.RunFor(5s);
  EXPECT_EQ(cluster.GetCommittedCount(0), -1);
  cluster.Start(2);
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetCommittedCount(0), 3);
}

TEST(RecordWriterTest, AcknowledgementFromReplacedDiskIsVoid) {
  TestCluster cluster(2);
  cluster.GetNode(0).is_disk_stalled = true;
  const std::string id = cluster.CreateRecord(0, 3);
  ASSERT_THAT(cluster.ListHolders(id, 3), testing::ElementsAre(1));
  cluster.RestartWithEmptyDisk(1);
  cluster.GetNode(1).is_disk_stalled = true;
  cluster.GetNode(0).is_disk_stalled = false;
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.GetCommittedCount(0), -1);
  cluster.GetNode(1).is_disk_stalled = false;
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetCommittedCount(0), 3);
}

TEST(RecordWriterTest, OneSlowReplicaDelaysNothingAndTwoAreHedged) {
  TestCluster cluster(6);
  const std::string id = cluster.CreateRecord(0, 1);
  const std::vector<int> holders = cluster.ListHolders(id);
  cluster.GetNode(holders[1]).is_disk_stalled = true;
  cluster.AppendTokens(0, id, 1, 2);
  EXPECT_EQ(cluster.GetCommittedCount(0), 2);
  cluster.GetNode(holders[2]).is_disk_stalled = true;
  cluster.AppendTokens(0, id, 2, 3);
  EXPECT_EQ(cluster.GetCommittedCount(0), 2);
  cluster.RunFor(240ms);
  EXPECT_EQ(cluster.GetCommittedCount(0), 3);
}

TEST(RecordWriterTest, ReplacesCrashedReplica) {
  TestCluster cluster(6);
  const std::string id = cluster.CreateRecord(0, 5);
  cluster.Crash(cluster.ListHolders(id)[1]);
  cluster.AppendTokens(0, id, 5, 6);
  EXPECT_THAT(cluster.ListHolders(id, 6), SizeIs(3));
}

TEST(RecordWriterTest, DifferentTokenAtStoredIndexIsConflict) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateRecord(0, 2);
  cluster.GetReplication(1).OpenRecord(id);
  cluster.DeliverAll();
  cluster.AppendTokens(0, id, 2, 3);
  wire::Token different = MakeTestToken(2);
  different.set_token_id(7);
  cluster.GetReplication(1).AppendTokens(id, std::vector{different});
  cluster.DeliverAll();
  EXPECT_EQ(cluster.FindLastEvent<RecordFailed>(1).value().error.code, ErrorCode::kConflict);
  EXPECT_EQ(cluster.GetCommittedCount(1), 2);
}

TEST(RecordWriterTest, ResumeCommitsTokensThatOnlyOneReplicaHas) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateRecord(0, 2);
  cluster.GetNode(0).is_disk_stalled = cluster.GetNode(2).is_disk_stalled = true;
  cluster.AppendTokens(0, id, 2, 4);
  cluster.Crash(0);
  cluster.Crash(2);
  cluster.GetReplication(1).OpenRecord(id);
  cluster.RunFor(200ms);
  EXPECT_THAT(cluster.FindLastEvent<RecordOpened>(1).value().tokens, SizeIs(4));
  EXPECT_EQ(cluster.GetCommittedCount(1), -1);
  cluster.GetNode(2).is_disk_stalled = false;
  cluster.Start(2);
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetCommittedCount(1), 4);
  EXPECT_THAT(cluster.ListHolders(id, 4), SizeIs(2));
}

TEST(RecordWriterTest, CopiesSeenBeforeTheLeaseDoNotCommit) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateClosedRecord(0, 2);
  cluster.RestartOnly({1, 2});
  cluster.GetReplication(1).OpenRecord(id);
  cluster.RunFor(500ms);
  EXPECT_FALSE(cluster.GetReplication(1).HasLease());
  cluster.drops_message = [&](int sender, int, const auto&) {
    return sender == 2 && cluster.GetReplication(1).HasLease();
  };
  cluster.RunFor(1s);
  cluster.Crash(2);
  cluster.RunFor(1s);
  EXPECT_TRUE(cluster.FindLastEvent<RecordOpened>(1));
  EXPECT_EQ(cluster.GetCommittedCount(1), -1);
}

TEST(RecordWriterTest, ReplyOfAnotherReplicaVoidsTheAcknowledgementOfAReplacedDisk) {
  TestCluster cluster(3);
  cluster.GetNode(0).is_disk_stalled = cluster.GetNode(2).is_disk_stalled = true;
  cluster.CreateRecord(0, 1);
  const ClusterView stale_view = cluster.GetNode(0).view;
  cluster.GetNode(0).is_paused = true;
  cluster.Partition({0, 1, 0});
  cluster.RestartWithEmptyDisk(1);
  cluster.Partition({0, 1, 1});
  cluster.RunFor(100ms);
  cluster.Partition({0, 1, 0});
  cluster.GetNode(0).view = stale_view;
  cluster.GetNode(0).is_paused = cluster.GetNode(2).is_disk_stalled = false;
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetCommittedCount(0), -1);
  cluster.Partition({0, 0, 0});
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.GetCommittedCount(0), 1);
}

TEST(RecordWriterTest, FullDisksOfAMajorityDoNotDelayTheFirstTokenOfAGeneration) {
  TestCluster cluster(5);
  for (const int index : {2, 3, 4}) cluster.GetNode(index).is_disk_full = true;
  cluster.CreateRecord(0, 1);
  cluster.RunFor(500ms);
  EXPECT_EQ(cluster.GetCommittedCount(0), 1);
}

TEST(RecordWriterTest, HungDisksOfAMajorityDelayAGenerationOnlyUntilTheyCountAsFailed) {
  TestCluster cluster(5);
  for (const int index : {2, 3, 4}) cluster.GetNode(index).is_disk_stalled = true;
  cluster.CreateRecord(0, 1);
  cluster.RunFor(5500ms);
  EXPECT_EQ(cluster.GetCommittedCount(0), 1);
  cluster.CreateRecord(1, 1);
  cluster.RunFor(500ms);
  EXPECT_EQ(cluster.GetCommittedCount(1), 1);
}

TEST(RecordWriterTest, FullDiskLeavesStorageDutyAndResumesIt) {
  TestCluster cluster(4);
  const std::string earlier_id = cluster.CreateClosedRecord(0, 3);
  ASSERT_TRUE(cluster.GetNode(0).store->SetSizeLimit(1));
  const std::string id = cluster.CreateRecord(0, 2);
  EXPECT_EQ(cluster.GetCommittedCount(0), 2);
  EXPECT_THAT(cluster.ListHolders(id, 2), testing::ElementsAre(1, 2, 3));
  cluster.RunFor(12s);
  const nlohmann::json status = cluster.GetReplication(0).DescribeStatus();
  EXPECT_EQ(status["storage_duty"], false);
  EXPECT_THAT(status["storage_failure"].get<std::string>(), testing::HasSubstr("disk is full"));
  EXPECT_THAT(cluster.ListHolders(earlier_id, 3), SizeIs(4));

  ASSERT_TRUE(cluster.GetNode(0).store->SetSizeLimit(1 << 30));
  cluster.RunFor(6s);
  EXPECT_EQ(cluster.GetReplication(0).DescribeStatus()["storage_duty"], true);
}

}  // namespace
}  // namespace seqsplit
