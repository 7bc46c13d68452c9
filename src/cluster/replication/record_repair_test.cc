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

// Stops all nodes, and adds closed records to the stores of `holders`.
void FillStores(TestCluster& cluster, int record_count, const std::vector<int>& holders) {
  cluster.RestartOnly({});
  wire::LocationUpdate update;
  update.set_token_count(1);
  for (const int holder : holders) {
    wire::ReplicaLocation& location = *update.add_locations();
    location.set_node(TestCluster::GetName(holder));
    location.set_disk_id(cluster.GetNode(holder).store->LoadSnapshot().state.disk_id());
  }
  for (int index = 0; index < record_count; ++index) {
    wire::ResponseHeader header;
    header.set_created_unix_ms(cluster.unix_ms++);
    header.set_response_id(ComputeResponseId(header));
    wire::WriteRequest request;
    request.set_response_id(header.response_id());
    wire::RecordCopy& copy = *request.mutable_copy();
    copy.set_header(header.SerializeAsString());
    copy.mutable_metadata()->set_response_id(header.response_id());
    copy.mutable_metadata()->set_retention_ms(0);
    *copy.add_tokens() = MakeTestToken(0, /*is_last=*/true);
    update.set_response_id(header.response_id());
    for (const int holder : holders) {
      cluster.ExecuteOperation(holder, WriteStoredRecord{request});
      cluster.ExecuteOperation(holder, SaveLocations{update});
    }
  }
}

// Nodes 0 to 2 of five hold more records than a scan schedules.
class MassRepairTest : public testing::Test {
 protected:
  static constexpr int kRecordCount = 1500;

  MassRepairTest() {
    FillStores(cluster_, kRecordCount, {0, 1, 2});
    cluster_.RestartOnly({0, 1, 2, 3, 4});
    cluster_.RunFor(2s);
  }

  int SumStatusCounts(const std::vector<int>& indexes, const char* name = "record_count") {
    int sum = 0;
    for (const int index : indexes)
      sum += cluster_.GetReplication(index).DescribeStatus()[name].get<int>();
    return sum;
  }

  TestCluster cluster_{5};
};

TEST_F(MassRepairTest, WaitsFiveMinutesForAnAbsentHolder) {
  cluster_.Crash(2);
  cluster_.RunFor(290s);
  EXPECT_EQ(SumStatusCounts({3, 4}), 256);
  EXPECT_EQ(SumStatusCounts({0}, "under_replicated_record_count"), kRecordCount - 256);
  cluster_.RunFor(15s);
  EXPECT_EQ(SumStatusCounts({3, 4}), kRecordCount);
  EXPECT_EQ(SumStatusCounts({0, 1, 3, 4}, "under_replicated_record_count"), 0);
  cluster_.Start(2);
  cluster_.RunFor(20s);
  EXPECT_EQ(SumStatusCounts({0, 1, 2, 3, 4}), 3 * kRecordCount);
}

TEST_F(MassRepairTest, EmptiedStoreEndsTheWaitForAnAbsentHolder) {
  cluster_.Crash(2);
  cluster_.RunFor(10s);
  cluster_.RestartWithEmptyDisk(4);
  cluster_.RunFor(10s);
  EXPECT_EQ(SumStatusCounts({3, 4}), kRecordCount);
}

TEST_F(MassRepairTest, CopiesOfAnUnreadableStoreAreRepairedAtOnce) {
  cluster_.GetNode(2).is_store_unreadable = true;
  cluster_.RestartOnly({0, 1, 2, 3});
  cluster_.RunFor(10s);
  EXPECT_EQ(SumStatusCounts({3}), kRecordCount);
}

TEST_F(MassRepairTest, RemovalOfAnotherLostNodeEndsTheWait) {
  cluster_.RestartOnly({0, 1, 3});
  cluster_.RunFor(10s);
  ASSERT_FALSE(GetErrorCode(cluster_.Call(0, WriteRegistryCall{"removed/4", "1"})));
  cluster_.RunFor(10s);
  EXPECT_EQ(SumStatusCounts({3}), kRecordCount);
}

TEST_F(MassRepairTest, LastCopiesAreRepairedAtOnce) {
  cluster_.Crash(2);
  cluster_.RunFor(10s);
  cluster_.Crash(1);
  cluster_.RunFor(1s);
  // The first 256 have a second copy already.
  EXPECT_EQ(SumStatusCounts({3, 4}), 2 * kRecordCount - 256);
}

TEST_F(MassRepairTest, EmptiedDiskIsRefilledInBatchesWithoutLookups) {
  cluster_.sent_message_counts.clear();
  cluster_.RestartWithEmptyDisk(2);
  cluster_.RunFor(6s);
  EXPECT_EQ(SumStatusCounts({2}), kRecordCount);
  EXPECT_EQ(cluster_.sent_message_counts[wire::ReplicationMessage::kLookupRequest], 0);
  EXPECT_LT(cluster_.sent_message_counts[wire::ReplicationMessage::kWriteBatch], kRecordCount / 2);
}

TEST(RecordRepairTest, BatchCopiesEveryRowOfTokens) {
  TestCluster cluster(3);
  std::vector<std::string> ids;
  // The last exceeds the size of a batch.
  for (const int token_count : {0, 1, 32, 70, 3}) {
    if (token_count == 3) cluster.api_metadata = std::string(600'000, 'x');
    ids.push_back(cluster.CreateClosedRecord(0, token_count));
  }
  cluster.RestartWithEmptyDisk(2);
  cluster.RunFor(2s);
  for (const std::string& id : ids) {
    wire::RecordCopy copy = cluster.ReadCopy(2, id).value();
    copy.mutable_metadata()->clear_copy_delay_s();
    EXPECT_TRUE(copy.SerializeAsString() == cluster.ReadCopy(0, id).value().SerializeAsString());
  }
}

TEST(RecordRepairTest, BatchOfAHolderThatMissedTokensReleasesNoLongerCopy) {
  TestCluster cluster(5);
  const std::string id = cluster.CreateClosedRecord(0, 2);
  const std::vector<int> holders = cluster.ListHolders(id);
  cluster.Crash(holders[1]);
  cluster.GetReplication(0).OpenRecord(id);
  cluster.RunFor(200ms);
  cluster.AppendTokens(0, id, 2, 4);
  cluster.GetReplication(0).CloseRecord(id);
  cluster.RunFor(200ms);
  cluster.drops_message = [&](int sender, int, const wire::ReplicationMessage& message) {
    return sender != holders[1] && message.has_write_batch();
  };
  cluster.RestartWithEmptyDisk(holders[2]);
  cluster.Start(holders[1]);
  for (int tick = 0; tick < 15s / kTickInterval; ++tick) {
    cluster.RunFor(kTickInterval);
    ASSERT_GE(cluster.ListHolders(id, 4).size(), 2);
  }
  EXPECT_GT(cluster.sent_message_counts[wire::ReplicationMessage::kLocationBatch], 0);
  EXPECT_THAT(cluster.ListHolders(id, 4), SizeIs(3));
  EXPECT_THAT(cluster.ListHolders(id), SizeIs(3));
}

TEST_F(MassRepairTest, RemovalOfTheAbsentHolderEndsTheWait) {
  cluster_.Crash(2);
  cluster_.RunFor(10s);
  ASSERT_FALSE(GetErrorCode(cluster_.Call(0, WriteRegistryCall{"removed/2", "1"})));
  cluster_.RunFor(5s);
  EXPECT_EQ(SumStatusCounts({3, 4}), kRecordCount);
}

TEST_F(MassRepairTest, StoreIsRestoredOnlyAfterTheBacklogOfAHolderThatSendsNothing) {
  cluster_.drops_message = [](int sender, int, const wire::ReplicationMessage& message) {
    return sender == 1 && (message.has_lookup_request() || message.has_write_batch());
  };
  cluster_.RestartWithEmptyDisk(2);
  const auto is_restored = [&] {
    return cluster_.GetNode(2).store->LoadSnapshot().state.is_restored();
  };
  for (int step = 0; step < 100 && !is_restored(); ++step) cluster_.RunFor(100ms);
  EXPECT_TRUE(is_restored());
  EXPECT_EQ(SumStatusCounts({2, 3, 4}), kRecordCount);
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
