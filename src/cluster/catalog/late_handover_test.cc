#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::IsSupersetOf;
using testing::Key;

// Node 0 is the founder, nodes 2 to 4 are removed after the backups, and node 5 joins before that.
class LateHandoverTest : public testing::Test {
 protected:
  void SaveBackups(int node_count = 5) {
    for (int index = 0; index < node_count; ++index)
      backups_.push_back(cluster_.GetNode(index).store->CopyToMemory().value());
  }

  void RemoveNodes() {
    for (const int index : {2, 3, 4}) {
      const WriteRegistryCall removal{fmt::format("removed/{}", index), "new secret"};
      ASSERT_FALSE(GetErrorCode(cluster_.Call(0, removal)));
      cluster_.Crash(index);
      cluster_.RunFor(2s);
    }
  }

  void RestoreBackups(const std::vector<int>& indexes) {
    cluster_.RestartOnly({});
    for (const int index : indexes) {
      cluster_.GetNode(index).store = backups_[index]->CopyToMemory().value();
      cluster_.EditStoreState(index, AnnounceBackup);
    }
  }

  std::string CreateRecordOnRemovedNodes() {
    cluster_.Partition({0, 0, 1, 1, 1, 0});
    const std::string response_id = cluster_.CreateRecord(2, 3, "key");
    cluster_.RunFor(1s);
    cluster_.GetReplication(2).CloseRecord(response_id);
    cluster_.RunFor(1s);
    EXPECT_THAT(cluster_.ListHolders(response_id), ElementsAre(2, 3, 4));
    return response_id;
  }

  void RestoreWithoutLaterMember() {
    SaveBackups();
    cluster_.AddNode(0);
    cluster_.RunFor(5s);
    RemoveNodes();
    RestoreBackups({0, 1, 2, 3, 4});
  }

  // Nodes 2 to 4 then catch up before nodes 0 and 1.
  void StartRestoredNodes() {
    RestoreWithoutLaterMember();
    cluster_.RestartOnly({2, 3, 4});
    cluster_.RunFor(5s);
    for (const int index : {0, 1}) cluster_.Start(index);
  }

  // The removed nodes alone are then a majority that has run for `duration`.
  void ServeOnRemovedNodes(Duration duration) {
    StartRestoredNodes();
    cluster_.RunFor(8s);
    cluster_.RestartOnly({2, 3, 4});
    cluster_.RunFor(duration);
  }

  void StartRemainingMembers() {
    cluster_.RestartOnly({0, 1, 5});
    cluster_.Partition({0, 0, 1, 1, 1, 0});
    cluster_.RunFor(10s);
  }

  // Returns a record from after the restore, once node 5 has brought the removals back.
  std::string ReturnLaterMember() {
    RestoreWithoutLaterMember();
    cluster_.RestartOnly({0, 1, 2, 3, 4});
    cluster_.RunFor(8s);
    const std::string response_id = CreateRecordOnRemovedNodes();
    cluster_.RestartOnly({0, 1, 5});
    cluster_.RunFor(10s);
    return response_id;
  }

  // The transport tells a node of its removal, and drops its replication messages.
  void StartRemovedNodes(bool drops_replication_messages = false) {
    cluster_.Partition({0, 0, 0, 0, 0, 0});
    cluster_.drops_message = [=](int sender, int receiver,
                                 const wire::ReplicationMessage& message) {
      EXPECT_FALSE(receiver >= 2 && receiver <= 4 &&
                   message.SerializeAsString().contains("new secret"));
      return drops_replication_messages && sender >= 2 && sender <= 4 && message.ByteSizeLong() > 0;
    };
    for (const int index : {2, 3, 4}) {
      cluster_.Start(index);
      cluster_.GetReplication(index).SetPeerIdentities(
          {.removed_nodes = {TestCluster::GetName(index)}});
    }
    cluster_.RunFor(10s);
  }

  std::optional<ErrorCode> ReadErrorCode(const std::string& response_id) {
    return GetErrorCode(cluster_.Call(0, ReadRecordCall{response_id, "ann"}));
  }

  KeyFingerprints ListPendingHandovers() {
    return cluster_.GetReplication(0).ListPendingHandovers();
  }

  TestCluster cluster_{5};
  std::vector<std::unique_ptr<RecordStore>> backups_;
};

TEST_F(LateHandoverTest, RecordFromAfterTheRestoreIsUnavailableUntilItsRemovedHoldersSendIt) {
  const std::string response_id = ReturnLaterMember();
  EXPECT_THAT(ListPendingHandovers(), ElementsAre(Key("2"), Key("3"), Key("4")));
  EXPECT_EQ(ReadErrorCode(response_id), ErrorCode::kUnavailable);
  StartRemovedNodes();
  EXPECT_THAT(ListPendingHandovers(), IsEmpty());
  cluster_.RunFor(20s);  // A record without its key's decision is deleted after 15 s.
  EXPECT_EQ(FindKey(cluster_, 1, "key").response_id, response_id);
  EXPECT_THAT(cluster_.ListHolders(response_id, 3), IsSupersetOf({0, 1, 5}));
  EXPECT_EQ(ReadErrorCode(response_id), std::nullopt);
  EXPECT_EQ(ReadErrorCode("resp_x"), ErrorCode::kNotFound);
  EXPECT_THAT(cluster_.GetReplication(0).DescribeStatus()["voters"].get<std::vector<NodeId>>(),
              testing::UnorderedElementsAre("0", "1", "5"));
}

TEST_F(LateHandoverTest, RecordThatWasDeletedMeanwhileDoesNotReturn) {
  const std::string response_id = ReturnLaterMember();
  ChangeRegistryCall purge{.build_change = [](const RegistryReader&) {
    return RegistryChange{.purged_principals = {"ann"}};
  }};
  ASSERT_FALSE(GetErrorCode(cluster_.Call(0, purge)));
  StartRemovedNodes();
  EXPECT_THAT(ListPendingHandovers(), IsEmpty());
  for (const int index : {0, 1, 5}) EXPECT_FALSE(cluster_.ReadCopy(index, response_id));
}

TEST_F(LateHandoverTest, DeletionOfAllRecordsAfterTheHandoverCoversOneWithALaterClusterTime) {
  ServeOnRemovedNodes(60s);
  const std::string response_id = CreateRecordOnRemovedNodes();
  StartRemainingMembers();
  StartRemovedNodes(/*drops_replication_messages=*/true);
  ASSERT_EQ(ReadErrorCode(response_id), std::nullopt);
  ASSERT_FALSE(GetErrorCode(cluster_.Call(0, DeleteCall{.principal = "ann", .conversation = ""})));
  EXPECT_EQ(ReadErrorCode(response_id), ErrorCode::kNotFound);
}

TEST_F(LateHandoverTest, ShortCopyIsNeitherReadNorCancelledUntilTheHandoverEnds) {
  StartRestoredNodes();
  cluster_.RunFor(8s);
  const std::string response_id = cluster_.CreateRecord(0, 2);
  cluster_.RestartOnly({2, 3, 4});
  cluster_.RunFor(10s);
  cluster_.GetReplication(2).OpenRecord(response_id);
  cluster_.RunFor(2s);
  cluster_.AppendTokens(2, response_id, 2, 5);
  cluster_.RunFor(1s);
  ASSERT_EQ(cluster_.GetCommittedCount(2), 5);
  StartRemainingMembers();
  EXPECT_EQ(ReadErrorCode(response_id), ErrorCode::kUnavailable);
  EXPECT_EQ(GetErrorCode(cluster_.Call(0, CancelCall{response_id, "ann"})),
            ErrorCode::kUnavailable);
  const std::string later_id = cluster_.CreateRecord(1, 2);
  EXPECT_EQ(ReadErrorCode(later_id), std::nullopt);
  EXPECT_EQ(GetErrorCode(cluster_.Call(0, CancelCall{later_id, "ann"})), std::nullopt);
  StartRemovedNodes();
  const ClientEvent event = cluster_.Call(0, ReadRecordCall{response_id, "ann"});
  EXPECT_EQ(std::get<RecordRead>(event).tokens.size(), 5);
}

TEST_F(LateHandoverTest, IsPendingIfTheRestoredMembersStoppedBeforeTheirCatchUp) {
  StartRestoredNodes();
  cluster_.drops_message = [](int, int receiver, const wire::ReplicationMessage& message) {
    return receiver < 2 && message.SerializeAsString().contains(kRestoredMemberKeyPrefix);
  };
  cluster_.RunFor(2s);
  for (const int index : {0, 1}) cluster_.Crash(index);
  cluster_.drops_message = [](int, int, const auto&) { return false; };
  cluster_.RunFor(5s);
  ASSERT_TRUE(cluster_.GetReplication(2).CanCommit());
  const std::string response_id = CreateRecordOnRemovedNodes();
  cluster_.RestartOnly({0, 5});
  cluster_.RunFor(2s);
  EXPECT_THAT(ListPendingHandovers(), testing::SizeIs(3));
  StartRemainingMembers();
  StartRemovedNodes();
  EXPECT_EQ(ReadErrorCode(response_id), std::nullopt);
}

// Nodes 5 to 7 are members in the backups too, and nodes 0, 1 and 8 survive as a majority.
class SurvivingMajorityTest : public LateHandoverTest {
 protected:
  SurvivingMajorityTest() {
    for (int count = 0; count < 4; ++count) cluster_.AddNode(0);
    cluster_.RunFor(10s);
    SaveBackups(/*node_count=*/8);
    RemoveNodes();
  }

  void RemoveAbsentNode(int index, bool accepts_record_loss) {
    const auto build_change = [=](const RegistryReader&) {
      return RegistryChange{.writes = {{fmt::format("removed/{}", index), "new secret"}},
                            .accepts_record_loss = accepts_record_loss};
    };
    ASSERT_FALSE(GetErrorCode(cluster_.Call(0, ChangeRegistryCall{.build_change = build_change})));
    cluster_.RunFor(10s);
  }

  void StartRestoredMembers(const std::vector<int>& indexes) {
    for (const int index : indexes) cluster_.Start(index);
    cluster_.RunFor(10s);
  }
};

TEST_F(SurvivingMajorityTest, HandoverIsPendingOnceThreeStoresAreReplacedTogether) {
  RestoreBackups({5, 6, 7});
  cluster_.RestartOnly({0, 1, 8});
  for (const int index : {5, 6, 7}) {
    EXPECT_THAT(ListPendingHandovers(), IsEmpty());
    cluster_.Start(index);
    cluster_.RunFor(10s);
  }
  EXPECT_THAT(ListPendingHandovers(), ElementsAre(Key("2"), Key("3"), Key("4")));
}

TEST_F(SurvivingMajorityTest, HandoverIsPendingIfTheFirstOfThreeStoresIsEmptied) {
  RestoreBackups({5, 6});
  cluster_.RestartOnly({0, 1, 8});
  cluster_.RestartWithEmptyDisk(7);
  cluster_.RunFor(10s);
  for (const int index : {5, 6}) cluster_.Start(index);
  cluster_.RunFor(10s);
  EXPECT_THAT(ListPendingHandovers(), testing::SizeIs(3));
}

TEST_F(SurvivingMajorityTest, NoHandoverIsPendingIfEachStoreGetsItsCopiesBeforeTheNextRestore) {
  for (const int index : {5, 6, 7}) {
    RestoreBackups({index});
    cluster_.RestartOnly({0, 1, 5, 6, 7, 8});
    cluster_.RunFor(10s);
  }
  EXPECT_THAT(ListPendingHandovers(), IsEmpty());
}

TEST_F(SurvivingMajorityTest, HandoverIsPendingIfTheThirdStoreIsEmptied) {
  RestoreBackups({5, 6});
  cluster_.RestartOnly({0, 1, 5, 6, 8});
  cluster_.RunFor(10s);
  cluster_.RestartWithEmptyDisk(7);
  cluster_.RunFor(10s);
  EXPECT_THAT(ListPendingHandovers(), testing::SizeIs(3)) << "no handover starts";
}

TEST_F(SurvivingMajorityTest, HandoverIsPendingIfTheOnlyRestoredStoreIsOffWhileTwoAreEmptied) {
  RestoreBackups({5});
  cluster_.RestartOnly({0, 1, 5, 8});
  cluster_.RunFor(10s);
  cluster_.Crash(5);
  for (const int index : {6, 7}) cluster_.RestartWithEmptyDisk(index);
  cluster_.RunFor(10s);
  cluster_.Start(5);
  cluster_.RunFor(10s);
  EXPECT_THAT(ListPendingHandovers(), testing::SizeIs(3));

  ASSERT_FALSE(GetErrorCode(cluster_.Call(0, AcceptRecordLossCall{})));
  cluster_.RunFor(2s);
  cluster_.RestartOnly({0, 1, 5, 6, 7, 8});
  cluster_.RunFor(10s);
  EXPECT_THAT(ListPendingHandovers(), IsEmpty());
}

TEST_F(SurvivingMajorityTest, HandoverIsPendingIfOneOfThreeStoresIsAnUnannouncedSnapshot) {
  RestoreBackups({5, 6});
  cluster_.GetNode(7).store = backups_[7]->CopyToMemory().value();
  cluster_.RestartOnly({0, 1, 5, 6, 7, 8});
  cluster_.RunFor(10s);
  EXPECT_THAT(ListPendingHandovers(), testing::SizeIs(3));
}

TEST_F(SurvivingMajorityTest, HandoverIsPendingIfTheThirdStoreIsRemovedAfterTwoRestores) {
  RestoreBackups({5, 6});
  StartRestoredMembers({0, 1, 5, 6, 8});
  RemoveAbsentNode(7, /*accepts_record_loss=*/true);
  EXPECT_THAT(ListPendingHandovers(), ElementsAre(Key("2"), Key("3"), Key("4")));
}

TEST_F(SurvivingMajorityTest, HandoverIsPendingIfTheThirdStoreIsRemovedBeforeTwoRestores) {
  RestoreBackups({5, 6});
  StartRestoredMembers({0, 1, 8});
  RemoveAbsentNode(7, /*accepts_record_loss=*/false);
  StartRestoredMembers({5, 6});
  EXPECT_THAT(ListPendingHandovers(), ElementsAre(Key("2"), Key("3"), Key("4"), Key("7")));
}

TEST_F(SurvivingMajorityTest, HandoverIsPendingIfTwoStoresAreRemovedBeforeOneRestore) {
  RestoreBackups({5});
  StartRestoredMembers({0, 1, 8});
  for (const int index : {6, 7}) RemoveAbsentNode(index, /*accepts_record_loss=*/true);
  StartRestoredMembers({5});
  EXPECT_THAT(ListPendingHandovers(), testing::SizeIs(5));
}

TEST_F(SurvivingMajorityTest, NoHandoverIsPendingIfTheRemovalIsRepairedBeforeTwoRestores) {
  cluster_.Crash(7);
  cluster_.RunFor(10s);
  RemoveAbsentNode(7, /*accepts_record_loss=*/false);
  RestoreBackups({5, 6});
  StartRestoredMembers({5, 0, 1, 8});
  StartRestoredMembers({6});
  EXPECT_THAT(ListPendingHandovers(), IsEmpty());
}

TEST_F(SurvivingMajorityTest, NoHandoverIsPendingIfTheThirdStoreHandsOverBeforeTwoRestores) {
  RestoreBackups({5, 6});
  StartRestoredMembers({0, 1, 7, 8});
  ASSERT_FALSE(GetErrorCode(cluster_.Call(0, WriteRegistryCall{"removed/7", "new secret"})));
  cluster_.Crash(7);
  StartRestoredMembers({5, 6});
  EXPECT_THAT(ListPendingHandovers(), IsEmpty());
}

TEST_F(SurvivingMajorityTest, NoHandoverIsPendingIfTheAbsentStoreReturnsIntactAfterAJoin) {
  RestoreBackups({5, 6});
  cluster_.RestartOnly({0, 1, 5, 6, 8});
  cluster_.RunFor(10s);
  cluster_.AddNode(0);
  cluster_.RunFor(10s);
  cluster_.Start(7);
  cluster_.RunFor(10s);
  cluster_.RestartWithEmptyDisk(7);
  cluster_.RunFor(10s);
  EXPECT_THAT(ListPendingHandovers(), IsEmpty());
}

// A known issue; see tests/known_bugs/test_known_operations.py.
TEST_F(LateHandoverTest, DISABLED_ChangeThatOnlyRemovedNodesStoredOutlastsTheirRemoval) {
  ServeOnRemovedNodes(5s);
  ASSERT_FALSE(GetErrorCode(cluster_.Call(2, WriteRegistryCall{"key/a", "1"})));
  StartRemainingMembers();
  StartRemovedNodes();
  EXPECT_THAT(ReadRegistry(cluster_, 0, "key/"), testing::SizeIs(1)) << "the change is lost";
}

// A known issue; see tests/known_bugs/test_known_operations.py.
TEST_F(LateHandoverTest, DISABLED_KeyOfARecordOnRemovedNodesGetsNoSecondResponse) {
  ServeOnRemovedNodes(5s);
  cluster_.CreateRecord(2, 1, "key");
  cluster_.RunFor(2s);
  ASSERT_EQ(cluster_.GetCommittedCount(2), 1);
  StartRemainingMembers();
  cluster_.CreateRecord(0, 1, "key");
  cluster_.RunFor(2s);
  EXPECT_LE(cluster_.GetCommittedCount(0), 0) << "the key has a second response";
}

TEST_F(LateHandoverTest, AcceptedLossEndsTheHandover) {
  const std::string response_id = ReturnLaterMember();
  ASSERT_FALSE(GetErrorCode(cluster_.Call(1, AcceptRecordLossCall{})));
  cluster_.RunFor(2s);
  StartRemovedNodes();
  EXPECT_THAT(cluster_.ListHolders(response_id), ElementsAre(2, 3, 4));
  EXPECT_EQ(ReadErrorCode(response_id), ErrorCode::kNotFound);
}

TEST_F(LateHandoverTest, HandoverStaysPendingWhileOneMemberHasTheOnlyCopy) {
  const std::string response_id = ReturnLaterMember();
  cluster_.GetNode(1).is_disk_stalled = cluster_.GetNode(5).is_disk_stalled = true;
  StartRemovedNodes();
  EXPECT_THAT(cluster_.ListHolders(response_id), Contains(0));
  EXPECT_THAT(ListPendingHandovers(), testing::SizeIs(3));
}

TEST_F(LateHandoverTest, RestoredNodesThatASurvivorExpelsBeforeTheyCatchUpHandOver) {
  SaveBackups();
  cluster_.AddNode(0);
  cluster_.RunFor(5s);
  RemoveNodes();
  RestoreBackups({0, 1, 2, 3, 4});
  cluster_.RestartOnly({0, 1, 5});
  cluster_.RunFor(2s);
  cluster_.RestartOnly({0, 1, 5});  // The backups' members outlast a restart before the catch-up.
  cluster_.RunFor(10s);
  EXPECT_THAT(ListPendingHandovers(), testing::SizeIs(3));
  StartRemovedNodes();
  EXPECT_THAT(ListPendingHandovers(), IsEmpty());
}

TEST_F(LateHandoverTest, NoneIsPendingAfterARestoreOfOneNodeOrARemovalAfterTheRestore) {
  SaveBackups();
  RestoreBackups({0, 1, 2, 3, 4});
  cluster_.RestartOnly({0, 1, 2, 3, 4});
  cluster_.RunFor(8s);
  cluster_.AddNode(0);
  cluster_.RunFor(5s);
  RemoveNodes();
  EXPECT_THAT(ListPendingHandovers(), IsEmpty());
  RestoreBackups({1});
  cluster_.RestartOnly({0, 1, 5});
  cluster_.RunFor(10s);
  EXPECT_THAT(ListPendingHandovers(), IsEmpty());
  EXPECT_EQ(ReadErrorCode("resp_x"), ErrorCode::kNotFound);
}

TEST_F(LateHandoverTest, NoneIsPendingAfterARestoreOfTheFounderOfTwoNodes) {
  SaveBackups();
  RemoveNodes();
  RestoreBackups({0});
  cluster_.RestartOnly({0, 1});
  cluster_.RunFor(10s);
  ASSERT_TRUE(cluster_.GetReplication(0).HasLease());
  EXPECT_THAT(ListPendingHandovers(), IsEmpty());
}

}  // namespace
}  // namespace seqsplit
