#include <gmock/gmock.h>

#include "cluster/audit_keys.h"
#include "cluster/library_keys.h"
#include "cluster/listed_metadata.h"
#include "cluster/replication/deletion_markers.h"
#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::SizeIs;

SharedHeader BuildPart(TestCluster& cluster, const std::string& owner_id,
                       const std::string& blob_id) {
  const auto header = std::make_shared<wire::ResponseHeader>();
  header->set_principal(GetBlobPrincipal(owner_id));
  header->set_created_unix_ms(cluster.unix_ms++);
  header->set_api_metadata(
      fmt::format(R"({{"metadata":{{"conversation":"{}","turn_index":"0"}}}})", blob_id));
  header->set_blob_part(std::string(200'000, 'x'));
  header->set_response_id(ComputeResponseId(*header));
  return header;
}

std::string StorePart(TestCluster& cluster, const std::string& owner_id,
                      const std::string& blob_id) {
  const SharedHeader header = BuildPart(cluster, owner_id, blob_id);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, StoreBlobCall{header})), std::nullopt);
  cluster.RunFor(kTickInterval);
  return header->response_id();
}

void ApplyChange(TestCluster& cluster, const RegistryChange& change) {
  const ChangeRegistryCall call{.build_change = [change](const RegistryReader&) { return change; }};
  EXPECT_EQ(GetErrorCode(cluster.Call(0, call)), std::nullopt);
}

void AdvanceClocks(TestCluster& cluster, std::chrono::milliseconds duration) {
  cluster.unix_ms += duration.count();
  for (int index = 0; index < 3; ++index) cluster.GetNode(index).monotonic_clock_lag -= duration;
  cluster.RunFor(10s);
}

TEST(BlobRecordsTest, PartIsNotConfirmedOnOneMachine) {
  TestCluster cluster(3);
  for (int index = 0; index < 3; ++index) cluster.GetNode(index).machine_id = "shared";
  cluster.UpdateViews();
  const CallId call_id = cluster.StartCall(0, StoreBlobCall{BuildPart(cluster, "vs_1", "a")});
  cluster.RunFor(20s);
  EXPECT_EQ(GetErrorCode(cluster.WaitForEvent(call_id)), ErrorCode::kUnavailable);
}

TEST(BlobRecordsTest, ListAwaitsTheThirdCopiesAfterJoinsWithANodeOff) {
  for (const bool has_repaired : {false, true}) {
    TestCluster cluster(3);
    cluster.Crash(2);
    const std::string id = StorePart(cluster, "vs_1", "a");
    if (!has_repaired) cluster.stalled_lanes = {Lane::kRepair};
    for (int count = 0; count < 2; ++count) {
      cluster.AddNode(0);
      cluster.RunFor(15s);
    }
    ASSERT_THAT(cluster.ListHolders(id), SizeIs(has_repaired ? 3 : 2));
    EXPECT_EQ(cluster.GetReplication(4).DescribeStatus()["is_restored"], has_repaired);
    cluster.Start(2);
    cluster.RunFor(3s);
    for (const int index : {0, 1}) cluster.Crash(index);
    cluster.stalled_lanes.clear();
    cluster.RunFor(5s);
    const auto listed =
        std::get<RecordsListed>(cluster.Call(2, ListRecordsCall{GetBlobPrincipal("vs_1")}));
    EXPECT_EQ(listed.missing_nodes.empty(), has_repaired);
    EXPECT_THAT(listed.records, SizeIs(has_repaired ? 1 : 0));
  }
}

TEST(BlobRecordsTest, ListAwaitsTwoLateStoresWhileANodeRunsAnEarlierRelease) {
  TestCluster cluster(5);
  cluster.runs_earlier_release = true;
  const std::string id = StorePart(cluster, "vs_1", "a");
  const std::vector<int> holders = cluster.ListHolders(id);
  cluster.Crash(holders[2]);
  cluster.ExecuteOperation(holders[2], EraseStoredRecord{id});
  cluster.stalled_lanes = {Lane::kRepair};
  cluster.Start(holders[2]);
  cluster.RunFor(6s);
  for (const int index : {0, 1}) cluster.GetNode(holders[index]).is_paused = true;
  cluster.stalled_lanes.clear();
  const CallId call_id = cluster.StartCall(holders[2], ListRecordsCall{GetBlobPrincipal("vs_1")});
  cluster.RunFor(300ms);
  for (const int index : {0, 1}) cluster.GetNode(holders[index]).is_paused = false;
  EXPECT_THAT(std::get<RecordsListed>(cluster.WaitForEvent(call_id)).records, SizeIs(1));
}

TEST(BlobRecordsTest, AuditSegmentOutlastsAPeriodThatGrewWhileItsHoldersWereCutOff) {
  TestCluster cluster(7);
  const auto set_period = [&](int index, const char* day_count) {
    const WriteRegistryCall call{std::string(kAuditRetentionSettingKey), day_count};
    ASSERT_EQ(GetErrorCode(cluster.Call(index, call)), std::nullopt);
  };
  set_period(0, "1");
  const std::string id = StorePart(cluster, GetPrincipalOwner(kAuditPrincipal), "audit");
  std::vector<int> sides(7, 0);
  for (const int holder : cluster.ListHolders(id)) sides[holder] = 1;
  const int other_index = static_cast<int>(std::ranges::find(sides, 0) - sides.begin());
  const auto advance_clocks = [&](std::chrono::milliseconds duration) {
    cluster.unix_ms += duration.count();
    for (int index = 0; index < 7; ++index) cluster.GetNode(index).monotonic_clock_lag -= duration;
    cluster.RunFor(10s);
  };
  cluster.Partition(sides);
  set_period(other_index, "10");
  advance_clocks(std::chrono::days(2));
  cluster.Partition(std::vector<int>(7, 0));
  cluster.RunFor(10s);
  EXPECT_THAT(cluster.ListHolders(id), SizeIs(3));
  advance_clocks(std::chrono::days(9));
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

TEST(BlobRecordsTest, PartsAndTheirMarkersOutlastTheRetentionPeriod) {
  for (const char* owner_id : {"vs_1", "ann"}) {
    TestCluster cluster(3, std::chrono::days(30));
    const std::string expiring_id = cluster.CreateClosedRecord(0, 1);
    const std::string kept_id = StorePart(cluster, owner_id, "kept");
    const std::string deleted_id = StorePart(cluster, owner_id, "deleted");
    cluster.Crash(2);
    ApplyChange(cluster, {.conversation_deletions = {{.principal = GetBlobPrincipal(owner_id),
                                                      .conversation = "deleted"}}});
    AdvanceClocks(cluster, std::chrono::days(400));
    cluster.Start(2);
    cluster.RunFor(10s);
    EXPECT_THAT(cluster.ListHolders(kept_id), SizeIs(3));
    EXPECT_THAT(cluster.ListHolders(deleted_id), IsEmpty());
    EXPECT_THAT(cluster.ListHolders(expiring_id), IsEmpty());
  }
}

TEST(BlobRecordsTest, FileHasNoCatalogEntryAndItsDeletionHasOne) {
  TestCluster cluster(3);
  const auto count_entries = [&] {
    return cluster.GetNode(1).store->LoadSnapshot().catalog.size();
  };
  const size_t initial_count = count_entries();
  for (int index = 0; index < 5; ++index) StorePart(cluster, "vs_1", "a");
  EXPECT_EQ(count_entries(), initial_count);
  ApplyChange(cluster,
              {.conversation_deletions = {{.principal = "vs_1/files", .conversation = "a"}}});
  cluster.RunFor(2s);
  EXPECT_EQ(cluster.CountSummaries(), 0);
  EXPECT_EQ(count_entries(), initial_count + 1);
}

TEST(BlobRecordsTest, OnlyOneOfTwoOppositeReplacementsCommits) {
  TestCluster cluster(3);
  const std::string first_id = StorePart(cluster, "vs_1", "first");
  const std::string second_id = StorePart(cluster, "vs_1", "second");
  const auto replace_blob = [&](int node_index, const char* blob_id, const char* successor_id) {
    RegistryChange change{.is_ordered = true,
                          .conversation_deletions = {{.principal = "vs_1/files",
                                                      .conversation = blob_id,
                                                      .successor_conversation = successor_id}},
                          .absent_marker_keys = {
                              FormatConversationKey("vs_1/files", HashConversation(successor_id))}};
    const auto build_change = [change](const RegistryReader&) { return change; };
    return GetErrorCode(cluster.Call(node_index, ChangeRegistryCall{.build_change = build_change}));
  };
  cluster.Crash(2);
  EXPECT_EQ(replace_blob(0, "first", "second"), std::nullopt);
  cluster.Crash(0);
  cluster.Start(2);
  EXPECT_EQ(replace_blob(2, "second", "first"), ErrorCode::kConflict);
  cluster.Start(0);
  cluster.RunFor(10s);
  EXPECT_THAT(cluster.ListHolders(first_id), IsEmpty());
  EXPECT_THAT(cluster.ListHolders(second_id), SizeIs(3));
}

}  // namespace
}  // namespace seqsplit
