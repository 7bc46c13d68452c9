#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

std::vector<std::string> ListAllIds(TestCluster& cluster, int index) {
  std::vector<std::string> ids;
  for (ListRecordsCall call{"ann"};;) {
    const auto listed = std::get<RecordsListed>(cluster.Call(index, call));
    for (const RecordListEntry& entry : listed.records) ids.push_back(entry.response_id);
    if (!listed.is_truncated) return ids;
    call.cursor_response_id = listed.records.back().response_id;
    call.cursor_created_unix_ms = listed.records.back().created_unix_ms;
  }
}

TEST(RecordListingTest, ListContinuesAfterADeletedOrExpiredRecordOfThePrincipal) {
  for (const bool expires : {false, true}) {
    TestCluster cluster(6);
    const std::string older_id = cluster.CreateClosedRecord(0, 1);
    cluster.GetReplication(1).SetRetentionPeriod(expires ? 5s : 600s);
    const std::string cursor_id = cluster.CreateClosedRecord(1, 1);
    cluster.GetReplication(1).SetRetentionPeriod(600s);
    cluster.CreateClosedRecord(2, 1);
    if (!expires) cluster.Call(0, DeleteCall{cursor_id, "ann"});
    cluster.RunFor(6s);
    ASSERT_THAT(cluster.ListHolders(cursor_id), IsEmpty());
    for (int index = 0; index < 6; ++index) {
      const ClientEvent event = cluster.Call(index, ListRecordsCall{"ann", cursor_id});
      EXPECT_THAT(std::get<RecordsListed>(event).records,
                  ElementsAre(testing::Field(&RecordListEntry::response_id, older_id)));
    }
    for (const std::string& id : {cursor_id, older_id})
      EXPECT_EQ(GetErrorCode(cluster.Call(0, ListRecordsCall{"bob", id})), ErrorCode::kNotFound);
  }
}

// tests/known_bugs/test_known_records.py runs it as an expected failure.
TEST(RecordListingTest, DISABLED_ListContinuesAfterADeletedRecordWhoseHoldersHaveRestarted) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateClosedRecord(0, 1);
  ASSERT_FALSE(GetErrorCode(cluster.Call(0, DeleteCall{id, "ann"})));
  cluster.RestartOnly({0, 1, 2});
  cluster.RunFor(2s);
  EXPECT_NE(GetErrorCode(cluster.Call(0, ListRecordsCall{"ann", id})), ErrorCode::kNotFound);
}

// Returns the ID of a record with the key "key" that only nodes 3 to 5 hold.
std::string CreateRecordOnLastNodes(TestCluster& cluster) {
  cluster.Partition({0, 0, 0, 1, 1, 1});
  const std::string id = cluster.CreateRecord(5, 1, "key");
  cluster.Partition({0, 0, 0, 0, 0, 0});
  cluster.RunFor(kTickInterval);
  EXPECT_THAT(cluster.ListHolders(id), ElementsAre(3, 4, 5));
  return id;
}

TEST(RecordListingTest, PagesOfLargeRecordsAreSmallAndAvoidTheControlLane) {
  TestCluster cluster(6);
  std::vector<std::string> ids;
  for (int index = 0; index < 120; ++index) {
    cluster.api_metadata =
        nlohmann::json{{"echoed_parameters", std::string(100'000, 't')},
                       {"metadata", {{"note", std::string(index % 7 * 3000, 'n')}}}}
            .dump();
    ids.insert(ids.begin(), cluster.CreateClosedRecord(index % 6, 1));
  }
  cluster.drops_message = [](int, int, const wire::ReplicationMessage& message) {
    EXPECT_LT(message.ByteSizeLong(), 100'000);
    EXPECT_TRUE(!message.has_list_reply() || message.is_repair());
    return false;
  };
  EXPECT_EQ(ListAllIds(cluster, 0), ids);

  cluster.sent_byte_count = 0;
  const ListRecordsCall call{.principal = "ann", .limit = 1};
  EXPECT_THAT(std::get<RecordsListed>(cluster.Call(0, call)).records, SizeIs(1));
  EXPECT_LT(cluster.sent_byte_count, 6 * 20'000);
}

TEST(RecordListingTest, PromptKeyFindsOnlyItsRecord) {
  TestCluster cluster(4);
  std::vector<std::string> ids;
  for (const char* key : {"first", "second", "third"}) {
    cluster.api_metadata = nlohmann::json{{"prompt_time", {{"prompt_key", key}}}}.dump();
    ids.push_back(cluster.CreateClosedRecord(0, 1));
  }
  ListRecordsCall call{.principal = "ann", .prompt_key = "second"};
  const auto listed = std::get<RecordsListed>(cluster.Call(1, call));
  ASSERT_THAT(listed.records, SizeIs(1));
  EXPECT_EQ(listed.records[0].response_id, ids[1]);
  call.principal = "bob";
  EXPECT_THAT(std::get<RecordsListed>(cluster.Call(1, call)).records, IsEmpty());
}

TEST(RecordListingTest, DeletionDuringAListDoesNotEndIt) {
  TestCluster cluster(3);
  const std::string oldest = cluster.CreateClosedRecord(0, 1);
  const std::string newest = cluster.CreateClosedRecord(0, 1);
  // The peers send the newest record, and node 0 learns of its deletion before it has their
  // replies.
  const CallId call_id = cluster.StartCall(0, ListRecordsCall{.principal = "ann", .limit = 1});
  cluster.GetNode(0).is_disk_stalled = true;
  cluster.DeliverAll();
  wire::ReplicationMessage message;
  message.add_catalog_entries()->set_kind(wire::CatalogEntry::DELETION);
  message.mutable_catalog_entries(0)->set_key(newest);
  message.mutable_catalog_entries(0)->set_is_tombstone(true);
  cluster.GetReplication(0).HandleMessage("1", message);
  cluster.GetNode(0).is_disk_stalled = false;
  const auto listed = std::get<RecordsListed>(cluster.WaitForEvent(call_id));
  ASSERT_THAT(listed.records, SizeIs(1));
  EXPECT_EQ(listed.records[0].response_id, oldest);
}

TEST(RecordListingTest, LateRepliesAreNotTakenForEmptyOnes) {
  TestCluster cluster(6);
  // Without votes, only the holders know the key, as just after an upgrade.
  cluster.drops_message = [](int sender, int, const wire::ReplicationMessage& message) {
    return sender >= 3 && (message.has_list_reply() || message.has_key_vote_request());
  };
  CreateRecordOnLastNodes(cluster);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, ListRecordsCall{"ann"})), ErrorCode::kUnavailable);
  EXPECT_EQ(FindKey(cluster, 0, "key").error.value().code, ErrorCode::kUnavailable);
}

TEST(RecordListingTest, NodeThatResumesAfterAPauseWaitsForItsPeers) {
  for (const int first_unreachable_index : {1, 3}) {
    TestCluster cluster(6);
    const std::string id = CreateRecordOnLastNodes(cluster);
    for (int index = first_unreachable_index; index < 6; ++index) {
      cluster.GetNode(0).view.nodes[TestCluster::GetName(index)].is_reachable = false;
    }
    cluster.GetReplication(0).FindIdempotentResponse(1, "ann", "key");
    const CallId call_id = cluster.StartCall(0, ListRecordsCall{"ann"});
    cluster.RunFor(1500ms);
    cluster.UpdateViews();
    const auto listed = std::get<RecordsListed>(cluster.WaitForEvent(call_id));
    EXPECT_THAT(listed.records, SizeIs(1));
    EXPECT_THAT(listed.missing_nodes, IsEmpty());
    EXPECT_EQ(cluster.FindLastEvent<IdempotentResponseFound>(0).value().response_id, id);
  }
}

TEST(RecordListingTest, ListNamesTheAbsentNodesThatCanHideRecords) {
  TestCluster cluster(6);
  cluster.CreateClosedRecord(0, 1);
  const auto list_missing_nodes = [&] {
    return std::get<RecordsListed>(cluster.Call(0, ListRecordsCall{"ann"})).missing_nodes;
  };
  cluster.Crash(5);
  EXPECT_THAT(list_missing_nodes(), IsEmpty());
  cluster.Crash(4);
  EXPECT_THAT(list_missing_nodes(), ElementsAre("4", "5"));
  cluster.RestartWithEmptyDisk(4);
  EXPECT_THAT(list_missing_nodes(), ElementsAre("4", "5"));
}

TEST(RecordListingTest, KeyFindsTheRetryAndNotTheLongerRecordThatNobodyReceived) {
  TestCluster cluster(3);
  cluster.Partition({0, 0, 1});
  cluster.GetReplication(2).CloseRecord(cluster.CreateRecord(2, 9, "key"));
  cluster.RunFor(2s);
  const std::string delivered_id = cluster.CreateRecord(0, 3, "key");
  cluster.Partition({0, 0, 0});
  EXPECT_EQ(FindKey(cluster, 2, "key").response_id, delivered_id);
  cluster.RunFor(10s);
  EXPECT_EQ(FindKey(cluster, 1, "key").response_id, delivered_id);
}

TEST(RecordListingTest, OnlyTheMajoritySideConcludesThatAKeyIsNew) {
  TestCluster cluster(6);
  cluster.Partition({0, 0, 0, 1, 1, 1});
  EXPECT_TRUE(FindKey(cluster, 4, "key").error);
  const IdempotentResponseFound outcome = FindKey(cluster, 1, "key");
  EXPECT_FALSE(outcome.error || outcome.response_id);
}

}  // namespace
}  // namespace seqsplit
