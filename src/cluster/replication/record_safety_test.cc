// Drains, backups and removals lose no record.

#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::SizeIs;

std::vector<std::string> CreateRecords(TestCluster& cluster, int node_count, int record_count) {
  std::vector<std::string> ids(record_count);
  for (int index = 0; index < record_count; ++index)
    ids[index] = cluster.CreateClosedRecord(index % node_count, 4);
  return ids;
}

void SetDraining(TestCluster& cluster, int index, bool is_draining) {
  cluster.GetNode(index).is_draining = is_draining;
  cluster.UpdateViews();
}

int GetStatusCount(TestCluster& cluster, int index, const std::string& name) {
  return cluster.GetReplication(index).DescribeStatus().value(name, 0);
}

ClientCall BuildRemoval(int index, bool accepts_record_loss = false) {
  return ChangeRegistryCall{.build_change = [=](const RegistryReader&) {
    return RegistryChange{
        .writes = {{std::string(kRemovalKeyPrefix) + TestCluster::GetName(index), "1"}},
        .accepts_record_loss = accepts_record_loss};
  }};
}

// Removes the node through `handler` and erases its disk.
void RemoveAndErase(TestCluster& cluster, int handler, int index) {
  ASSERT_EQ(GetErrorCode(cluster.Call(handler, BuildRemoval(index))), std::nullopt);
  cluster.Crash(index);
  cluster.GetNode(index).store = RecordStore::OpenInMemory();
}

TEST(DrainTest, DrainedNodeKeepsItsCopiesAndCausesNoRepair) {
  TestCluster cluster(5);
  CreateRecords(cluster, 5, 20);
  const int record_count = GetStatusCount(cluster, 0, "record_count");
  SetDraining(cluster, 0, true);
  cluster.RunFor(10s);
  EXPECT_EQ(GetStatusCount(cluster, 0, "record_count"), record_count);
  EXPECT_EQ(cluster.sent_message_counts[wire::ReplicationMessage::kLookupRequest], 0);
}

TEST(DrainTest, DrainedNodeReleasesSurplusCopiesOnlyAfterTheDrain) {
  TestCluster cluster(4);
  const std::string id = cluster.CreateClosedRecord(0, 4);
  cluster.Crash(0);
  cluster.RunFor(5s);
  SetDraining(cluster, 0, true);
  cluster.Start(0);
  cluster.RunFor(10s);
  EXPECT_THAT(cluster.ListHolders(id, 4), SizeIs(4));
  SetDraining(cluster, 0, false);
  cluster.RunFor(5s);
  EXPECT_THAT(cluster.ListHolders(id, 4), SizeIs(3));
}

TEST(DrainTest, DrainedNodesStoreNewRecordsAndRepair) {
  TestCluster cluster(3);
  SetDraining(cluster, 0, true);
  SetDraining(cluster, 1, true);
  const std::string id = cluster.CreateClosedRecord(2, 4);
  EXPECT_THAT(cluster.ListHolders(id, 4), SizeIs(3));
  cluster.RestartWithEmptyDisk(2);
  cluster.RunFor(6s);
  EXPECT_THAT(cluster.ListHolders(id, 4), SizeIs(3));
}

TEST(BackupTest, RollingBackupHasEveryRecord) {
  constexpr int kNodeCount = 6;
  TestCluster cluster(kNodeCount);
  const std::vector<std::string> ids = CreateRecords(cluster, kNodeCount, 60);
  std::vector<std::unique_ptr<RecordStore>> backups;
  for (int index = 0; index < kNodeCount; ++index) {
    SetDraining(cluster, index, true);
    cluster.RunFor(3s);
    cluster.Crash(index);
    backups.push_back(cluster.GetNode(index).store->CopyToMemory().value());
    cluster.RunFor(5s);
    SetDraining(cluster, index, false);
    cluster.Start(index);
    cluster.RunFor(5s);
  }
  for (int index = 0; index < kNodeCount; ++index) {
    cluster.Crash(index);
    cluster.GetNode(index).store = std::move(backups[index]);
  }
  for (const std::string& id : ids) ASSERT_FALSE(cluster.ListHolders(id, 4).empty());
}

TEST(BackupTest, OneOriginalHolderKeepsItsCopyThroughOutagesOfAll) {
  TestCluster cluster(6);
  const std::vector<std::string> ids = CreateRecords(cluster, 6, 60);
  std::map<std::string, std::vector<int>> constant_holders;
  for (const std::string& id : ids) constant_holders[id] = cluster.ListHolders(id);
  for (int index = 0; index < 12; ++index) {
    cluster.Crash(index % 6);
    cluster.RunFor(5s);
    cluster.Start(index % 6);
    cluster.RunFor(10s);
    for (auto& [id, holders] : constant_holders) {
      std::erase_if(holders, [&, &id = id](int holder) { return !cluster.ReadCopy(holder, id); });
      ASSERT_FALSE(holders.empty());
      ASSERT_THAT(cluster.ListHolders(id), SizeIs(3));
    }
  }
}

TEST(RecordAuditTest, ReportsReleasedRecordThatNoStoreHolds) {
  TestCluster cluster(4);
  const std::string id = cluster.CreateClosedRecord(0, 4);
  cluster.Crash(0);
  cluster.RunFor(5s);
  cluster.Start(0);
  cluster.RunFor(5s);
  ASSERT_THAT(cluster.ListHolders(id), ElementsAre(1, 2, 3));
  EXPECT_EQ(GetStatusCount(cluster, 0, "lost_record_count"), 0);
  for (int index = 1; index < 4; ++index) cluster.RestartWithEmptyDisk(index);
  cluster.RunFor(10s);
  EXPECT_EQ(GetStatusCount(cluster, 0, "lost_record_count"), 1);
  EXPECT_FALSE(GetErrorCode(cluster.Call(0, AcceptRecordLossCall{})));
  cluster.RestartOnly({0, 1, 2, 3});
  cluster.RunFor(10s);
  EXPECT_EQ(GetStatusCount(cluster, 0, "lost_record_count"), 0);
}

bool MayHaveLostRecords(TestCluster& cluster, int index) {
  return cluster.GetReplication(index).DescribeStatus().at("may_have_lost_records");
}

TEST(RecordAuditTest, ReportsThreeStoresEmptiedAtOnceUntilTheLossIsAccepted) {
  TestCluster cluster(6);
  for (int index = 1; index < 4; ++index) cluster.RestartWithEmptyDisk(index);
  cluster.RunFor(10s);
  cluster.RestartOnly({0, 1, 2, 3, 4, 5});
  cluster.RunFor(5s);
  EXPECT_TRUE(MayHaveLostRecords(cluster, 0));
  EXPECT_FALSE(GetErrorCode(cluster.Call(0, AcceptRecordLossCall{})));
  cluster.RestartOnly({0, 1, 2, 3, 4, 5});
  cluster.RunFor(5s);
  EXPECT_FALSE(MayHaveLostRecords(cluster, 0));
}

TEST(RecordAuditTest, ReportsNothingForJoinsOrForStoresEmptiedTwoAtATime) {
  TestCluster cluster(6);
  for (int index = 0; index < 6; index += 2) {
    cluster.RestartWithEmptyDisk(index);
    cluster.RestartWithEmptyDisk(index + 1);
    cluster.RunFor(8s);
  }
  for (int count = 0; count < 3; ++count) cluster.AddNode(0);
  cluster.RunFor(10s);
  for (int index = 0; index < 9; ++index) EXPECT_FALSE(MayHaveLostRecords(cluster, index));
}

TEST(RemovalTest, WaitsForTheHandoverOfAReachableNode) {
  TestCluster cluster(6);
  const std::vector<std::string> ids = CreateRecords(cluster, 6, 60);
  cluster.stalled_lanes = {Lane::kRepair};
  const ClientEvent event = cluster.Call(0, BuildRemoval(5));
  ASSERT_EQ(GetErrorCode(event), ErrorCode::kUnavailable);
  EXPECT_TRUE(std::get<CallFailed>(event).error.message.starts_with(kRemovalPendingMessage));
  EXPECT_THAT(cluster.GetReplication(0).DescribeStatus()["voters"], SizeIs(6));
  cluster.stalled_lanes.clear();
  cluster.RunFor(6s);
  for (int index = 5; index >= 3; --index) {
    RemoveAndErase(cluster, 0, index);
    for (const std::string& id : ids) ASSERT_GE(cluster.ListHolders(id, 4).size(), 3);
  }
}

TEST(RemovalTest, NodeReportsItsInterruptedRemoval) {
  TestCluster cluster(4);
  // The second slot of the removal is never proposed to a peer.
  cluster.drops_message = [&](int, int, const auto&) {
    return cluster.GetReplication(0).DescribeStatus()["voters"].size() == 3;
  };
  cluster.StartCall(0, BuildRemoval(3));
  const auto is_excluded = [&](int index) {
    return cluster.GetReplication(index).DescribeStatus().value("is_excluded", false);
  };
  cluster.RunFor(3s);
  cluster.drops_message = [](int, int, const auto&) { return false; };
  cluster.RestartOnly({0, 1, 2, 3});
  cluster.RunFor(10s);
  for (int index = 0; index < 4; ++index) EXPECT_EQ(is_excluded(index), index == 3);
  EXPECT_TRUE(cluster.GetReplication(3).HasLease());
}

TEST(RemovalTest, ConcurrentRemovalsLoseNoRecord) {
  TestCluster cluster(6);
  const std::vector<std::string> ids = CreateRecords(cluster, 6, 60);
  std::vector<CallId> calls(3);
  for (int index = 0; index < 3; ++index)
    calls[index] = cluster.StartCall(index, BuildRemoval(index + 3));
  for (int index = 0; index < 3; ++index) {
    if (GetErrorCode(cluster.WaitForEvent(calls[index]))) RemoveAndErase(cluster, 0, index + 3);
  }
  for (const std::string& id : ids)
    ASSERT_THAT(cluster.ListHolders(id, 4), Contains(testing::Lt(3)));
}

TEST(RemovalTest, AbandonedHandoverLeavesTheNodeAReplica) {
  TestCluster cluster(4);
  CreateRecords(cluster, 4, 8);
  cluster.stalled_lanes = {Lane::kRepair};
  ASSERT_EQ(GetErrorCode(cluster.Call(0, BuildRemoval(3))), ErrorCode::kUnavailable);
  cluster.RunFor(11s);
  EXPECT_THAT(cluster.ListHolders(cluster.CreateClosedRecord(3, 4)), Contains(3));
}

TEST(RemovalTest, SecondAbsentNodeNeedsTheLossToBeAccepted) {
  TestCluster cluster(5);
  CreateRecords(cluster, 5, 10);
  cluster.Crash(3);
  cluster.Crash(4);
  ASSERT_EQ(GetErrorCode(cluster.Call(0, BuildRemoval(4))), std::nullopt);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, BuildRemoval(3))), ErrorCode::kConflict);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, BuildRemoval(3, /*accepts_record_loss=*/true))),
            std::nullopt);
}

TEST(RemovalTest, AbsentNodeStaysWhileAnotherDiskIsNotRestored) {
  TestCluster cluster(5);
  cluster.Crash(4);
  cluster.RestartWithEmptyDisk(3);
  cluster.RunFor(6s);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, BuildRemoval(4))), ErrorCode::kConflict);
}

TEST(RemovalTest, AbsentNodeCanBeRemovedAfterItsReplacementHasJoined) {
  TestCluster cluster(3);
  cluster.Crash(2);
  cluster.AddNode(0);
  cluster.RunFor(10s);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, BuildRemoval(2))), std::nullopt);
}

TEST(RemovalTest, AbsentNodeStaysWhileTwoOthersAreAbsent) {
  TestCluster cluster(7);
  for (int index = 4; index < 7; ++index) cluster.Crash(index);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, BuildRemoval(6))), ErrorCode::kConflict);
  cluster.Start(4);
  cluster.RunFor(6s);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, BuildRemoval(6))), std::nullopt);
}

TEST(RemovalTest, StoreThatIsEmptiedBeforeARemovalIsRepairedIsReported) {
  TestCluster cluster(5);
  cluster.Crash(3);
  cluster.Crash(4);
  RemoveAndErase(cluster, 0, 4);
  cluster.RunFor(6s);
  cluster.RestartOnly({0, 1, 2});
  cluster.RunFor(6s);
  EXPECT_EQ(GetStatusCount(cluster, 0, "unavailable_machine_count"), 2);
  cluster.RestartWithEmptyDisk(3);
  cluster.RunFor(10s);
  EXPECT_TRUE(MayHaveLostRecords(cluster, 0));
  EXPECT_EQ(GetStatusCount(cluster, 0, "unavailable_machine_count"), 0);
}

TEST(RemovalTest, StoreThatIsEmptiedAfterAHandoverOrARepairIsNotReported) {
  TestCluster cluster(6);
  cluster.Crash(3);
  RemoveAndErase(cluster, 0, 5);
  cluster.RestartWithEmptyDisk(3);
  cluster.RunFor(10s);
  cluster.Crash(4);
  RemoveAndErase(cluster, 0, 4);
  cluster.RunFor(10s);
  cluster.RestartWithEmptyDisk(3);
  cluster.RunFor(10s);
  for (int index = 0; index < 4; ++index) EXPECT_FALSE(MayHaveLostRecords(cluster, index));
}

bool IsRestored(TestCluster& cluster, int index) {
  return cluster.GetReplication(index).DescribeStatus().at("is_restored");
}

TEST(RemovalTest, StoresAreRestoredWithoutAMemberThatWasOffDuringTheHandover) {
  TestCluster cluster(7);
  const std::vector<std::string> ids = CreateRecords(cluster, 7, 21);
  cluster.Crash(4);
  for (const int removed_index : {6, 5}) {
    RemoveAndErase(cluster, 0, removed_index);
    cluster.RunFor(6s);
    for (int index = 0; index < 4; ++index) EXPECT_TRUE(IsRestored(cluster, index));
  }
  cluster.Start(4);
  cluster.RunFor(10s);
  EXPECT_TRUE(IsRestored(cluster, 4));
  for (const std::string& id : ids) ASSERT_GE(cluster.ListHolders(id, 4).size(), 3);
}

TEST(RemovalTest, RestorationAwaitsAnAbsentMemberWithoutAHandover) {
  TestCluster cluster(5);
  cluster.Crash(3);
  ASSERT_EQ(GetErrorCode(cluster.Call(0, BuildRemoval(4, /*accepts_record_loss=*/true))),
            std::nullopt);
  cluster.RunFor(10s);
  EXPECT_FALSE(IsRestored(cluster, 0));
}

TEST(RemovalTest, AbsentNodeStaysAfterTheRemovalOfEmptiedNodes) {
  TestCluster cluster(7);
  cluster.Crash(4);
  for (const int index : {5, 6}) cluster.RestartWithEmptyDisk(index);
  cluster.RunFor(10s);
  for (const int index : {5, 6}) {
    RemoveAndErase(cluster, 0, index);
    cluster.RunFor(6s);
    EXPECT_FALSE(IsRestored(cluster, 0));
    EXPECT_EQ(GetStatusCount(cluster, 0, "unavailable_machine_count"), 3);
  }
  EXPECT_EQ(GetErrorCode(cluster.Call(0, BuildRemoval(4))), ErrorCode::kConflict);
  cluster.Start(4);
  cluster.RunFor(10s);
  EXPECT_TRUE(IsRestored(cluster, 0));
}

TEST(RemovalTest, StoresThatAreEmptiedAfterTheRemovalOfAnEmptiedNodeAreReported) {
  TestCluster cluster(7);
  for (const int index : {4, 5}) cluster.Crash(index);
  cluster.RestartWithEmptyDisk(6);
  cluster.RunFor(10s);
  RemoveAndErase(cluster, 0, 6);
  cluster.RunFor(6s);
  EXPECT_EQ(GetStatusCount(cluster, 0, "unavailable_machine_count"), 3);
  for (const int index : {4, 5}) cluster.RestartWithEmptyDisk(index);
  cluster.RunFor(10s);
  EXPECT_TRUE(MayHaveLostRecords(cluster, 0));
}

TEST(RemovalTest, RemovalOfTheOnlyEmptiedNodeReportsNoLoss) {
  TestCluster cluster(5);
  cluster.Crash(3);
  cluster.RestartWithEmptyDisk(4);
  cluster.RunFor(10s);
  RemoveAndErase(cluster, 0, 4);
  cluster.Start(3);
  cluster.RunFor(10s);
  for (int index = 0; index < 4; ++index) {
    EXPECT_TRUE(IsRestored(cluster, index));
    EXPECT_FALSE(MayHaveLostRecords(cluster, index));
  }
}

TEST(RecordAuditTest, EmptiedAndAbsentMachinesAreCountedTogether) {
  TestCluster cluster(7);
  cluster.Crash(4);
  cluster.RestartWithEmptyDisk(5);
  cluster.RestartWithEmptyDisk(6);
  cluster.RunFor(10s);
  EXPECT_EQ(GetStatusCount(cluster, 0, "unavailable_machine_count"), 3);
  cluster.Start(4);
  cluster.RunFor(10s);
  EXPECT_EQ(GetStatusCount(cluster, 0, "unavailable_machine_count"), 0);
}

}  // namespace
}  // namespace seqsplit
