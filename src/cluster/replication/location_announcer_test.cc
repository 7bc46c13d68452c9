#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::SizeIs;

WriteStoredRecord BuildFullWrite(TestCluster& cluster, const std::string& id) {
  WriteStoredRecord write;
  write.request.set_response_id(id);
  *write.request.mutable_copy() = cluster.ReadCopy(0, id).value();
  return write;
}

TEST(SurplusCopyTest, RecordsSettleAtThreeCopiesAfterEveryNodeWasAway) {
  TestCluster cluster(6);
  std::vector<std::string> ids(30);
  for (int index = 0; index < 30; ++index) ids[index] = cluster.CreateClosedRecord(index % 6, 4);
  for (int index = 0; index < 6; ++index) {
    cluster.Crash(index);
    cluster.RunFor(5s);
    cluster.Start(index);
    cluster.RunFor(4s);
    for (const std::string& id : ids) ASSERT_THAT(cluster.ListHolders(id), SizeIs(3));
  }
  for (int index = 0; index < 6; ++index) {
    cluster.RestartWithEmptyDisk(index);
    cluster.RunFor(4s);
    for (const std::string& id : ids) ASSERT_THAT(cluster.ListHolders(id, 4), SizeIs(3));
  }
  for (const std::string& id : ids) cluster.Call(0, DeleteCall{id, "ann"});
  EXPECT_EQ(cluster.CountSummaries(), 0);
}

TEST(SurplusCopyTest, DisjointReplicaSetsOfPartitionMergeAndKeepTheLongestCopy) {
  TestCluster cluster(6);
  const std::string id = cluster.CreateRecord(0, 4);
  std::vector<int> sides(6, 1);
  int side_size = 0;
  for (int index = 0; index < 6 && side_size < 3; ++index) {
    if (index != 0 && std::ranges::count(cluster.ListHolders(id), index) > 0) continue;
    sides[index] = 0;
    ++side_size;
  }
  cluster.Partition(sides);
  cluster.AppendTokens(0, id, 4, 6);
  cluster.GetReplication(0).CloseRecord(id);
  cluster.RunFor(6s);
  ASSERT_THAT(cluster.ListHolders(id, 4), SizeIs(6));
  cluster.Partition(std::vector(6, 0));
  cluster.RunFor(10s);
  EXPECT_THAT(cluster.ListHolders(id), SizeIs(3));
  EXPECT_THAT(cluster.ListHolders(id, 6), SizeIs(3));
}

TEST(SurplusCopyTest, CopiesThatAreAllListedAreReleased) {
  TestCluster cluster(5);
  const std::string id = cluster.CreateClosedRecord(0, 4);
  const WriteStoredRecord write = BuildFullWrite(cluster, id);
  SaveLocations save;
  save.update.set_response_id(id);
  save.update.set_token_count(4);
  for (int index = 0; index < 5; ++index) {
    wire::ReplicaLocation& location = *save.update.add_locations();
    location.set_node(TestCluster::GetName(index));
    location.set_disk_id(cluster.GetNode(index).store->LoadSnapshot().state.disk_id());
  }
  for (int index = 0; index < 5; ++index) {
    cluster.Crash(index);
    cluster.GetNode(index).store->ExecuteBatch(std::vector<StoreCommand>{{1, write}, {2, save}});
    cluster.Start(index);
  }
  ASSERT_THAT(cluster.ListHolders(id), SizeIs(5));
  cluster.RunFor(4s);
  EXPECT_THAT(cluster.ListHolders(id), SizeIs(3));
}

// The stores without a copy reply first. The record then moves to them, and the others reply.
TEST(SurplusCopyTest, LookupFindsRecordThatMovesBetweenItsReplies) {
  TestCluster cluster(6);
  const std::string id = cluster.CreateClosedRecord(0, 4);
  const std::vector<int> old_holders = cluster.ListHolders(id);
  const WriteStoredRecord write = BuildFullWrite(cluster, id);
  ReleaseStoredRecord release;
  release.update.set_response_id(id);
  release.update.set_token_count(4);
  release.update.set_generation(1);

  for (const int index : old_holders) cluster.GetNode(index).is_disk_stalled = true;
  cluster.GetReplication(0).OpenRecord(id);
  cluster.DeliverAll();
  for (int index = 0; index < 6; ++index) {
    TestNode& node = cluster.GetNode(index);
    node.store->ExecuteBatch(std::vector<StoreCommand>{
        {1, std::exchange(node.is_disk_stalled, false) ? StoreOperation(release) : write}});
  }
  cluster.RunFor(1s);
  EXPECT_FALSE(cluster.FindLastEvent<RecordFailed>(0));
  EXPECT_THAT(cluster.FindLastEvent<RecordOpened>(0).value().tokens, SizeIs(4));
}

}  // namespace
}  // namespace seqsplit
