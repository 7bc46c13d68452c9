#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"
#include "cluster/timing.h"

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

void ExpectNodeZeroWaitsForNodeOne(TestCluster& cluster, Duration catch_up_time = 2s) {
  cluster.RestartOnly({0, 2});
  cluster.RunFor(30s);
  EXPECT_FALSE(cluster.GetReplication(0).HasLease());
  EXPECT_FALSE(cluster.GetReplication(2).HasLease());
  cluster.Start(1);
  cluster.RunFor(catch_up_time);
  cluster.RestartOnly({0, 2});
  EXPECT_THAT(ReadRegistry(cluster, 2, ""), IsEmpty());
}

TEST(CatalogLeaseTest, EmptiedStoreDoesNotVoteUntilItHasCaughtUp) {
  TestCluster cluster(3);
  RevokeAfterBackup(cluster);
  cluster.GetNode(0).store = RecordStore::OpenInMemory();
  ExpectNodeZeroWaitsForNodeOne(cluster);
}

TEST(CatalogLeaseTest, CopiedStoreDoesNotVoteUntilItHasCaughtUp) {
  TestCluster cluster(3);
  cluster.GetNode(0).store = RevokeAfterBackup(cluster);
  cluster.EditStoreState(0, MarkStoreAsCopy);
  // The node restarts with an empty store, whose catch-up waits for one lease.
  ExpectNodeZeroWaitsForNodeOne(cluster, 2s + kCatalogLeaseDuration);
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
