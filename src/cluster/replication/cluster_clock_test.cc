#include <gmock/gmock.h>

#include "cluster/catalog/catalog_sync.h"
#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::SizeIs;

std::optional<ErrorCode> ReadErrorCode(TestCluster& cluster, int index, const std::string& id) {
  return GetErrorCode(cluster.Call(index, ReadRecordCall{id, "ann"}));
}

TEST(RetentionTest, OpenRecordExpiresOneRetentionPeriodAfterItsLastToken) {
  TestCluster cluster(4, 10s, 1h);
  const std::string id = cluster.CreateRecord(0, 3);
  for (int second = 0; second < 35; ++second) {
    cluster.RunFor(1s);
    ASSERT_THAT(cluster.ListHolders(id, 3), SizeIs(3));
  }
  cluster.GetReplication(0).AppendTokens(id, std::vector{MakeTestToken(3, /*is_last=*/true)});
  cluster.RunFor(kTickInterval);
  EXPECT_EQ(cluster.GetCommittedCount(0), 4);
  EXPECT_FALSE(cluster.FindLastEvent<RecordFailed>(0));
  cluster.GetReplication(0).CloseRecord(id);

  // Neither a repair, a read nor a replay extends the period.
  cluster.RestartWithEmptyDisk(1);
  cluster.RunFor(9s);
  EXPECT_EQ(ReadErrorCode(cluster, 2, id), std::nullopt);
  cluster.GetReplication(3).OpenRecord(id);
  cluster.RunFor(1200ms);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
  EXPECT_EQ(ReadErrorCode(cluster, 2, id), ErrorCode::kNotFound);
}

TEST(RetentionTest, RefusedRequestsAndCancellationDoNotRenewAnAbandonedRecord) {
  TestCluster cluster(4, 10s, 1h);
  const std::string id = cluster.CreateRecord(0, 3);
  cluster.GetReplication(0).CloseRecord(id);
  cluster.RunFor(5s);
  cluster.GetReplication(1).OpenRecord(id);
  cluster.RunFor(300ms);
  ASSERT_TRUE(cluster.FindLastEvent<RecordOpened>(1));
  cluster.GetReplication(1).CloseRecord(id);
  EXPECT_EQ(GetErrorCode(cluster.Call(2, CancelCall{id, "bob"})), ErrorCode::kNotFound);
  EXPECT_EQ(GetErrorCode(cluster.Call(2, CancelCall{id, "ann"})), std::nullopt);
  cluster.RunFor(6s);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

TEST(RetentionTest, ReopenedRecordIsRenewedWithoutATokenUntilItIsClosed) {
  for (const Duration idle_time : {3000ms, 9400ms}) {
    TestCluster cluster(4, 10s, 1h);
    const std::string id = cluster.CreateRecord(0, 3);
    cluster.GetReplication(0).CloseRecord(id);
    cluster.RunFor(idle_time);
    cluster.GetReplication(1).OpenRecord(id);
    for (int step = 0; step < 150; ++step) {
      cluster.RunFor(100ms);
      ASSERT_THAT(cluster.ListHolders(id, 3), SizeIs(3));
    }
    cluster.GetReplication(1).CloseRecord(id);
    cluster.RunFor(12s);
    EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
  }
}

TEST(RetentionTest, ExpiredCopyOfOpenRecordGivesNoNotFound) {
  TestCluster cluster(7, 10s, 1h);
  const std::string id = cluster.CreateRecord(0, 3);
  const int absent = cluster.ListHolders(id).back();
  cluster.Crash(absent);
  cluster.RunFor(15s);
  std::vector<int> sides(7, 1);
  for (const int holder : cluster.ListHolders(id)) sides[holder] = holder == absent ? 1 : 0;
  cluster.Partition(sides);
  cluster.Start(absent);
  cluster.RunFor(2s);
  ASSERT_TRUE(cluster.GetReplication(absent).HasLease());
  EXPECT_EQ(ReadErrorCode(cluster, absent, id), ErrorCode::kUnavailable);
}

TEST(RetentionTest, RecordThatStaysOpenAcrossPartitionExpiresBeforeItsDeletionMarker) {
  TestCluster cluster(5, 5s, 30s);
  const std::string id = cluster.CreateRecord(0, 3);
  std::vector<int> sides(5, 1);
  sides[0] = sides[cluster.ListHolders(id)[1]] = 0;
  const int deleting_node = cluster.ListHolders(id)[2];
  cluster.Partition(sides);
  ASSERT_EQ(GetErrorCode(cluster.Call(deleting_node, DeleteCall{id, "ann"})), std::nullopt);
  cluster.RunFor(25s - kCatalogLeaseDuration);
  EXPECT_THAT(cluster.ListHolders(id), SizeIs(2));
  cluster.RunFor(10s);
  cluster.Partition({0, 0, 0, 0});
  cluster.RunFor(3s);
  cluster.AppendTokens(0, id, 3, 4);
  cluster.RunFor(1s);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
  EXPECT_EQ(cluster.FindLastEvent<RecordFailed>(0)->error.code, ErrorCode::kNotFound);
  EXPECT_EQ(ReadErrorCode(cluster, deleting_node, id), ErrorCode::kNotFound);
}

MATCHER(IsGenerationEntry, "") { return arg.kind() == wire::CatalogEntry::GENERATION; }

TEST(RetentionTest, LongerPeriodRevivesNoDeletedRecordAndShorterOneAppliesAtOnce) {
  TestCluster cluster(3, 10s);
  const auto set_retention = [&](Duration period) {
    for (int index = 0; index < 3; ++index)
      cluster.GetReplication(index).SetRetentionPeriod(period);
  };
  const std::string deleted_id = cluster.CreateClosedRecord(0, 3);
  cluster.Crash(2);
  cluster.Call(0, DeleteCall{deleted_id, "ann"});
  cluster.RunFor(20s);
  ASSERT_THAT(cluster.GetNode(0).store->LoadSnapshot().catalog, testing::Each(IsGenerationEntry()));
  cluster.Start(2);
  set_retention(1h);
  EXPECT_EQ(ReadErrorCode(cluster, 2, deleted_id), ErrorCode::kNotFound);
  const std::string later_id = cluster.CreateClosedRecord(0, 3);
  cluster.RunFor(30s);
  EXPECT_THAT(cluster.ListHolders(deleted_id), IsEmpty());
  EXPECT_THAT(cluster.ListHolders(later_id), SizeIs(3));
  set_retention(10s);
  cluster.RunFor(1s);
  EXPECT_THAT(cluster.ListHolders(later_id), IsEmpty());
}

TEST(RetentionTest, ShorterPeriodDoesNotShortenTheMarkerOfAnOlderRecord) {
  TestCluster cluster(3, 1h);
  const std::string id = cluster.CreateClosedRecord(0, 3);
  cluster.Crash(2);
  for (int index = 0; index < 2; ++index) cluster.GetReplication(index).SetRetentionPeriod(10s);
  cluster.Call(0, DeleteCall{id, "ann"});
  cluster.RunFor(30s);
  cluster.RestartOnly({0, 1, 2});
  EXPECT_EQ(ReadErrorCode(cluster, 2, id), ErrorCode::kNotFound);
}

void WriteRetentionSetting(TestCluster& cluster, Duration period) {
  const std::string days = fmt::format("{:.12f}", 1.0 * period / std::chrono::days(1));
  ASSERT_EQ(GetErrorCode(cluster.Call(0, WriteRegistryCall{"setting/retention_days", days})),
            std::nullopt);
}

TEST(RetentionTest, NodeThatMissedAShorterPeriodRevivesNoRecord) {
  TestCluster cluster(3, 1h);
  const std::string old_id = cluster.CreateClosedRecord(0, 3);
  cluster.Crash(2);
  WriteRetentionSetting(cluster, 10s);
  WriteRetentionSetting(cluster, 1h);
  const std::string new_id = cluster.CreateClosedRecord(1, 3);
  cluster.RunFor(15s);
  EXPECT_THAT(cluster.ListHolders(old_id), testing::ElementsAre(2));
  cluster.RestartOnly({0, 1, 2});
  EXPECT_EQ(ReadErrorCode(cluster, 2, old_id), ErrorCode::kNotFound);
  cluster.RunFor(5s);
  EXPECT_THAT(cluster.ListHolders(old_id), IsEmpty());
  EXPECT_THAT(cluster.ListHolders(new_id), SizeIs(3));
}

TEST(RetentionTest, UnlimitedPeriodThatAnEarlierReleaseStoredReachesOtherNodes) {
  TestCluster cluster(3, 1h);
  cluster.RestartOnly({});
  wire::CatalogEntry limit;
  limit.set_kind(wire::CatalogEntry::RETENTION_LIMIT);
  limit.set_key(fmt::format("1/{}", kNoExpiryTimeMs));
  limit.set_retention_ms(kNoExpiryTimeMs);
  cluster.ExecuteOperation(0, SaveCatalogEntries{{limit}});
  cluster.RestartOnly({0, 1, 2});
  cluster.RunFor(5s);
  EXPECT_THAT(cluster.GetNode(1).store->LoadSnapshot().catalog,
              testing::Contains(testing::Property(&wire::CatalogEntry::key, limit.key())));
}

// Restarts every node with the version offset that a restore leaves.
void RestartAsRestored(TestCluster& cluster, const std::vector<int>& indexes) {
  wire::CatalogEntry offset;
  offset.set_key("cluster/version_offset");
  offset.set_is_tombstone(true);
  offset.set_version(cluster.unix_ms);
  cluster.RestartOnly({});
  for (const int index : indexes) cluster.ExecuteOperation(index, SaveCatalogEntries{{offset}});
  cluster.RestartOnly(indexes);
  cluster.RunFor(10s);
}

// Restores both nodes to their state before `change_cluster`, and returns the catalog after it.
std::vector<wire::CatalogEntry> RestoreWithout(TestCluster& cluster,
                                               const std::function<void()>& change_cluster) {
  std::vector<std::unique_ptr<RecordStore>> backups(2);
  for (const int index : {0, 1}) backups[index] = *cluster.GetNode(index).store->CopyToMemory();
  cluster.RunFor(60s);
  change_cluster();
  StoreSnapshot survivor = cluster.GetNode(0).store->LoadSnapshot();
  cluster.RestartOnly({});
  for (const int index : {0, 1}) cluster.GetNode(index).store = std::move(backups[index]);
  RestartAsRestored(cluster, {0, 1});
  return std::move(survivor.catalog);
}

void MergeCatalog(TestCluster& cluster, const std::vector<wire::CatalogEntry>& entries) {
  cluster.Crash(0);
  cluster.ExecuteOperation(0, SaveCatalogEntries{entries});
  cluster.Start(0);
  cluster.RunFor(20s);
}

TEST(RetentionTest, DISABLED_JumpOfClusterTimeErasesNothingOnAClockThatIsBehind) {
  constexpr int64_t kOffsetMs = 90 * 60'000;
  for (const int wrong_clock_count : {0, 1, 3}) {
    TestCluster cluster(3, 1h);
    const std::string id = cluster.CreateClosedRecord(0, 3);
    cluster.RunFor(5s);
    for (int index = 0; index < wrong_clock_count; ++index)
      cluster.GetNode(index).stopped_unix_ms = cluster.unix_ms - kOffsetMs;
    cluster.RunFor(5s);
    ASSERT_THAT(cluster.ListHolders(id), SizeIs(3));
    // The store has the cluster time of a node that ran alone, or of a merged cluster.
    cluster.Crash(2);
    cluster.EditStoreState(2, [](wire::StoreState& state) {
      state.set_cluster_time_ms(state.cluster_time_ms() + kOffsetMs);
    });
    cluster.Start(2);
    cluster.RunFor(30s);
    if (wrong_clock_count == 0) {
      ASSERT_THAT(cluster.ListHolders(id), SizeIs(3));
    }
    EXPECT_THAT(cluster.ListHolders(id), SizeIs(3))
        << "a copy expired early, with wrong_clock_count " << wrong_clock_count;
  }
}

TEST(RetentionTest, WallClockJumpErasesNothingAfterARestoreAndAPeriodChange) {
  TestCluster cluster(3, 1h);
  RestartAsRestored(cluster, {0, 1, 2});
  const std::string id = cluster.CreateClosedRecord(0, 3);
  WriteRetentionSetting(cluster, 2h);
  cluster.unix_ms += std::chrono::milliseconds(24h).count();
  cluster.RunFor(2s);
  EXPECT_THAT(cluster.ListHolders(id), SizeIs(3));
}

TEST(RetentionTest, LimitThatARestoreLostSparesTheRecordsOfALaterPeriod) {
  TestCluster cluster(2, 1h);
  const auto lost_entries = RestoreWithout(cluster, [&] { WriteRetentionSetting(cluster, 10s); });
  WriteRetentionSetting(cluster, 1h);
  const std::string id = cluster.CreateClosedRecord(0, 3);
  MergeCatalog(cluster, lost_entries);
  EXPECT_THAT(cluster.ListHolders(id), SizeIs(2));
}

TEST(RetentionTest, LimitThatARestoreLostSparesLaterRecordsWithoutANewSetting) {
  TestCluster cluster(2, 1h);
  const std::string old_id = cluster.CreateClosedRecord(0, 3);
  const auto lost_entries = RestoreWithout(cluster, [&] {
    WriteRetentionSetting(cluster, 10s);
    WriteRetentionSetting(cluster, 1h);
  });
  const std::string id = cluster.CreateClosedRecord(0, 3);
  MergeCatalog(cluster, lost_entries);
  EXPECT_THAT(cluster.ListHolders(id), SizeIs(2));
  EXPECT_THAT(cluster.ListHolders(old_id), IsEmpty());
  WriteRetentionSetting(cluster, 10s);
  cluster.RunFor(1s);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

TEST(RetentionTest, LongerPeriodAfterAMergedShortOneSparesLaterRecords) {
  TestCluster cluster(2, 1h);
  const auto lost_entries = RestoreWithout(cluster, [&] { WriteRetentionSetting(cluster, 10s); });
  const std::string id = cluster.CreateClosedRecord(0, 3);
  MergeCatalog(cluster, lost_entries);
  WriteRetentionSetting(cluster, 2h);
  cluster.RunFor(2s);
  EXPECT_THAT(cluster.ListHolders(id), SizeIs(2));
}

TEST(RetentionTest, ShorterPeriodAfterARestoreCoversARecordFromDuringItsChange) {
  TestCluster cluster(5, 1h);
  RestartAsRestored(cluster, {0, 1, 2, 3, 4});
  cluster.drops_message = [](int, int receiver, const wire::ReplicationMessage& message) {
    return receiver == 4 && !message.catalog_entries().empty();
  };
  const CallId call_id =
      cluster.StartCall(0, WriteRegistryCall{"setting/retention_days", "0.0002"});
  cluster.RunFor(1s);
  const std::string id = cluster.CreateClosedRecord(4, 1);
  ASSERT_THAT(cluster.ListHolders(id), SizeIs(3));
  cluster.drops_message = [](int, int, const wire::ReplicationMessage&) { return false; };
  ASSERT_EQ(GetErrorCode(cluster.WaitForEvent(call_id)), std::nullopt);
  cluster.RunFor(30s);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

// Node 3 gets `copy` directly, and has not learned that an admin has lengthened the period.
class StalePeriodTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.Partition({0, 0, 0, 1});
    cluster_.RunFor(5s);
    WriteRetentionSetting(cluster_, 1h);
    for (int index = 0; index < 3; ++index) cluster_.GetReplication(index).SetRetentionPeriod(1h);
    id_ = cluster_.CreateClosedRecord(0, 3);
    copy_ = cluster_.ExecuteOperation(0, ReadStoredRecord{id_}).copy.value();
  }

  void SendCopy() {
    wire::ReplicationMessage message;
    message.mutable_write_request()->set_response_id(id_);
    *message.mutable_write_request()->mutable_copy() = copy_;
    cluster_.GetReplication(3).HandleMessage("0", message);
  }

  TestCluster cluster_{4, 10s};
  std::string id_;
  wire::RecordCopy copy_;
};

TEST_F(StalePeriodTest, NodeKeepsARecordOfALongerPeriodThatItHasNotLearned) {
  SendCopy();
  cluster_.RunFor(30s);
  EXPECT_THAT(cluster_.ListHolders(id_), testing::Contains(3));
}

TEST_F(StalePeriodTest, NodeAcknowledgesNoCopyThatItWouldErase) {
  copy_.mutable_metadata()->clear_created_setting_version();  // As from release 0.2.1.
  cluster_.RunFor(30s);
  cluster_.GetNode(3).is_disk_stalled = true;
  SendCopy();
  cluster_.RunFor(100ms);
  for (const StoreCommand& command : cluster_.GetNode(3).unsynced_commands)
    EXPECT_FALSE(std::holds_alternative<WriteStoredRecord>(command.operation));
}

TEST(RetentionTest, NodeWithAStoppedWallClockRevivesNoDeletedRecord) {
  TestCluster cluster(3, 10s);
  const std::string id = cluster.CreateClosedRecord(0, 3);
  cluster.Crash(2);
  cluster.GetNode(2).stopped_unix_ms = cluster.unix_ms;
  cluster.Call(0, DeleteCall{id, "ann"});
  cluster.RunFor(25s);
  ASSERT_FALSE(cluster.GetReplication(0).IsDeleted(id));
  cluster.Start(2);
  EXPECT_EQ(ReadErrorCode(cluster, 2, id), ErrorCode::kNotFound);
  cluster.RunFor(1s);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

TEST(RetentionTest, MarkerStaysWhileEveryWallClockIsStopped) {
  TestCluster cluster(3, 10s);
  const std::string id = cluster.CreateClosedRecord(0, 3);
  cluster.Crash(2);
  for (int index = 0; index < 3; ++index) cluster.GetNode(index).stopped_unix_ms = cluster.unix_ms;
  cluster.Call(0, DeleteCall{id, "ann"});
  cluster.RunFor(25s);
  cluster.Start(2);
  EXPECT_EQ(ReadErrorCode(cluster, 2, id), ErrorCode::kNotFound);
  cluster.GetNode(1).stopped_unix_ms.reset();
  cluster.RunFor(2s);
  EXPECT_FALSE(cluster.GetReplication(0).IsDeleted(id));
}

TEST(RetentionTest, TemporaryRecordIsNeverListedAndExpiresAfterItsGatewayCrashes) {
  TestCluster cluster(4, /*retention_period=*/0s);
  const std::string stored_id = cluster.CreateClosedRecord(0, 3);
  cluster.creates_temporary_records = true;
  const std::string id = cluster.CreateRecord(0, 3);
  cluster.RunFor(45s);
  EXPECT_THAT(cluster.ListHolders(id, 3), SizeIs(3));
  EXPECT_THAT(std::get<RecordsListed>(cluster.Call(1, ListRecordsCall{"ann"})).records, SizeIs(1));
  cluster.Crash(0);
  cluster.RunFor(21s);
  EXPECT_THAT(cluster.ListHolders(id), testing::ElementsAre(0));
  cluster.Start(0);
  EXPECT_EQ(ReadErrorCode(cluster, 0, id), ErrorCode::kNotFound);
  cluster.RunFor(1s);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
  EXPECT_EQ(ReadErrorCode(cluster, 0, stored_id), std::nullopt);
}

TEST(RetentionTest, RetainedTemporaryRecordExpires20SecondsAfterItsCallIsClosed) {
  TestCluster cluster(4);
  cluster.creates_temporary_records = true;
  const std::string id = cluster.CreateClosedRecord(0, 3);
  const CallId call_id = cluster.StartCall(1, RetainRecordCall{id});
  cluster.RunFor(45s);
  cluster.GetReplication(1).CloseCall(call_id);
  cluster.RunFor(20s);
  EXPECT_THAT(cluster.ListHolders(id, 3), SizeIs(3));
  cluster.RunFor(2100ms);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

TEST(RetentionTest, FinishedRecordOfACutOffGatewayIsCommittedAfterItsCopiesHaveExpired) {
  TestCluster cluster(4);
  cluster.creates_temporary_records = true;
  const std::string id = cluster.CreateRecord(0, 3);
  cluster.Partition({0, 1, 1, 1});
  cluster.GetReplication(0).AppendTokens(id, std::vector{MakeTestToken(3, /*is_last=*/true)});
  cluster.RunFor(40s);
  EXPECT_THAT(cluster.ListHolders(id), testing::ElementsAre(0));
  cluster.Partition({0, 0, 0, 0});
  cluster.RunFor(2s);
  EXPECT_FALSE(cluster.FindLastEvent<RecordFailed>(0));
  EXPECT_EQ(cluster.GetCommittedCount(0), 4);
}

TEST(RetentionTest, StoresLevelOffUnderSteadyLoadWithRestartsAndDeletions) {
  TestCluster cluster(5, 10s, 30s);
  const auto count_catalog_entries = [&] {
    return std::ssize(cluster.GetNode(0).store->LoadSnapshot().catalog);
  };
  for (int second = 0; second < 120; ++second) {
    const int absent = second / 10 % 5;
    if (second % 10 == 0) cluster.Crash(absent);
    if (second % 10 == 5) cluster.Start(absent);
    const int gateway = (absent + 2) % 5;
    cluster.CreateClosedRecord(gateway, 3);
    cluster.Call(gateway, DeleteCall{cluster.CreateClosedRecord(gateway, 3), "ann"});
    const std::string cancelled_id = cluster.CreateClosedRecord(gateway, 3);
    cluster.Call(gateway, CancelCall{cancelled_id, "ann"});
    cluster.RunFor(1s);
    ASSERT_LE(cluster.CountSummaries(), 2 * 11 * 4);
    const int64_t erasure_count =
        std::ranges::count(cluster.GetNode(0).store->LoadSnapshot().catalog,
                           wire::CatalogEntry::CONTEXT_ERASURE, &wire::CatalogEntry::kind);
    ASSERT_LE(erasure_count, 21);
    ASSERT_LE(count_catalog_entries() - erasure_count, 2 * 32);
  }
  cluster.RunFor(32s);
  EXPECT_EQ(cluster.CountSummaries(), 0);
  EXPECT_THAT(cluster.GetNode(0).store->LoadSnapshot().catalog, testing::Each(IsGenerationEntry()));
  cluster.RunFor(10s);  // A generation accepts records for one retention period.
  EXPECT_EQ(count_catalog_entries(), 0);
}

}  // namespace
}  // namespace seqsplit
