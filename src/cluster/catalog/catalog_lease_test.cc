#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

const WriteRegistryCall kCreation{"key/a", "1"};
const WriteRegistryCall kRevocation{"key/a", std::nullopt};

bool IsNodeVoting(TestCluster& cluster, int index) {
  return cluster.GetReplication(index).DescribeStatus()["is_voting"];
}

TEST(CatalogLeaseTest, ExactlyTheMajoritiesOfSixServeAndEachHasThePreviousChange) {
  TestCluster cluster(6);
  std::string expected_value = "0";
  cluster.Call(0, WriteRegistryCall{"key/a", expected_value});
  for (int mask = 1; mask < 64; ++mask) {
    std::vector<int> indexes;
    for (int index = 0; index < 6; ++index) {
      if ((mask >> index & 1) != 0) indexes.push_back(index);
    }
    cluster.RestartOnly(indexes);
    cluster.RunFor(2s);
    const bool is_majority = indexes.size() > 3 || (indexes.size() == 3 && indexes[0] == 0);
    for (const int index : indexes)
      ASSERT_EQ(cluster.GetReplication(index).CanCommit(), is_majority) << mask;
    if (!is_majority) continue;
    ASSERT_EQ(ReadRegistry(cluster, indexes.back(), "key/").at(0).second, expected_value);
    expected_value = std::to_string(mask);
    ASSERT_FALSE(
        GetErrorCode(cluster.Call(indexes[1], WriteRegistryCall{"key/a", expected_value})));
  }
}

TEST(CatalogLeaseTest, MajorityKeepsItsLeaseThroughCrashesAndMinorityNamesTheMissingNodes) {
  TestCluster cluster(6);
  for (const int crashed : {0, 1}) {
    cluster.Crash(crashed);
    for (int tick = 0; tick < 500; ++tick) {
      for (int index = 2; index < 6; ++index)
        ASSERT_TRUE(cluster.GetReplication(index).CanCommit());
      cluster.RunFor(kTickInterval);
    }
  }
  cluster.Crash(2);
  cluster.RunFor(4s);
  const Error error = std::get<CallFailed>(cluster.Call(5, ReadRegistryCall{""})).error;
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_THAT(error.message, HasSubstr("Switch on or reconnect: 0, 1, 2."));
}

TEST(CatalogLeaseTest, NodesOfOneMachineHaveOneVote) {
  TestCluster cluster(5);
  cluster.GetNode(3).machine_id = cluster.GetNode(4).machine_id = "2";
  cluster.UpdateViews();
  cluster.RunFor(1s);
  cluster.Partition({0, 0, 1, 1, 1});
  cluster.RunFor(5s);
  EXPECT_TRUE(cluster.GetReplication(1).HasLease());
  EXPECT_FALSE(cluster.GetReplication(2).HasLease());
}

TEST(CatalogLeaseTest, OpenRecordCommitsOnTwoMachinesWithoutALease) {
  TestCluster cluster(6);
  const std::string id = cluster.CreateRecord(5, 2);
  cluster.Partition({0, 0, 0, 0, 1, 1});
  cluster.RunFor(10s);
  cluster.AppendTokens(5, id, 2, 4);
  cluster.RunFor(kTickInterval);
  EXPECT_FALSE(cluster.GetReplication(5).HasLease());
  EXPECT_TRUE(cluster.GetReplication(5).ReachesTwoStores());
  EXPECT_EQ(cluster.GetCommittedCount(5), 4);
}

// Nodes 0 and 1 confirm a revocation that node 2 and the returned backup of node 0 lack.
std::unique_ptr<RecordStore> RevokeAfterBackup(TestCluster& cluster) {
  cluster.Call(0, kCreation);
  cluster.RunFor(2s);
  cluster.Crash(2);
  std::unique_ptr<RecordStore> backup = cluster.GetNode(0).store->CopyToMemory().value();
  EXPECT_FALSE(GetErrorCode(cluster.Call(0, kRevocation)));
  cluster.RestartOnly({});
  return backup;
}

void ExpectNodeZeroWaitsForNodeOne(TestCluster& cluster) {
  cluster.RestartOnly({0, 2});
  cluster.RunFor(30s);
  EXPECT_FALSE(cluster.GetReplication(0).HasLease());
  EXPECT_FALSE(cluster.GetReplication(2).HasLease());
  cluster.Start(1);
  cluster.RunFor(2s);
  cluster.RestartOnly({0, 2});
  EXPECT_THAT(ReadRegistry(cluster, 2, ""), IsEmpty());
}

TEST(CatalogLeaseTest, EmptiedStoreDoesNotVoteUntilItHasCaughtUp) {
  TestCluster cluster(3);
  RevokeAfterBackup(cluster);
  cluster.GetNode(0).store = RecordStore::OpenInMemory();
  ExpectNodeZeroWaitsForNodeOne(cluster);
}

TEST(CatalogLeaseTest, AnnouncedBackupDoesNotVoteUntilItHasCaughtUp) {
  TestCluster cluster(3);
  cluster.GetNode(0).store = RevokeAfterBackup(cluster);
  cluster.EditStoreState(0, AnnounceBackup);
  ExpectNodeZeroWaitsForNodeOne(cluster);
}

// Returns a backup of node 0, and then adds nodes until there are `node_count`.
std::unique_ptr<RecordStore> SaveBackupAndAddNodes(TestCluster& cluster, int first_index,
                                                   int node_count) {
  std::unique_ptr<RecordStore> backup = cluster.GetNode(0).store->CopyToMemory().value();
  for (int index = first_index; index < node_count; ++index) cluster.AddNode(0);
  cluster.RunFor(5s);
  return backup;
}

TEST(CatalogLeaseTest, BackupFromBeforeTheJoinsDoesNotVoteOnItsOldMembership) {
  TestCluster cluster(1);
  std::unique_ptr<RecordStore> backup = SaveBackupAndAddNodes(cluster, 1, 3);
  RevokeAfterBackup(cluster);
  cluster.GetNode(0).store = std::move(backup);
  cluster.EditStoreState(0, AnnounceBackup);
  cluster.Start(0);
  cluster.RunFor(3s);
  EXPECT_FALSE(cluster.GetReplication(0).HasLease()) << "later members get time to connect";
  cluster.RunFor(3s);
  EXPECT_TRUE(cluster.GetReplication(0).HasLease()) << "every other machine can be lost";
  ExpectNodeZeroWaitsForNodeOne(cluster);
}

TEST(CatalogLeaseTest, BackupsOfAWholeEarlierMembershipCatchUpAgainWithALaterOne) {
  TestCluster cluster(3);
  std::vector<std::unique_ptr<RecordStore>> backups(3);
  for (const int index : {1, 2}) backups[index] = *cluster.GetNode(index).store->CopyToMemory();
  backups[0] = SaveBackupAndAddNodes(cluster, 3, 5);
  cluster.RestartOnly({});
  for (const int index : {0, 1, 2}) {
    cluster.GetNode(index).store = std::move(backups[index]);
    cluster.EditStoreState(index, AnnounceBackup);
  }
  cluster.RestartOnly({0, 1, 2});
  cluster.RunFor(6s);
  ASSERT_TRUE(cluster.GetReplication(0).HasLease());
  cluster.Start(3);
  cluster.RunFor(10s);
  EXPECT_FALSE(cluster.GetReplication(3).HasLease()) << "only node 4 may have the latest change";
  cluster.Start(4);
  cluster.RunFor(3s);
  EXPECT_TRUE(cluster.GetReplication(3).HasLease());
}

// Node 3 only lends compute. It is paused while the others are restored, and `change_cluster` runs
// between the backups and that pause.
void ExpectServiceWhenALaptopReturnsAfterARestore(
    const std::function<void(TestCluster&)>& change_cluster, bool restarts_node = false) {
  TestCluster cluster(3);
  cluster.AddNode(0, /*stores_records=*/false);
  cluster.RunFor(3s);
  std::vector<std::unique_ptr<RecordStore>> backups(3);
  for (const int index : {0, 1, 2}) backups[index] = *cluster.GetNode(index).store->CopyToMemory();
  change_cluster(cluster);
  cluster.RunFor(8s);
  cluster.Partition({0, 0, 0, 1});
  for (const int index : {0, 1, 2}) cluster.Crash(index);
  for (const int index : {0, 1, 2}) {
    cluster.GetNode(index).store = std::move(backups[index]);
    cluster.EditStoreState(index, AnnounceBackup);
    cluster.Start(index);
  }
  cluster.RunFor(8s);
  if (restarts_node) {
    cluster.Crash(1);
    cluster.Start(1);
    cluster.RunFor(8s);
  }
  cluster.Crash(2);
  cluster.Partition({0, 0, 0, 0});
  cluster.RunFor(10s);
  for (const int index : {0, 1, 3})
    EXPECT_TRUE(cluster.GetReplication(index).CanCommit()) << "node " << index << " has stopped";
}

TEST(CatalogLeaseTest, RestoredMajorityServesWhenALaptopBringsALaterSlotOfTheSameMembers) {
  ExpectServiceWhenALaptopReturnsAfterARestore([](TestCluster& cluster) {
    cluster.Call(0, ChangeRegistryCall{.build_change = [](const RegistryReader&) {
                   return RegistryChange{.is_ordered = true};
                 }});
  });
}

TEST(CatalogLeaseTest, RestoredMajorityServesWhenALaptopKnowsADiskFromAfterTheBackup) {
  ExpectServiceWhenALaptopReturnsAfterARestore(
      [](TestCluster& cluster) { cluster.RestartWithEmptyDisk(1); });
}

// A known issue; see tests/known_bugs/test_known_operations.py.
TEST(CatalogLeaseTest, DISABLED_RestartedMajorityServesWhenALaptopKnowsADiskFromAfterTheBackup) {
  ExpectServiceWhenALaptopReturnsAfterARestore(
      [](TestCluster& cluster) { cluster.RestartWithEmptyDisk(1); }, /*restarts_node=*/true);
}

TEST(CatalogLeaseTest, ChangeOfAPausedVirtualMachineOutlastsAReplacedDisk) {
  TestCluster cluster(5);
  ASSERT_FALSE(GetErrorCode(cluster.Call(0, WriteRegistryCall{"key/a", "1"})));
  cluster.Partition({0, 0, 0, 1, 1});
  // Nodes 0 and 1 store the revocation, and node 0 is paused before its request to node 2 leaves.
  std::optional<wire::ReplicationMessage> delayed_request;
  cluster.drops_message = [&](int sender, int receiver, const wire::ReplicationMessage& message) {
    if (receiver == 2 && message.has_quorum_request() && !message.catalog_entries().empty())
      delayed_request = message;
    return delayed_request && receiver == 2 && sender < 2;
  };
  const CallId call_id = cluster.StartCall(0, WriteRegistryCall{"key/a", std::nullopt});
  cluster.DeliverAll();
  ASSERT_TRUE(delayed_request);
  TestNode& paused_node = cluster.GetNode(0);
  paused_node.is_paused = paused_node.is_monotonic_clock_stopped = true;
  cluster.drops_message = [](int, int, const auto&) { return false; };
  cluster.Partition({0, 1, 1, 1, 1});
  cluster.RestartWithEmptyDisk(1);
  cluster.RunFor(8s);

  paused_node.is_paused = paused_node.is_monotonic_clock_stopped = false;
  cluster.Partition({0, 1, 0, 1, 1});
  *cluster.GetNode(2).inbox.emplace_back("0", wire::Envelope()).second.mutable_replication() =
      *delayed_request;
  if (GetErrorCode(cluster.WaitForEvent(call_id))) return;
  EXPECT_THAT(ReadRegistry(cluster, 3, "key/"), IsEmpty()) << "the revocation is lost";
}

TEST(CatalogLeaseTest, ExcludedNodeGivesARestartedPeerNoLeaseUntilItIsAccepted) {
  TestCluster cluster(3);
  cluster.RestartOnly({1, 2});
  cluster.RunFor(3s);
  cluster.GetReplication(1).SetPeerIdentities({.excluding_nodes = {"0"}});
  cluster.Crash(2);
  cluster.Start(2);
  cluster.RunFor(5s);
  EXPECT_FALSE(cluster.GetReplication(2).HasLease());
  cluster.GetReplication(1).SetPeerIdentities({});
  cluster.RunFor(2s);
  for (const int index : {1, 2}) EXPECT_TRUE(cluster.GetReplication(index).CanCommit()) << index;
}

TEST(CatalogLeaseTest, ExcludedNodeVotesAgainInALaterConfiguration) {
  TestCluster cluster(3);
  cluster.GetReplication(1).SetPeerIdentities({.excluding_nodes = {"0"}});
  const ChangeRegistryCall change{
      .build_change = [](const RegistryReader&) { return RegistryChange{.is_ordered = true}; }};
  ASSERT_FALSE(GetErrorCode(cluster.Call(2, change)));
  cluster.Crash(0);
  cluster.RunFor(6s);
  EXPECT_TRUE(cluster.GetReplication(2).HasLease());
}

TEST(CatalogLeaseTest, WriteAfterARecoverySupersedesOneThatAnAbsentNodeBringsBack) {
  TestCluster cluster(2);
  std::unique_ptr<RecordStore> backup = SaveBackupAndAddNodes(cluster, 2, 3);
  cluster.RunFor(60s);
  cluster.Call(0, WriteRegistryCall{"setting/floor", "lost"});
  cluster.RestartOnly({});
  cluster.GetNode(0).store = std::move(backup);
  cluster.EditStoreState(0, [](wire::StoreState& state) {
    AnnounceBackup(state);
    EXPECT_TRUE(StartNextEpoch(state, "0", {"1"}, 9));
  });
  cluster.Start(0);
  cluster.RunFor(6s);
  EXPECT_FALSE(GetErrorCode(cluster.Call(0, WriteRegistryCall{"setting/floor", "confirmed"})));
  cluster.Start(2);
  cluster.RunFor(5s);
  EXPECT_EQ(ReadRegistry(cluster, 2, "setting/floor").at(0).second, "confirmed");
}

TEST(CatalogLeaseTest, RestartedPeerRecognisesABackupThatHasSincePassedTheLostVersion) {
  TestCluster cluster(3);
  std::unique_ptr<RecordStore> backup = cluster.GetNode(0).store->CopyToMemory().value();
  const std::string id = cluster.CreateClosedRecord(0, 2);
  RevokeAfterBackup(cluster);
  const uint64_t lost_version = cluster.GetNode(0).store->LoadSnapshot().state.version();
  cluster.GetNode(0).store = std::move(backup);
  while (cluster.GetNode(0).store->LoadSnapshot().state.version() <= lost_version) {
    cluster.RestartOnly({0});
    cluster.RunFor(kTickInterval);
  }
  ExpectNodeZeroWaitsForNodeOne(cluster);
  EXPECT_THAT(cluster.ListHolders(id, 2), Contains(0));
}

TEST(CatalogLeaseTest, EmptiedStoreCatchesUpWithAMajorityAndAStalePeerDoesNotUndoThat) {
  TestCluster cluster(6);
  cluster.Crash(5);
  cluster.RestartWithEmptyDisk(0);
  cluster.RunFor(3s);
  EXPECT_FALSE(IsNodeVoting(cluster, 0));
  cluster.RunFor(3s);
  EXPECT_TRUE(IsNodeVoting(cluster, 0));
  cluster.RestartOnly({0, 1, 5});
  cluster.RunFor(2s);
  EXPECT_TRUE(cluster.GetReplication(5).HasLease());
}

TEST(CatalogLeaseTest, EmptiedNodesFormNoCluster) {
  TestCluster cluster(3);
  for (int index = 0; index < 3; ++index) cluster.RestartWithEmptyDisk(index);
  cluster.RunFor(30s);
  EXPECT_THAT(std::get<CallFailed>(cluster.Call(0, kCreation)).error.message,
              HasSubstr("`seqsplit init`"));
}

}  // namespace
}  // namespace seqsplit
