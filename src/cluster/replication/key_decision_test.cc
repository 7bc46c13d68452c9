// One idempotency key has one response.

#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Returns the ID of a delivered record with the key "key" that only nodes 3 to 5 hold.
std::string CreateRecordOnLastNodes(TestCluster& cluster) {
  cluster.drops_message = [](int, int receiver, const wire::ReplicationMessage& message) {
    return receiver < 3 && message.has_write_request();
  };
  const std::string id = cluster.CreateRecord(5, 1, "key");
  cluster.RunFor(8s);
  EXPECT_EQ(cluster.GetCommittedCount(5), 1);
  cluster.GetReplication(5).CloseRecord(id);
  cluster.RunFor(1s);
  EXPECT_THAT(cluster.ListHolders(id), ElementsAre(3, 4, 5));
  cluster.drops_message = [](int, int, const auto&) { return false; };
  return id;
}

TEST(KeyDecisionTest, RestartedMajorityWithoutACopyKnowsTheResponseAndServesNewKeys) {
  TestCluster cluster(6);
  const std::string id = CreateRecordOnLastNodes(cluster);
  cluster.RestartOnly({0, 1, 2});
  cluster.RunFor(2s);
  EXPECT_EQ(FindKey(cluster, 1, "key").response_id, id);
  cluster.CreateRecord(1, 1, "new key");
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetCommittedCount(1), 1);
}

TEST(KeyDecisionTest, RecordOfACutOffGatewayIsSupersededAndDeleted) {
  for (const std::vector<int>& sides : {std::vector{0, 0, 0, 0, 1}, std::vector{0, 0, 0, 1, 1}}) {
    TestCluster cluster(5);
    cluster.Partition(sides);
    const std::string first_id = cluster.CreateRecord(4, 2, "key");
    cluster.RunFor(2s);
    const std::string retry_id = cluster.CreateRecord(0, 1, "key");
    cluster.RunFor(100ms);
    EXPECT_EQ(cluster.GetCommittedCount(0), 1);
    cluster.Partition({0, 0, 0, 0, 0});
    cluster.RunFor(3s);
    EXPECT_FALSE(cluster.FindLastEvent<RecordCommitted>(4));
    EXPECT_EQ(cluster.FindLastEvent<RecordSuperseded>(4).value().decided_response_id, retry_id);
    EXPECT_THAT(cluster.ListHolders(first_id), IsEmpty());
  }
}

// tests/test_known_records.py runs it as an expected failure.
TEST(KeyDecisionTest, DISABLED_LosingRecordIsDeletedAfterItsGatewayCrashedOrLostItsClient) {
  for (const bool crashes : {false, true}) {
    TestCluster cluster(5);
    cluster.Partition({0, 0, 0, 1, 1});
    const std::string first_id = cluster.CreateRecord(4, 2, "key");
    cluster.RunFor(2s);
    crashes ? cluster.Crash(4) : cluster.GetReplication(4).CloseRecord(first_id);
    const std::string retry_id = cluster.CreateRecord(0, 1, "key");
    cluster.RunFor(1s);
    ASSERT_EQ(cluster.GetCommittedCount(0), 1);
    if (crashes) cluster.Start(4);
    cluster.Partition({0, 0, 0, 0, 0});
    cluster.RunFor(16s);
    EXPECT_THAT(cluster.ListHolders(first_id), IsEmpty());
    EXPECT_THAT(cluster.ListHolders(retry_id), SizeIs(3));
    EXPECT_EQ(cluster.CountSummaries(), 5);
  }
}

TEST(KeyDecisionTest, LosingRecordThatAClientHasReadIsKept) {
  TestCluster cluster(5);
  cluster.Partition({0, 0, 0, 1, 1});
  const std::string first_id = cluster.CreateRecord(4, 2, "key");
  cluster.RunFor(2s);
  cluster.GetReplication(4).CloseRecord(first_id);
  cluster.CreateRecord(0, 1, "key");
  cluster.RunFor(1s);
  cluster.Partition({0, 0, 0, 0, 0});
  cluster.RunFor(2s);
  ASSERT_FALSE(GetErrorCode(cluster.Call(0, ReadRecordCall{first_id, "ann"})));
  cluster.RunFor(25s);
  EXPECT_FALSE(GetErrorCode(cluster.Call(0, ReadRecordCall{first_id, "ann"})));
}

TEST(KeyDecisionTest, CopyThatIsLostDuringTheDecisionDoesNotCountTowardTheCommit) {
  TestCluster cluster(5);
  for (const int index : {2, 3, 4}) cluster.GetNode(index).is_disk_stalled = true;
  cluster.drops_message = [](int, int destination, const wire::ReplicationMessage& message) {
    return destination >= 2 && message.has_write_request();
  };
  const std::string id = cluster.CreateRecord(0, 1, "key");
  cluster.RunFor(1s);
  ASSERT_THAT(cluster.ListHolders(id, 1), ElementsAre(0, 1));
  cluster.Crash(1);
  for (const int index : {2, 3, 4}) cluster.GetNode(index).is_disk_stalled = false;
  cluster.RunFor(1s);
  EXPECT_LT(cluster.GetCommittedCount(0), 1);
  cluster.drops_message = [](int, int, const auto&) { return false; };
  cluster.RunFor(12s);
  EXPECT_EQ(cluster.GetCommittedCount(0), 1);
}

TEST(KeyDecisionTest, VotesAreErasedOnlyWithTheirConversationWhileTheHoldersAreAbsent) {
  TestCluster cluster(6);
  cluster.api_metadata = R"({"metadata": {"conversation": "matter"}})";
  const std::string id = CreateRecordOnLastNodes(cluster);
  cluster.RestartOnly({0, 1, 2});
  cluster.RunFor(6s);
  const auto delete_conversation = [&](const char* conversation) {
    const DeleteCall call{.principal = "ann", .conversation = conversation};
    EXPECT_FALSE(GetErrorCode(cluster.Call(0, call)));
  };
  delete_conversation("");
  EXPECT_EQ(FindKey(cluster, 1, "key").response_id, id);
  delete_conversation("matter");
  EXPECT_FALSE(FindKey(cluster, 1, "key").response_id);
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.CountSummaries(), 3);
}

TEST(KeyDecisionTest, OneOfSimultaneousRecordsIsCommitted) {
  TestCluster cluster(6);
  for (int index = 0; index < 6; ++index) cluster.GetNode(index).is_disk_stalled = true;
  for (int index = 0; index < 6; ++index) cluster.CreateRecord(index, 1, "key");
  for (int index = 0; index < 6; ++index) cluster.GetNode(index).is_disk_stalled = false;
  cluster.RunFor(500ms);
  std::set<std::string> delivered_ids;
  for (int index = 0; index < 6; ++index) {
    const auto committed = cluster.FindLastEvent<RecordCommitted>(index);
    const auto superseded = cluster.FindLastEvent<RecordSuperseded>(index);
    delivered_ids.insert(committed ? committed->response_id
                                   : superseded.value().decided_response_id);
  }
  EXPECT_THAT(delivered_ids, ElementsAre(FindKey(cluster, 0, "key").response_id.value()));
}

TEST(KeyDecisionTest, AcceptedRecordWinsAlthoughNoStoreLearnedTheDecision) {
  TestCluster cluster(3);
  cluster.drops_message = [](int, int, const wire::ReplicationMessage& message) {
    return message.key_vote_request().key_vote().is_decided();
  };
  cluster.Partition({0, 1, 1});
  const std::string id = cluster.CreateRecord(2, 1, "key");
  cluster.RunFor(100ms);
  ASSERT_EQ(cluster.GetCommittedCount(2), 1);
  cluster.Partition({0, 0, 1});
  cluster.CreateRecord(0, 1, "key");
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.FindLastEvent<RecordSuperseded>(0).value().decided_response_id, id);
}

TEST(KeyDecisionTest, DecisionDoesNotWaitForASlowMinority) {
  TestCluster cluster(6);
  cluster.drops_message = [](int sender, int, const wire::ReplicationMessage& message) {
    return sender >= 4 && message.has_key_vote_reply();
  };
  cluster.CreateRecord(0, 1, "key");
  cluster.RunFor(kTickInterval);
  EXPECT_EQ(cluster.GetCommittedCount(0), 1);
}

TEST(KeyDecisionTest, RecordWithoutAMajorityFails) {
  TestCluster cluster(5);
  cluster.Partition({0, 0, 0, 1, 1});
  cluster.CreateRecord(4, 1, "key");
  cluster.RunFor(16s);
  EXPECT_FALSE(cluster.FindLastEvent<RecordCommitted>(4));
  EXPECT_EQ(cluster.FindLastEvent<RecordFailed>(4).value().error.code, ErrorCode::kUnavailable);
}

TEST(KeyDecisionTest, EmptiedStoresLearnTheKeysAgain) {
  TestCluster cluster(6);
  std::vector<std::string> ids(40);
  for (int index = 0; index < std::ssize(ids); ++index) {
    ids[index] = cluster.CreateRecord(index % 6, 1, std::to_string(index));
    cluster.RunFor(kTickInterval);
    cluster.GetReplication(index % 6).CloseRecord(ids[index]);
  }
  for (int index = 0; index < 3; ++index) {
    cluster.RestartWithEmptyDisk(index);
    cluster.RunFor(8s);
  }
  EXPECT_EQ(cluster.CountSummaries(), 6 * std::ssize(ids));
  cluster.Partition({0, 0, 0, 1, 1, 1});
  for (int index = 0; index < std::ssize(ids); ++index)
    EXPECT_EQ(FindKey(cluster, 0, std::to_string(index)).response_id, ids[index]);
}

TEST(KeyDecisionTest, ReleasedCopyKeepsItsVote) {
  TestCluster cluster(4);
  const std::string id = cluster.CreateRecord(0, 1, "key");
  cluster.RunFor(100ms);
  cluster.GetReplication(0).CloseRecord(id);
  cluster.RunFor(1s);
  cluster.Crash(0);
  cluster.RunFor(5s);
  cluster.Start(0);
  cluster.RunFor(5s);
  ASSERT_THAT(cluster.ListHolders(id), ElementsAre(1, 2, 3));
  const wire::RecordMetadata metadata =
      cluster.GetNode(0).store->LoadSnapshot().records.at(0).metadata();
  EXPECT_EQ(metadata.idempotency_key(), "key");
  EXPECT_TRUE(metadata.key_vote().is_decided());
}

TEST(KeyDecisionTest, DeletionPurgeAndExpiryEraseTheVotes) {
  for (const std::string_view cause : {"deletion", "purge", "expiry"}) {
    TestCluster cluster(6);
    cluster.creates_temporary_records = cause == "expiry";
    const std::string id = CreateRecordOnLastNodes(cluster);
    EXPECT_EQ(cluster.CountSummaries(), 6);
    if (cause == "deletion") cluster.Call(0, DeleteCall{id, "ann"});
    if (cause == "purge") {
      cluster.Call(0, ChangeRegistryCall{.build_change = [](const RegistryReader&) {
                     return RegistryChange{.purged_principals = {"ann"}};
                   }});
    }
    cluster.RunFor(cause == "expiry" ? 25s : 2s);
    EXPECT_EQ(cluster.CountSummaries(), 0) << cause;
    EXPECT_FALSE(FindKey(cluster, 0, "key").response_id) << cause;
  }
}

TEST(KeyDecisionTest, VotesLastWhileATemporaryRecordIsDelivered) {
  TestCluster cluster(6);
  cluster.creates_temporary_records = true;
  const std::string id = CreateRecordOnLastNodes(cluster);
  cluster.StartCall(5, RetainRecordCall{id});
  cluster.RunFor(40s);
  cluster.Partition({0, 0, 0, 1, 1, 1});
  EXPECT_EQ(FindKey(cluster, 0, "key").response_id, id);
}

}  // namespace
}  // namespace seqsplit
