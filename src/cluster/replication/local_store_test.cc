#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(LocalStoreTest, HungDiskCountsAsFailingUntilItRepliesAgain) {
  TestCluster cluster(4);
  cluster.Partition({0, 0, 0, 1});
  const std::string id = cluster.CreateClosedRecord(0, 3);
  cluster.Partition({0, 0, 0, 0});
  cluster.RunFor(5s);
  ASSERT_THAT(cluster.ListHolders(id), ElementsAre(0, 1, 2));

  cluster.GetNode(1).is_disk_stalled = true;
  cluster.CreateClosedRecord(1, 3);
  cluster.RunFor(12s);
  EXPECT_EQ(cluster.GetReplication(1).DescribeStatus()["storage_duty"], false);
  EXPECT_THAT(cluster.ListHolders(id), testing::IsSupersetOf({0, 2, 3}));
  EXPECT_EQ(GetErrorCode(cluster.Call(1, ReadRecordCall{id, "ann"})), std::nullopt);

  cluster.GetNode(1).is_disk_stalled = false;
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.GetReplication(1).DescribeStatus()["storage_duty"], true);
}

TEST(LocalStoreTest, PauseOfTheProcessIsNoDiskFailure) {
  TestCluster cluster(3);
  cluster.GetNode(1).is_disk_stalled = true;
  cluster.CreateClosedRecord(1, 3);
  cluster.GetNode(1).is_paused = true;
  cluster.RunFor(20s);
  cluster.GetNode(1).is_paused = false;
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetReplication(1).DescribeStatus()["storage_duty"], true);
}

TEST(LocalStoreTest, PurgeQueuesABoundedNumberOfErasures) {
  TestCluster cluster(3);
  for (int index = 0; index < 300; ++index) cluster.CreateClosedRecord(0, 1);
  cluster.GetNode(1).is_disk_stalled = true;
  cluster.StartCall(0, ChangeRegistryCall{.build_change = [](const auto&) {
                      return RegistryChange{.purged_principals = {"ann"}};
                    }});
  cluster.RunFor(1s);
  EXPECT_LT(cluster.GetNode(1).unsynced_commands.size(), 100);
  cluster.GetNode(1).is_disk_stalled = false;
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.CountSummaries(), 0);
}

}  // namespace
}  // namespace seqsplit
