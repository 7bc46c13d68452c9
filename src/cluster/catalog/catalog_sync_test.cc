#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

TEST(CatalogSyncTest, LatestWriteWinsAndDeletionIsFinal) {
  TestCluster cluster(3);
  cluster.Call(0, WriteRegistryCall{"key/a", "9"});
  cluster.Call(1, WriteRegistryCall{"key/a", "2"});
  cluster.Call(1, WriteRegistryCall{"other", "3"});
  EXPECT_THAT(ReadRegistry(cluster, 2, "key/"), ElementsAre(Pair("key/a", "2")));
  cluster.Call(2, WriteRegistryCall{"key/a", std::nullopt});
  EXPECT_EQ(GetErrorCode(cluster.Call(0, WriteRegistryCall{"key/a", "4"})), ErrorCode::kConflict);
  EXPECT_THAT(ReadRegistry(cluster, 0, "key/"), IsEmpty());
}

TEST(CatalogSyncTest, RegistryReadIsAnsweredWithinTheCall) {
  TestCluster cluster(3);
  cluster.GetReplication(0).HandleCall(99, ReadRegistryCall{"key/"});
  EXPECT_EQ(cluster.GetNode(0).context.outbox.client_events.size(), 1);
  EXPECT_THAT(cluster.GetNode(0).context.outbox.messages, IsEmpty());
}

TEST(CatalogSyncTest, PeerWithAnUnreadableStoreDoesNotEndCatchUp) {
  TestCluster cluster(3);
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  cluster.Crash(2);
  cluster.Call(0, WriteRegistryCall{"key/a", std::nullopt});
  cluster.Crash(0);
  cluster.Crash(1);
  cluster.GetNode(0).is_store_unreadable = true;
  cluster.Start(0);
  cluster.Start(2);
  cluster.RunFor(5s);
  EXPECT_FALSE(cluster.GetReplication(2).HasLease());
  cluster.Start(1);
  EXPECT_THAT(ReadRegistry(cluster, 2, ""), IsEmpty());
}

TEST(CatalogSyncTest, PausedNodeCatchesUpBeforeItAnswers) {
  TestCluster cluster(3);
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  cluster.GetNode(2).is_paused = true;
  const auto applied = std::get<ChangeApplied>(cluster.Call(0, WriteRegistryCall{"key/a", {}}));
  EXPECT_THAT(applied.unreached_nodes, ElementsAre("2"));
  cluster.GetNode(2).is_paused = false;
  EXPECT_THAT(ReadRegistry(cluster, 2, ""), IsEmpty());
}

TEST(CatalogSyncTest, EmptyDiskReceivesLargeCatalogInPages) {
  TestCluster cluster(3);
  for (int index = 0; index < 3000; ++index) {
    cluster.Call(index % 2, WriteRegistryCall{fmt::format("key/{}", index), "1"});
  }
  cluster.RestartWithEmptyDisk(2);
  EXPECT_EQ(ReadRegistry(cluster, 2, "key/").size(), 3000);
}

TEST(CatalogSyncTest, IdleNodesStopSavingEachOthersPositions) {
  TestCluster cluster(3);
  const std::string state = cluster.GetNode(1).store->LoadSnapshot().state.DebugString();
  cluster.RunFor(30s);
  EXPECT_EQ(cluster.GetNode(1).store->LoadSnapshot().state.DebugString(), state);
}

// Gives node 0 deletion markers that no other node has.
void AddMarkers(TestCluster& cluster, const std::string& prefix, int marker_count) {
  wire::ReplicationMessage message;
  for (int index = 0; index < marker_count; ++index) {
    wire::CatalogEntry& marker = *message.add_catalog_entries();
    marker.set_kind(wire::CatalogEntry::DELETION);
    marker.set_key(fmt::format("{}{}", prefix, index));
    marker.set_is_tombstone(true);
  }
  cluster.GetReplication(0).HandleMessage(TestCluster::GetName(1), message);
}

size_t CountStoredEntries(TestCluster& cluster, int index) {
  return cluster.GetNode(index).store->LoadSnapshot().catalog.size();
}

// Two nodes can build a marker for one key in the same millisecond of cluster time.
TEST(CatalogSyncTest, MarkersWithEqualVersionsConvergeAndAnEmptiedStoreIsRestored) {
  wire::CatalogEntry marker;
  marker.set_kind(wire::CatalogEntry::KEY_DELETION);
  marker.set_key("key");
  marker.set_is_tombstone(true);
  marker.set_retention_ms(3'600'000);
  marker.set_record_created_unix_ms(TestCluster(1).unix_ms);
  std::vector<wire::CatalogEntry> expected_markers(4, marker);
  expected_markers[0].set_record_created_unix_ms(marker.record_created_unix_ms() + 1);
  expected_markers[1].set_retention_ms(marker.retention_ms() + 1);
  expected_markers[2].set_retention_ms(0);
  expected_markers[3].set_is_failure(true);
  for (const wire::CatalogEntry& expected_marker : expected_markers) {
    SCOPED_TRACE(expected_marker.ShortDebugString());
    TestCluster cluster(3);
    for (const int index : {0, 1}) {
      wire::ReplicationMessage message;
      *message.add_catalog_entries() = index == 0 ? marker : expected_marker;
      cluster.GetReplication(index).HandleMessage(TestCluster::GetName(2), message);
    }
    cluster.RestartWithEmptyDisk(2);
    cluster.RunFor(15s);
    for (const int index : {0, 1, 2}) {
      const StoreSnapshot snapshot = cluster.GetNode(index).store->LoadSnapshot();
      EXPECT_TRUE(snapshot.state.is_restored());
      const auto stored = std::ranges::find(snapshot.catalog, "key", &wire::CatalogEntry::key);
      ASSERT_NE(stored, snapshot.catalog.end());
      EXPECT_EQ(stored->ShortDebugString(), expected_marker.ShortDebugString());
    }
  }
}

TEST(CatalogSyncTest, NewMarkersDoNotSendTheEarlierOnesAgain) {
  TestCluster cluster(3);
  AddMarkers(cluster, "earlier", 5000);
  cluster.RunFor(30s);
  int earlier_marker_count = 0;
  cluster.drops_message = [&](int, int, const wire::ReplicationMessage& message) {
    for (const wire::CatalogEntry& entry : message.catalog_entries())
      earlier_marker_count += entry.key().starts_with("earlier") ? 1 : 0;
    return false;
  };
  for (int round = 0; round < 3; ++round) {
    AddMarkers(cluster, fmt::format("later{}_", round), 500);
    cluster.RunFor(1s);
  }
  cluster.RunFor(30s);
  EXPECT_EQ(earlier_marker_count, 0);
  EXPECT_GE(CountStoredEntries(cluster, 2), 6500);
}

TEST(CatalogSyncTest, NewMarkersDoNotSendTheRegistryAgain) {
  TestCluster cluster(3);
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  cluster.RunFor(3s);
  int registry_entry_count = 0;
  cluster.drops_message = [&](int, int, const wire::ReplicationMessage& message) {
    for (const wire::CatalogEntry& entry : message.catalog_entries())
      registry_entry_count += entry.kind() == wire::CatalogEntry::REGISTRY ? 1 : 0;
    return false;
  };
  AddMarkers(cluster, "marker", 5000);
  cluster.RunFor(3s);
  EXPECT_EQ(registry_entry_count, 0);
  EXPECT_GT(CountStoredEntries(cluster, 2), 5000);
}

TEST(CatalogSyncTest, MarkersOfARestartedPeerArriveAtOnce) {
  TestCluster cluster(3);
  AddMarkers(cluster, "earlier", 500);
  cluster.RunFor(3s);
  cluster.Crash(1);
  cluster.RestartWithEmptyDisk(0);
  AddMarkers(cluster, "later", 10);
  cluster.RunFor(3s);
  EXPECT_GE(CountStoredEntries(cluster, 2), 510);
}

}  // namespace
}  // namespace seqsplit
