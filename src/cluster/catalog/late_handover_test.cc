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
  void SaveBackups() {
    for (int index = 0; index < 5; ++index)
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

  // Returns a record from after the restore, once node 5 has brought the removals back.
  std::string ReturnLaterMember() {
    SaveBackups();
    cluster_.AddNode(0);
    cluster_.RunFor(5s);
    RemoveNodes();
    RestoreBackups({0, 1, 2, 3, 4});
    cluster_.RestartOnly({0, 1, 2, 3, 4});
    cluster_.RunFor(8s);
    const std::string response_id = CreateRecordOnRemovedNodes();
    cluster_.RestartOnly({0, 1, 5});
    cluster_.RunFor(10s);
    return response_id;
  }

  // The transport tells a node of its removal.
  void StartRemovedNodes() {
    cluster_.Partition({0, 0, 0, 0, 0, 0});
    cluster_.drops_message = [](int, int receiver, const wire::ReplicationMessage& message) {
      EXPECT_FALSE(receiver >= 2 && receiver <= 4 &&
                   message.SerializeAsString().contains("new secret"));
      return false;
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
