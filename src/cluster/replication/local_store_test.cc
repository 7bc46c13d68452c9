#include <gmock/gmock.h>
#include <malloc.h>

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

TEST(LocalStoreTest, DeletionNamesTheAnsweringNodeIfItsStoreHasFailed) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateClosedRecord(0, 3);
  cluster.GetNode(1).is_disk_stalled = true;
  cluster.CreateClosedRecord(1, 3);
  cluster.RunFor(6s);
  EXPECT_THAT(std::get<ChangeApplied>(cluster.Call(1, DeleteCall{id, "ann"})).unreached_nodes,
              ElementsAre("1"));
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

size_t CountHeapBytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

// 200,000 records then take under half of the memory that a node may use beyond its budget.
TEST(LocalStoreTest, IndexTakesUnder200BytesForARecord) {
  constexpr int kRecordCount = 20'000;
  TestCluster cluster(3);
  cluster.api_metadata = R"({"prompt_time":{"prompt_key":"key"}})";
  const std::string id = cluster.CreateRecord(0, 1, std::string(36, 'k'));
  cluster.GetReplication(0).CloseRecord(id);
  cluster.RunFor(1s);
  StoreSnapshot stored = cluster.GetNode(0).store->LoadSnapshot();
  wire::RecordSummary summary = stored.records.Unpack(0);
  ASSERT_EQ(summary.locations_size(), 3);
  summary.mutable_metadata()->set_principal(std::string(20, 'p'));

  const size_t start_byte_count = CountHeapBytes();
  for (int index = 0; index < kRecordCount; ++index) {
    summary.mutable_metadata()->set_response_id(fmt::format("resp_{:032}", index));
    stored.records.Add(summary);
  }
  CoreContext context;
  const Replication replication(context, cluster.GetNode(0).view, {}, std::move(stored));
  EXPECT_LT(CountHeapBytes() - start_byte_count, kRecordCount * 200);
}

TEST(LocalStoreTest, RecordWhosePurgeFailedIsNotLostAfterARestart) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateClosedRecord(0, 4);
  cluster.RunFor(std::chrono::seconds(3));
  TestNode& node = cluster.GetNode(2);
  node.fails_erasures = true;
  cluster.Call(0, ChangeRegistryCall{.build_change = [](const RegistryReader&) {
                 return RegistryChange{.purged_principals = {"ann"}};
               }});
  cluster.RunFor(std::chrono::seconds(3));
  cluster.Crash(2);
  node.fails_erasures = false;
  // A row without its key is read as a released summary.
  ReleaseStoredRecord release;
  release.update.set_response_id(id);
  release.update.set_generation(1);
  release.update.set_token_count(4);
  ASSERT_TRUE(cluster.ExecuteOperation(2, release).has_released_copy);
  cluster.Start(2);
  cluster.RunFor(std::chrono::seconds(10));
  EXPECT_EQ(cluster.GetReplication(2).DescribeStatus()["lost_record_count"], 0);
  EXPECT_EQ(cluster.CountSummaries(), 0);
}

}  // namespace
}  // namespace seqsplit
