#include "cluster/export/export_calls.h"

#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using TokenCounts = std::map<std::string, int>;  // By response ID.

// Returns all pages from that of `event` on, merged. They come from `indexes` in turn.
wire::ExportPage ReadPages(TestCluster& cluster, const std::vector<int>& indexes,
                           ClientEvent event) {
  wire::ExportPage merged;
  for (size_t page_index = 1;; ++page_index) {
    if (const auto* failed = std::get_if<CallFailed>(&event)) {
      ADD_FAILURE() << failed->error.message;
      return merged;
    }
    const wire::ExportPage page = *std::get<PageExported>(event).page;
    merged.MergeFrom(page);
    if (page.next_cursor().empty()) return merged;
    event = cluster.Call(indexes[page_index % indexes.size()], ExportCall{page.next_cursor()});
  }
}

wire::ExportPage ExportCluster(TestCluster& cluster, const std::vector<int>& indexes) {
  return ReadPages(cluster, indexes, cluster.Call(indexes[0], ExportCall{}));
}

TokenCounts CountTokens(const wire::ExportPage& page) {
  TokenCounts counts;
  for (const wire::RecordCopy& copy : page.records())
    EXPECT_TRUE(counts.emplace(copy.metadata().response_id(), copy.tokens_size()).second);
  return counts;
}

// Returns the ID of a record that only the nodes of side 1 hold.
std::string CreateRecordOnSide(TestCluster& cluster, const std::vector<int>& sides,
                               int token_count) {
  cluster.Partition(sides);
  const std::string id = cluster.CreateRecord(static_cast<int>(sides.size()) - 1, token_count);
  cluster.Partition(std::vector<int>(sides.size(), 0));
  return id;
}

bool IsWriteRequest(int, int, const wire::ReplicationMessage& message) {
  return message.has_write_request();
}

TEST(ExportCallsTest, PagesOfDifferentNodesHaveEachRecordOnceWhileOneNodeIsOff) {
  TestCluster cluster(4);
  TokenCounts expected;
  for (int index = 0; index < 600; ++index) {
    cluster.api_metadata = index % 100 == 0 ? std::string(400'000, ' ') + "{}" : "{}";
    const std::string id = cluster.CreateRecord(index % 4, index % 3);
    cluster.GetReplication(index % 4).CloseRecord(id);
    expected[id] = index % 3;
  }
  cluster.RunFor(1s);
  cluster.Crash(3);
  cluster.drops_message = IsWriteRequest;
  const wire::ExportPage page = ExportCluster(cluster, {0, 1, 2});
  EXPECT_EQ(CountTokens(page), expected);
  for (const wire::RecordCopy& copy : page.records()) {
    wire::ResponseHeader header;
    ASSERT_TRUE(header.ParseFromString(copy.header()));
    EXPECT_EQ(ComputeResponseId(header), copy.metadata().response_id());
  }
}

TEST(ExportCallsTest, HasMarkersAndTombstonesButNoSecretAndNoTemporaryRecord) {
  TestCluster cluster(3);
  const std::string deleted_id = cluster.CreateClosedRecord(0, 1);
  cluster.creates_temporary_records = true;
  cluster.CreateRecord(0, 1);
  cluster.Call(0, DeleteCall{deleted_id, "ann"});
  cluster.Call(0, WriteRegistryCall{"kept", "value"});
  cluster.Call(0, WriteRegistryCall{"revoked", std::nullopt});
  cluster.Call(0, WriteRegistryCall{std::string(kSecretKeyPrefix) + "1", "confidential"});
  const wire::ExportPage page = ExportCluster(cluster, {1});
  EXPECT_THAT(page.records(), IsEmpty());
  std::set<std::tuple<int, std::string, bool>> entries;
  for (const wire::CatalogEntry& entry : page.catalog_entries())
    entries.emplace(entry.kind(), entry.key(), entry.is_tombstone());
  EXPECT_TRUE(entries.contains({wire::CatalogEntry::DELETION, deleted_id, true}));
  EXPECT_TRUE(entries.contains({wire::CatalogEntry::REGISTRY, "kept", false}));
  EXPECT_TRUE(entries.contains({wire::CatalogEntry::REGISTRY, "revoked", true}));
  EXPECT_FALSE(page.SerializeAsString().contains("confidential"));
  EXPECT_NE(page.configuration().identity().cluster_id(), 0);
  EXPECT_EQ(page.cluster_time_ms(), cluster.GetReplication(1).GetClusterTimeMs());
}

TEST(ExportCallsTest, HasTheLongestCopyAndTheDecisionOfItsKey) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateRecord(2, 1, "key");
  cluster.RunFor(1s);
  cluster.drops_message = [](int, int receiver, const wire::ReplicationMessage& message) {
    return receiver == 0 && message.has_write_request();
  };
  cluster.AppendTokens(2, id, 1, 5);
  cluster.Crash(2);
  const wire::ExportPage page = ExportCluster(cluster, {0});
  ASSERT_EQ(CountTokens(page), (TokenCounts{{id, 5}}));
  EXPECT_TRUE(page.records(0).metadata().key_vote().is_decided());
}

TEST(ExportCallsTest, IntervalSelectsOnlyTheLibrarysRecordsOfItsTime) {
  const auto is_selected = [](const std::string& principal, int64_t time_ms) {
    wire::RecordMetadata record;
    record.set_principal(principal);
    record.set_created_cluster_time_ms(time_ms);
    return BlobInterval{10, 20}.Contains(record);
  };
  EXPECT_TRUE(is_selected("vs_1/files", 10) && is_selected("key_1/files", 20));
  EXPECT_FALSE(is_selected("vs_1/files", 9) || is_selected("vs_1/files", 21));
  EXPECT_FALSE(is_selected("vs_1", 15) || is_selected("audit/files", 15));

  TestCluster cluster(3);
  for (int index = 0; index < 300; ++index) cluster.CreateClosedRecord(index % 3, 1);
  const ClientEvent event = cluster.Call(0, ExportCall{FormatIntervalCursor({-1, INT64_MAX})});
  const wire::ExportPage page = ReadPages(cluster, {1, 2}, event);
  EXPECT_THAT(page.records(), IsEmpty());
  EXPECT_THAT(page.catalog_entries(), IsEmpty());
}

TEST(ExportCallsTest, NamesAnAbsentAndAnEmptiedNode) {
  TestCluster cluster(5);
  CreateRecordOnSide(cluster, {0, 0, 0, 1, 1}, 1);
  cluster.Crash(4);
  cluster.RestartWithEmptyDisk(3);
  const ClientEvent event = cluster.Call(0, ExportCall{});
  ASSERT_EQ(GetErrorCode(event), ErrorCode::kUnavailable);
  EXPECT_THAT(std::get<CallFailed>(event).error.message, HasSubstr(": 3, 4."));
}

TEST(ExportCallsTest, ReadsFromAnotherHolderIfADiskHangs) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateRecord(0, 2);
  cluster.drops_message = [](int, int receiver, const wire::ReplicationMessage& message) {
    return receiver != 0 && message.has_write_request();
  };
  cluster.AppendTokens(0, id, 2, 3);  // Only the hung disk has this token.
  cluster.GetNode(0).is_disk_stalled = true;
  EXPECT_EQ(CountTokens(ExportCluster(cluster, {1})), (TokenCounts{{id, 2}}));
}

TEST(ExportCallsTest, SkipsARecordThatIsDeletedAfterTheScan) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateClosedRecord(0, 1);
  cluster.drops_message = [](int sender, int, const wire::ReplicationMessage& message) {
    return sender == 0 && message.has_lookup_request();
  };
  const CallId call_id = cluster.StartCall(0, ExportCall{});
  cluster.DeliverAll();
  cluster.drops_message = IsWriteRequest;
  cluster.Call(1, DeleteCall{id, "ann"});
  EXPECT_THAT(ReadPages(cluster, {0}, cluster.WaitForEvent(call_id)).records(), IsEmpty());
}

TEST(ExportCallsTest, FindsARecordThatMovesDuringAScanAndPassesALostOne) {
  for (const bool is_lost : {false, true}) {
    TestCluster cluster(5);
    const std::string id = CreateRecordOnSide(cluster, {0, 0, 0, 1, 1}, 1);
    ASSERT_THAT(cluster.ListHolders(id), ElementsAre(3, 4));
    cluster.Crash(3);
    cluster.Crash(4);
    cluster.GetNode(2).is_paused = true;  // The scan waits for it.
    const CallId call_id = cluster.StartCall(0, ExportCall{});
    cluster.DeliverAll();

    wire::ReplicationMessage write;
    write.mutable_write_request()->set_response_id(id);
    *write.mutable_write_request()->mutable_copy() = cluster.ReadCopy(3, id).value();
    write.mutable_write_request()->set_generation(1);
    if (!is_lost) cluster.GetReplication(1).HandleMessage("3", write);
    ReleaseStoredRecord release;
    release.update.set_response_id(id);
    release.update.set_token_count(1);
    release.update.set_generation(1);
    for (const int index : {3, 4}) {
      ASSERT_TRUE(cluster.ExecuteOperation(index, release).has_released_copy);
      cluster.Start(index);
    }
    std::vector<std::pair<int, wire::ReplicationMessage>> delayed_requests;
    cluster.drops_message = [&](int, int receiver, const wire::ReplicationMessage& message) {
      if (message.has_scan_request()) delayed_requests.emplace_back(receiver, message);
      return message.has_scan_request() || message.has_write_request();
    };
    cluster.GetNode(2).is_paused = false;
    cluster.RunFor(1500ms);
    ASSERT_EQ(delayed_requests.size(), 2);
    cluster.drops_message = IsWriteRequest;
    for (const auto& [receiver, message] : delayed_requests)
      cluster.GetReplication(receiver).HandleMessage("0", message);
    EXPECT_EQ(CountTokens(ReadPages(cluster, {0}, cluster.WaitForEvent(call_id))),
              (is_lost ? TokenCounts() : TokenCounts{{id, 1}}));
  }
}

TEST(ExportCallsTest, RefusesAnInvalidCursor) {
  TestCluster cluster(2);
  for (const char* cursor : {"x", "markers-", "markers-256", "markers--1", "markers-1x"})
    EXPECT_EQ(GetErrorCode(cluster.Call(0, ExportCall{cursor})), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace seqsplit
