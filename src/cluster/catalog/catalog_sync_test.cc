#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;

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
