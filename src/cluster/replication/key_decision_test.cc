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

std::vector<std::string> ListIds(TestCluster& cluster, int index, int limit = 10) {
  const ClientEvent event =
      cluster.Call(index, ListRecordsCall{.principal = "ann", .limit = limit});
  std::vector<std::string> ids;
  for (const RecordListEntry& record : std::get<RecordsListed>(event).records)
    ids.push_back(record.response_id);
  return ids;
}

// Requires that every store has replied to the holders of the key's other record.
void ExpectOnlyResponseIsListedAndItsDeletionErasesAll(TestCluster& cluster,
                                                       const std::string& id) {
  cluster.sent_message_counts.clear();
  EXPECT_THAT(ListIds(cluster, 1), ElementsAre(id));
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.sent_message_counts[wire::ReplicationMessage::kKeyVoteRequest], 0);
  EXPECT_EQ(FindKey(cluster, 1, "key").response_id, id);
  ASSERT_FALSE(GetErrorCode(cluster.Call(1, DeleteCall{id, "ann"})));
  cluster.RunFor(16s);
  EXPECT_EQ(cluster.CountSummaries(), 0);
}

TEST(KeyDecisionTest, LosingRecordIsUnlistedIfItsHolderReturnsAfterRestartsOrAJoin) {
  for (const bool adds_node : {false, true}) {
    TestCluster cluster(3);
    cluster.Partition({0, 0, 1});
    const std::string first_id = cluster.CreateRecord(2, 1, "key");
    cluster.RunFor(2s);
    cluster.Crash(2);
    const std::string retry_id = cluster.CreateRecord(0, 1, "key");
    cluster.RunFor(1s);
    ASSERT_EQ(cluster.GetCommittedCount(0), 1);
    cluster.Partition({0, 0, 0});
    if (adds_node) {
      cluster.AddNode(/*side=*/0);
    } else {
      cluster.RestartOnly({0, 1});
    }
    cluster.RunFor(5s);
    cluster.Start(2);
    cluster.RunFor(25s);
    EXPECT_THAT(cluster.ListHolders(retry_id), SizeIs(3));
    EXPECT_THAT(cluster.ListHolders(first_id), SizeIs(3));
    ExpectOnlyResponseIsListedAndItsDeletionErasesAll(cluster, retry_id);
  }
}

TEST(KeyDecisionTest, LosingRecordIsUnlistedAfterItsGatewayCrashedOrLostItsClient) {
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
    EXPECT_THAT(ListIds(cluster, 1), ElementsAre(retry_id));
    EXPECT_THAT(cluster.ListHolders(retry_id), SizeIs(3));
    cluster.RunFor(10s);  // For the holder of the repaired copy.
    ExpectOnlyResponseIsListedAndItsDeletionErasesAll(cluster, retry_id);
  }
}

// Leaves a record of gateway 4 with the key "key" that only the first `acceptor_count` of the nodes
// 4, 3, 2 and so on have accepted, and of which no store knows a decision.
std::string CreateUndecidedRecord(TestCluster& cluster, int acceptor_count) {
  cluster.drops_message = [=](int, int receiver, const wire::ReplicationMessage& message) {
    const wire::KeyVote& vote = message.key_vote_request().key_vote();
    return vote.is_decided() || (vote.accepted_ballot() > 0 && receiver < 5 - acceptor_count);
  };
  const std::string id = cluster.CreateRecord(4, 2, "key");
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetCommittedCount(4), acceptor_count >= 3 ? 2 : -1);
  cluster.GetReplication(4).CloseRecord(id);
  cluster.drops_message = [](int, int, const auto&) { return false; };
  return id;
}

TEST(KeyDecisionTest, LosingRecordIsFoundOnlyByItsId) {
  for (const int acceptor_count : {0, 2}) {
    TestCluster cluster(5);
    const std::string first_id = CreateUndecidedRecord(cluster, acceptor_count);
    cluster.Partition({0, 0, 0, 1, 1});
    const std::string retry_id = cluster.CreateRecord(0, 1, "key");
    cluster.RunFor(1s);
    ASSERT_EQ(cluster.GetCommittedCount(0), 1);
    cluster.Partition({0, 0, 0, 0, 0});
    cluster.RunFor(2s);
    ASSERT_THAT(cluster.ListHolders(first_id), testing::Not(IsEmpty()));
    EXPECT_THAT(ListIds(cluster, 1), ElementsAre(retry_id));
    EXPECT_THAT(ListIds(cluster, 1, 1), ElementsAre(retry_id));
    for (int read_index = 0; read_index < 2; ++read_index) {
      EXPECT_FALSE(GetErrorCode(cluster.Call(3, ReadRecordCall{first_id, "ann"})));
      EXPECT_EQ(FindKey(cluster, 3, "key").response_id, retry_id);
      cluster.RunFor(20s);
      EXPECT_THAT(ListIds(cluster, 1), ElementsAre(retry_id));
    }
    EXPECT_THAT(cluster.ListHolders(retry_id), SizeIs(3));
  }
}

TEST(KeyDecisionTest, LosingRecordIsNotListedAfterTheResponseIsDeleted) {
  TestCluster cluster(5);
  CreateUndecidedRecord(cluster, 0);
  cluster.Partition({0, 0, 0, 1, 1});
  const std::string retry_id = cluster.CreateRecord(0, 1, "key");
  cluster.RunFor(1s);
  ASSERT_FALSE(GetErrorCode(cluster.Call(0, DeleteCall{retry_id, "ann"})));
  cluster.Partition({0, 0, 0, 0, 0});
  cluster.RunFor(20s);
  EXPECT_THAT(ListIds(cluster, 1), IsEmpty());
}

TEST(KeyDecisionTest, DeletionErasesEarlierAttemptsButNotTheKeysNextResponse) {
  for (const int acceptor_count : {0, 2}) {
    TestCluster cluster(5);
    const std::string first_id = CreateUndecidedRecord(cluster, acceptor_count);
    cluster.Partition({0, 0, 0, 1, 1});
    const std::string retry_id = cluster.CreateRecord(0, 1, "key");
    cluster.RunFor(1s);
    ASSERT_FALSE(GetErrorCode(cluster.Call(0, DeleteCall{retry_id, "ann"})));
    cluster.Partition({0, 0, 0, 0, 0});
    cluster.RunFor(1s);
    EXPECT_EQ(GetErrorCode(cluster.Call(3, ReadRecordCall{first_id, "ann"})), ErrorCode::kNotFound);
    EXPECT_FALSE(FindKey(cluster, 3, "key").response_id);
    const std::string next_id = cluster.CreateRecord(3, 1, "key");
    cluster.RunFor(20s);
    EXPECT_THAT(ListIds(cluster, 1), ElementsAre(next_id));
    EXPECT_THAT(cluster.ListHolders(first_id), IsEmpty());
  }
}

TEST(KeyDecisionTest, DeliveredRecordIsKeptAlthoughNoStoreLearnedTheDecision) {
  for (const bool is_read : {false, true}) {
    TestCluster cluster(5);
    const std::string id = CreateUndecidedRecord(cluster, 3);
    cluster.RunFor(1s);
    // One acceptor remains.
    for (const int index : {3, 4}) cluster.Crash(index);
    cluster.RunFor(1s);
    const auto check_resume = [&](int index) {
      cluster.GetReplication(index).OpenRecord(id);
      EXPECT_THAT(ListIds(cluster, index), ElementsAre(id));
      cluster.RunFor(1s);
      EXPECT_EQ(cluster.GetCommittedCount(index), 2);
    };
    if (is_read) check_resume(0);
    cluster.RunFor(20s);
    cluster.sent_message_counts.clear();
    check_resume(1);
    EXPECT_EQ(cluster.sent_message_counts[wire::ReplicationMessage::kKeyVoteRequest], 0);
  }
}

TEST(KeyDecisionTest, RecordWithoutARetryBecomesTheResponseOfItsKey) {
  for (const bool is_read : {false, true}) {
    TestCluster cluster(5);
    const std::string id = CreateUndecidedRecord(cluster, 0);
    if (is_read) {
      EXPECT_FALSE(GetErrorCode(cluster.Call(0, ReadRecordCall{id, "ann"})));
    } else {
      cluster.RunFor(20s);
    }
    cluster.Partition({0, 0, 0, 1, 1});
    cluster.CreateRecord(0, 1, "key");
    cluster.RunFor(1s);
    EXPECT_EQ(cluster.FindLastEvent<RecordSuperseded>(0).value().decided_response_id, id);
  }
}

// Returns the ID of a delivered record with the key "key", of whose votes node 0 has none.
std::string CreateRecordWithoutFounderVote(TestCluster& cluster) {
  cluster.drops_message = [](int, int receiver, const wire::ReplicationMessage& message) {
    return receiver == 0 && message.has_key_vote_request();
  };
  const std::string id = cluster.CreateRecord(1, 2, "key");
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetCommittedCount(1), 2);
  cluster.GetReplication(1).CloseRecord(id);
  cluster.drops_message = [](int, int, const auto&) { return false; };
  return id;
}

TEST(KeyDecisionTest, DeliveredRecordIsKeptAfterAllItsAcceptorsAreEmptied) {
  TestCluster cluster(3);
  const std::string id = CreateRecordWithoutFounderVote(cluster);
  for (const int index : {1, 2}) cluster.RestartWithEmptyDisk(index);
  cluster.RunFor(25s);
  EXPECT_THAT(ListIds(cluster, 1), ElementsAre(id));
  EXPECT_FALSE(GetErrorCode(cluster.Call(1, ReadRecordCall{id, "ann"})));
  EXPECT_EQ(FindKey(cluster, 1, "key").response_id, id);
}

TEST(KeyDecisionTest, DeliveredRecordIsKeptAfterASnapshotHasGivenItsKeyASecondResponse) {
  TestCluster cluster(3);
  const std::string id = CreateRecordWithoutFounderVote(cluster);
  cluster.RestartOnly({});
  cluster.ExecuteOperation(1, EraseStoredRecord{id});
  cluster.RestartOnly({0, 1});
  cluster.RunFor(2s);
  cluster.CreateRecord(0, 1, "key");
  cluster.RunFor(25s);
  ASSERT_EQ(cluster.GetCommittedCount(0), 1);
  cluster.Start(2);
  cluster.RunFor(8s);
  EXPECT_THAT(cluster.ListHolders(id), SizeIs(3));
  EXPECT_FALSE(GetErrorCode(cluster.Call(1, ReadRecordCall{id, "ann"})));
}

TEST(KeyDecisionTest, DeliveredRecordIsKeptAfterSnapshotsOfAllItsAcceptors) {
  TestCluster cluster(3);
  const std::string id = CreateRecordWithoutFounderVote(cluster);
  cluster.Partition({0, 1, 1});
  for (const int index : {1, 2}) cluster.Crash(index);
  for (const int index : {1, 2}) cluster.ExecuteOperation(index, EraseStoredRecord{id});
  for (const int index : {1, 2}) cluster.Start(index);
  cluster.RunFor(3s);
  cluster.CreateRecord(2, 1, "key");
  cluster.RunFor(1s);
  ASSERT_TRUE(cluster.ReadCopy(0, id));
  cluster.Partition({0, 0, 0});
  cluster.RunFor(25s);
  EXPECT_THAT(cluster.ListHolders(id), SizeIs(3));
  EXPECT_FALSE(GetErrorCode(cluster.Call(1, ReadRecordCall{id, "ann"})));
}

// As from Catalog::RaiseRegistryVersions. Requires that the first four nodes are not running.
void SaveVersionOffset(TestCluster& cluster) {
  wire::CatalogEntry offset;
  offset.set_key("cluster/version_offset");
  offset.set_is_tombstone(true);
  offset.set_version(cluster.unix_ms);
  for (int index = 0; index < 4; ++index)
    cluster.ExecuteOperation(index, SaveCatalogEntries{{offset}});
}

TEST(KeyDecisionTest, DeliveredRecordIsKeptAfterARestoreHasLostItsVotes) {
  for (const bool was_restored : {false, true}) {
    TestCluster cluster(5);
    if (was_restored) {
      cluster.RunFor(10s);  // Exceeds the time between the restores.
      cluster.RestartOnly({});
      SaveVersionOffset(cluster);
      cluster.RestartOnly({0, 1, 2, 3, 4});
      cluster.RunFor(3s);
    }
    const std::string id = CreateUndecidedRecord(cluster, 3);
    cluster.RestartOnly({});
    SaveVersionOffset(cluster);
    for (int index = 0; index < 4; ++index) cluster.ExecuteOperation(index, EraseStoredRecord{id});
    cluster.drops_message = [](int sender, int, const wire::ReplicationMessage& message) {
      return sender == 4 && message.is_repair() && !message.has_list_reply();
    };
    cluster.RestartOnly({0, 1, 2, 3});
    cluster.RunFor(3s);
    const std::string second_id = cluster.CreateRecord(0, 1, "key");
    cluster.RunFor(1s);
    ASSERT_EQ(cluster.GetCommittedCount(0), 1);
    cluster.Start(4);
    cluster.RunFor(20s);
    EXPECT_THAT(ListIds(cluster, 0), ElementsAre(second_id, id));
    EXPECT_FALSE(GetErrorCode(cluster.Call(0, ReadRecordCall{id, "ann"})));
  }
}

TEST(KeyDecisionTest, DeliveredRecordIsKeptByAMajorityWithAJoinedStoreThatLacksItsVotes) {
  TestCluster cluster(3);
  cluster.drops_message = [](int, int receiver, const wire::ReplicationMessage& message) {
    return receiver == 0 && message.has_key_vote_request();
  };
  const std::string id = cluster.CreateRecord(1, 2, "key");
  cluster.RunFor(100ms);
  ASSERT_EQ(cluster.GetCommittedCount(1), 2);
  cluster.GetReplication(1).CloseRecord(id);
  cluster.Crash(0);
  cluster.drops_message = [](int sender, int receiver, const wire::ReplicationMessage& message) {
    return sender != 0 && receiver == 3 &&
           (message.has_key_vote_request() || message.has_write_request());
  };
  cluster.AddNode(/*side=*/0);
  cluster.RunFor(5s);
  cluster.Partition({0, 1, 1, 0});
  cluster.Start(0);
  cluster.RunFor(8s);
  ASSERT_TRUE(cluster.GetReplication(0).HasLease());
  EXPECT_THAT(ListIds(cluster, 0), ElementsAre(id));
  EXPECT_NE(GetErrorCode(cluster.Call(0, ReadRecordCall{id, "ann"})), ErrorCode::kNotFound);
  cluster.RunFor(20s);
  cluster.drops_message = [](int, int, const auto&) { return false; };
  cluster.Partition({0, 0, 0, 0});
  cluster.RunFor(5s);
  EXPECT_FALSE(GetErrorCode(cluster.Call(1, ReadRecordCall{id, "ann"})));
}

TEST(KeyDecisionTest, KeyGetsNoSecondResponseFromAMajorityWithAJoinedStore) {
  TestCluster cluster(3);
  cluster.Crash(0);
  cluster.RunFor(2s);
  cluster.CreateRecord(1, 1, "key");
  cluster.RunFor(1s);
  ASSERT_EQ(cluster.GetCommittedCount(1), 1);
  cluster.drops_message = [](int sender, int receiver, const wire::ReplicationMessage& message) {
    return sender != 0 && receiver == 3 &&
           (message.has_key_vote_request() || message.has_write_request());
  };
  cluster.AddNode(/*side=*/0);
  cluster.RunFor(5s);
  cluster.Partition({0, 1, 1, 0});
  cluster.Start(0);
  cluster.RunFor(8s);
  cluster.CreateRecord(0, 1, "key");
  cluster.RunFor(2s);
  EXPECT_EQ(cluster.GetCommittedCount(0), -1);
}

TEST(KeyDecisionTest, KeysAreServedWithoutTheFounderWhileAJoinedStoreAwaitsItsVotes) {
  TestCluster cluster(3);
  cluster.CreateRecord(1, 1, "key");
  cluster.RunFor(1s);
  cluster.drops_message = [](int, int, const wire::ReplicationMessage& message) {
    return message.has_key_offer_request();
  };
  cluster.AddNode(/*side=*/0);
  cluster.RunFor(8s);
  cluster.Crash(0);
  cluster.RunFor(2s);
  ASSERT_TRUE(cluster.GetReplication(3).DescribeStatus()["lacks_key_votes"]);
  cluster.CreateRecord(2, 1, "new key");
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetCommittedCount(2), 1);
  cluster.drops_message = [](int, int, const auto&) { return false; };
  cluster.RunFor(11s);
  EXPECT_FALSE(cluster.GetReplication(3).DescribeStatus()["lacks_key_votes"]);
  cluster.RestartOnly({0, 3});
  cluster.RunFor(3s);
  cluster.CreateRecord(3, 1, "third key");
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetCommittedCount(3), 1);
}

TEST(KeyDecisionTest, LosingRecordIsDeletedOnlyOnceEveryStoreReplies) {
  TestCluster cluster(5);
  const std::string id = CreateUndecidedRecord(cluster, 0);
  const std::string retry_id = cluster.CreateRecord(1, 1, "key");
  cluster.RunFor(1s);
  cluster.Crash(0);
  cluster.AddNode(/*side=*/0);
  cluster.RunFor(20s);
  EXPECT_THAT(ListIds(cluster, 1), ElementsAre(retry_id));
  ASSERT_FALSE(GetErrorCode(cluster.Call(1, DeleteCall{retry_id, "ann"})));
  cluster.RunFor(10s);
  EXPECT_THAT(cluster.ListHolders(id), testing::Not(IsEmpty()));
  EXPECT_THAT(ListIds(cluster, 1), IsEmpty());
  cluster.Start(0);
  cluster.RunFor(10s);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

// Releases up to 0.2.2 could deliver a record that had lost its key.
TEST(KeyDecisionTest, LosingRecordOfAnEarlierReleaseIsKept) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateClosedRecord(0, 1);
  cluster.CreateRecord(0, 1, "key");
  cluster.RunFor(1s);
  cluster.RestartOnly({});
  for (int index = 0; index < 3; ++index) {
    WriteStoredRecord write;
    write.request.set_response_id(id);
    *write.request.mutable_copy() = cluster.ReadCopy(index, id).value();
    write.request.mutable_copy()->mutable_metadata()->set_idempotency_key("key");
    cluster.ExecuteOperation(index, EraseStoredRecord{id});
    cluster.ExecuteOperation(index, write);
  }
  cluster.RestartOnly({0, 1, 2});
  cluster.RunFor(20s);
  EXPECT_THAT(ListIds(cluster, 0), testing::Contains(id));
  EXPECT_FALSE(GetErrorCode(cluster.Call(0, ReadRecordCall{id, "ann"})));
}

TEST(KeyDecisionTest, EmptiedStoreDoesNotCountUntilItHasItsVotesAgain) {
  for (const bool receives_votes : {false, true}) {
    TestCluster cluster(7);
    cluster.drops_message = [](int, int receiver, const wire::ReplicationMessage& message) {
      return receiver < 5 && message.has_write_request();
    };
    cluster.RestartOnly({3, 4, 5, 6});
    cluster.RunFor(2s);
    const std::string id = cluster.CreateRecord(6, 1, "key");
    cluster.RunFor(1s);
    ASSERT_EQ(cluster.GetCommittedCount(6), 1);
    // Of the nodes that know the key, only 4 returns, and it has no copy.
    cluster.RestartOnly({0, 1, 2, 4});
    cluster.drops_message = [=](int, int, const wire::ReplicationMessage& message) {
      return !receives_votes && message.has_key_vote_request() && message.is_repair();
    };
    cluster.RestartWithEmptyDisk(3);
    cluster.RunFor(8s);
    ASSERT_TRUE(cluster.GetReplication(3).DescribeStatus()["is_voting"]);
    cluster.Crash(4);
    cluster.RunFor(2s);
    cluster.CreateRecord(0, 1, "key");
    cluster.CreateRecord(1, 1, "new key");
    cluster.RunFor(2s);
    EXPECT_EQ(cluster.GetCommittedCount(0), -1);
    EXPECT_EQ(cluster.GetCommittedCount(1), receives_votes ? 1 : -1);
    if (!receives_votes) {
      cluster.drops_message = [](int, int, const auto&) { return false; };
      cluster.Start(4);
      cluster.RunFor(11s);
      EXPECT_FALSE(cluster.GetReplication(3).DescribeStatus()["lacks_key_votes"]);
    } else {
      EXPECT_EQ(cluster.FindLastEvent<RecordSuperseded>(0).value().decided_response_id, id);
    }
  }
}

TEST(KeyDecisionTest, StoresThatAllLackVotesCountOnceTheyHaveEachOthers) {
  TestCluster cluster(3);
  cluster.RestartOnly({});
  for (int index = 0; index < 3; ++index) {
    cluster.EditStoreState(index, [](wire::StoreState& state) {
      state.set_disk_id(state.disk_id() + 2);
      state.mutable_voter()->clear_peer_positions();
      state.mutable_voter()->set_needs_catch_up(true);
    });
  }
  cluster.RestartOnly({0, 1, 2});
  cluster.RunFor(6s);
  cluster.CreateRecord(0, 1, "key");
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetCommittedCount(0), 1);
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
      cluster.GetNode(0).store->LoadSnapshot().records.Unpack(0).metadata();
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

TEST(KeyDecisionTest, VotesExpireWithAResumedRecord) {
  for (const bool crashes_gateway : {false, true}) {
    TestCluster cluster(6, /*retention_period=*/60s);
    const std::string id = CreateRecordOnLastNodes(cluster);
    cluster.drops_message = [](int, int receiver, const wire::ReplicationMessage& message) {
      return receiver < 3 && !message.write_request().copy().header().empty();
    };
    cluster.RunFor(20s);
    cluster.GetReplication(5).OpenRecord(id);
    cluster.RunFor(9s);
    cluster.AppendTokens(5, id, 1, 2);
    cluster.RunFor(100ms);
    ASSERT_THAT(cluster.ListHolders(id, 2), ElementsAre(3, 4, 5));
    crashes_gateway ? cluster.Crash(5) : cluster.GetReplication(5).CloseRecord(id);
    cluster.Partition({0, 0, 0, 1, 1, 1});
    if (crashes_gateway) cluster.Start(5);
    cluster.RunFor(59s);
    EXPECT_EQ(FindKey(cluster, 0, "key").response_id, id);
    cluster.Partition({0, 0, 0, 0, 0, 0});
    cluster.RunFor(5s);
    EXPECT_EQ(cluster.CountSummaries(), 0);
  }
}

TEST(KeyDecisionTest, ReplayOfAFinishedRecordDoesNotDelayItsExpiry) {
  TestCluster cluster(3, /*retention_period=*/60s);
  const std::string id = cluster.CreateRecord(0, 1, "key");
  cluster.GetReplication(0).AppendTokens(id, std::vector{MakeTestToken(1, /*is_last=*/true)});
  for (int replay_index = 0; replay_index < 10; ++replay_index) {
    cluster.RunFor(3s);
    cluster.GetReplication(0).OpenRecord(id);
  }
  cluster.GetReplication(0).CloseRecord(id);
  cluster.RunFor(34s);
  EXPECT_EQ(cluster.CountSummaries(), 0);
}

}  // namespace
}  // namespace seqsplit
