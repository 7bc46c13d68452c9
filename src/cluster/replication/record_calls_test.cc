#include <gmock/gmock.h>

#include "cluster/replication/replica.h"
#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

TEST(RecordCallsTest, OpenedRecordIsRestoredIfAnEarlierClusterCreatedIt) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateClosedRecord(0, 3);
  const auto is_restored = [&] {
    cluster.GetNode(1).events.clear();
    cluster.GetReplication(1).OpenRecord(id);
    cluster.RunFor(1s);
    return cluster.FindLastEvent<RecordOpened>(1).value().is_restored;
  };
  EXPECT_FALSE(is_restored());
  cluster.RestartOnly({});
  for (int index = 0; index < 3; ++index) {
    cluster.EditStoreState(index, [](wire::StoreState& state) {
      state.mutable_voter()->mutable_configuration()->mutable_identity()->set_cluster_id(3);
    });
  }
  cluster.RestartOnly({0, 1, 2});
  cluster.RunFor(5s);
  EXPECT_TRUE(is_restored());
}

TEST(RecordCallsTest, AnotherPrincipalsRecordIsNotFound) {
  TestCluster cluster(4);
  const std::string id = cluster.CreateRecord(0, 3);
  EXPECT_EQ(GetErrorCode(cluster.Call(1, ReadRecordCall{id, "bob"})), ErrorCode::kNotFound);
  EXPECT_EQ(GetErrorCode(cluster.Call(1, CancelCall{id, "bob"})), ErrorCode::kNotFound);
  EXPECT_EQ(GetErrorCode(cluster.Call(1, DeleteCall{id, "bob"})), ErrorCode::kNotFound);
  EXPECT_THAT(std::get<RecordsListed>(cluster.Call(1, ListRecordsCall{"bob"})).records, IsEmpty());
  const auto read = std::get<RecordRead>(cluster.Call(1, ReadRecordCall{id, "ann"}));
  EXPECT_THAT(read.tokens, SizeIs(3));
  EXPECT_EQ(read.state, RecordState::kInProgress);
}

TEST(RecordCallsTest, NotFoundNeedsAllButOneStorageNode) {
  TestCluster cluster(6);
  const ReadRecordCall call{"resp_unknown", "ann"};
  cluster.Crash(5);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, call)), ErrorCode::kNotFound);
  cluster.RestartWithEmptyDisk(4);
  cluster.RunFor(10s);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, call)), ErrorCode::kUnavailable);
  cluster.Start(5);
  cluster.RunFor(5s);
  cluster.Crash(5);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, call)), ErrorCode::kNotFound);
}

TEST(RecordCallsTest, ReadDoesNotAnswerFromALaggingCopy) {
  TestCluster cluster(4);
  const std::string id = cluster.CreateRecord(0, 2);
  std::vector<int> sides(4, 1);
  sides[0] = sides[cluster.ListHolders(id)[1]] = 0;
  const int lagging_holder = cluster.ListHolders(id)[2];
  cluster.Partition(sides);
  cluster.AppendTokens(0, id, 2, 6);
  ASSERT_EQ(cluster.GetCommittedCount(0), 6);
  const ReadRecordCall call{id, "ann"};
  EXPECT_EQ(GetErrorCode(cluster.Call(lagging_holder, call)), ErrorCode::kUnavailable);
  cluster.Partition({0, 0, 0, 0});
  cluster.RunFor(1s);
  EXPECT_THAT(std::get<RecordRead>(cluster.Call(lagging_holder, call)).tokens, SizeIs(6));
}

TEST(RecordCallsTest, CancelEndsTheWriterWithTheLongestStoredContent) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateRecord(0, 5);
  const auto cancelled = std::get<RecordRead>(cluster.Call(2, CancelCall{id, "ann"}));
  EXPECT_EQ(cancelled.state, RecordState::kCancelled);
  EXPECT_THAT(cancelled.tokens, SizeIs(5));
  cluster.AppendTokens(0, id, 5, 7);
  EXPECT_THAT(cluster.FindLastEvent<RecordCancelled>(0).value().tokens, SizeIs(5));
  EXPECT_THAT(cluster.ListHolders(id, 6), IsEmpty());
  cluster.GetReplication(1).OpenRecord(id);
  cluster.DeliverAll();
  EXPECT_TRUE(cluster.FindLastEvent<RecordOpened>(1).value().is_cancelled);
  EXPECT_EQ(cluster.GetCommittedCount(1), 5);
}

TEST(RecordCallsTest, CancelWithoutQuorumDoesNotTruncate) {
  TestCluster cluster(4);
  const std::string id = cluster.CreateRecord(0, 2);
  std::vector<int> sides(4, 1);
  sides[0] = sides[cluster.ListHolders(id)[1]] = 0;
  const int minority_holder = cluster.ListHolders(id)[2];
  cluster.Partition(sides);
  cluster.AppendTokens(0, id, 2, 6);
  ASSERT_EQ(cluster.GetCommittedCount(0), 6);
  EXPECT_EQ(GetErrorCode(cluster.Call(minority_holder, CancelCall{id, "ann"})),
            ErrorCode::kUnavailable);
  cluster.Partition({0, 0, 0, 0});
  cluster.RunFor(1s);
  const auto read = std::get<RecordRead>(cluster.Call(minority_holder, ReadRecordCall{id, "ann"}));
  EXPECT_EQ(read.state, RecordState::kCancelled);
  EXPECT_THAT(read.tokens, SizeIs(6));
}

TEST(RecordCallsTest, SurvivingPairReadsRecordThatWasCancelledOnAllNodes) {
  TestCluster cluster(6);
  const std::string id = cluster.CreateRecord(0, 5);
  cluster.Call(3, CancelCall{id, "ann"});
  cluster.RunFor(1s);
  for (int index = 2; index < 6; ++index) cluster.Crash(index);
  const auto read = std::get<RecordRead>(cluster.Call(1, ReadRecordCall{id, "ann"}));
  EXPECT_EQ(read.state, RecordState::kCancelled);
  EXPECT_THAT(read.tokens, SizeIs(5));
}

TEST(RecordCallsTest, CancelledRecordSurvivesTheLossOfItsUncommittedTokens) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateRecord(0, 2);
  cluster.GetNode(1).is_disk_stalled = cluster.GetNode(2).is_disk_stalled = true;
  cluster.AppendTokens(0, id, 2, 4);
  for (int index = 0; index < 3; ++index) cluster.Crash(index);
  wire::CatalogEntry marker;
  marker.set_kind(wire::CatalogEntry::CANCELLATION);
  marker.set_key(id);
  marker.set_value("4");
  cluster.GetNode(1).store->ExecuteBatch(
      std::vector<StoreCommand>{{1, SaveCatalogEntries{{marker}}}});
  cluster.GetNode(1).is_disk_stalled = cluster.GetNode(2).is_disk_stalled = false;
  cluster.RestartWithEmptyDisk(0);
  cluster.Start(1);
  cluster.Start(2);
  EXPECT_THAT(std::get<RecordRead>(cluster.Call(1, ReadRecordCall{id, "ann"})).tokens, SizeIs(2));
}

TEST(RecordCallsTest, RemovedNodeCountsAsMissingUntilItsCopiesAreRestored) {
  TestCluster cluster(4);
  cluster.Partition({0, 0, 1, 1});
  const std::string id = cluster.CreateClosedRecord(2, 3);
  cluster.Crash(2);
  cluster.RemoveLastNode(0);
  cluster.RunFor(5s);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, ReadRecordCall{id, "ann"})), ErrorCode::kUnavailable);
  cluster.Partition({0, 0, 0});
  cluster.Start(2);
  cluster.RunFor(5s);
  cluster.Crash(2);
  EXPECT_THAT(std::get<RecordRead>(cluster.Call(0, ReadRecordCall{id, "ann"})).tokens, SizeIs(3));
  EXPECT_EQ(GetErrorCode(cluster.Call(0, ReadRecordCall{"resp_x", "ann"})), ErrorCode::kNotFound);
}

TEST(RecordCallsTest, ReadInANewClusterWaitsUntilTheStoresAreRestored) {
  TestCluster cluster(3);
  for (int index = 0; index < 3; ++index) cluster.RestartWithEmptyDisk(index);
  cluster.ExecuteOperation(0, SaveStoreState{BuildFounderState("0", "0", /*random_id=*/2)});
  cluster.RestartOnly({0, 1, 2});
  EXPECT_EQ(GetErrorCode(cluster.Call(0, ReadRecordCall{"resp_x", "ann"})), ErrorCode::kNotFound);
}

TEST(RecordCallsTest, DeletionReachesNodeThatWasOff) {
  TestCluster cluster(4);
  const std::string id = cluster.CreateClosedRecord(0, 3);
  cluster.Crash(0);
  EXPECT_THAT(std::get<ChangeApplied>(cluster.Call(1, DeleteCall{id, "ann"})).unreached_nodes,
              ElementsAre("0"));
  EXPECT_THAT(cluster.ListHolders(id), ElementsAre(0));
  cluster.Start(0);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, ReadRecordCall{id, "ann"})), ErrorCode::kNotFound);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
  for (int index = 0; index < 4; ++index) EXPECT_TRUE(cluster.FindLastEvent<RecordDeleted>(index));
}

TEST(RecordCallsTest, ListsNewestFirstAndFindsIdempotencyKey) {
  TestCluster cluster(6);
  const std::string first = cluster.CreateRecord(0, 1, "key-1");
  const std::string second = cluster.CreateRecord(1, 1, "key-2");
  const auto listed = std::get<RecordsListed>(cluster.Call(5, ListRecordsCall{"ann"}));
  ASSERT_THAT(listed.records, SizeIs(2));
  EXPECT_EQ(listed.records[0].response_id, second);

  cluster.GetReplication(5).FindIdempotentResponse(1, "ann", "key-1");
  cluster.DeliverAll();
  EXPECT_EQ(cluster.FindLastEvent<IdempotentResponseFound>(5).value().response_id, first);
  cluster.GetReplication(5).FindIdempotentResponse(2, "bob", "key-1");
  cluster.DeliverAll();
  EXPECT_EQ(cluster.FindLastEvent<IdempotentResponseFound>(5).value().response_id, std::nullopt);
}

TEST(RecordCallsTest, CursorListsRecordsPastTheLimitOfOneList) {
  TestCluster cluster(3);
  const std::string oldest = cluster.CreateClosedRecord(0, 1);
  for (int index = 0; index < kMaxListedRecordCount; ++index) cluster.CreateClosedRecord(0, 1);
  const auto first = std::get<RecordsListed>(cluster.Call(1, ListRecordsCall{"ann"}));
  ASSERT_THAT(first.records, SizeIs(kMaxListedRecordCount));
  EXPECT_TRUE(first.is_truncated);
  const RecordListEntry& last = first.records.back();
  const auto second = std::get<RecordsListed>(
      cluster.Call(1, ListRecordsCall{"ann", last.response_id, last.created_unix_ms}));
  ASSERT_THAT(second.records, SizeIs(1));
  EXPECT_EQ(second.records[0].response_id, oldest);
  EXPECT_FALSE(second.is_truncated);
}

TEST(RecordCallsTest, RecordExpiresAfterRetentionPeriodButNotAfterClockJump) {
  TestCluster cluster(3, 60s);
  const std::string id = cluster.CreateClosedRecord(0, 3);
  constexpr int64_t kYearMs = 365LL * 24 * 3600 * 1000;
  cluster.unix_ms += kYearMs;
  cluster.RunFor(10s);
  cluster.unix_ms -= kYearMs;
  cluster.RunFor(45s);
  EXPECT_THAT(cluster.ListHolders(id), SizeIs(3));
  cluster.RunFor(6s);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

TEST(RecordCallsTest, DeletedRecordStaysDeletedAfterItsMarkerExpires) {
  TestCluster cluster(3, 20s);
  const std::string id = cluster.CreateClosedRecord(0, 3);
  cluster.Crash(0);
  cluster.Call(1, DeleteCall{id, "ann"});
  const auto count_markers = [&] {
    return std::ranges::count(cluster.GetNode(1).store->LoadSnapshot().catalog, id,
                              &wire::CatalogEntry::key);
  };
  cluster.RunFor(35s);
  EXPECT_EQ(count_markers(), 2);  // The deletion and its context erasure.
  cluster.RunFor(10s);
  EXPECT_EQ(count_markers(), 0);
  cluster.Start(0);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, ReadRecordCall{id, "ann"})), ErrorCode::kNotFound);
  cluster.RunFor(100ms);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

}  // namespace
}  // namespace seqsplit
