#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::SizeIs;

// Node 0 is cut off, and alone has the tokens after the first, up to the last.
std::string CreateRecordWithUncommittedEnd(TestCluster& cluster) {
  const std::string id = cluster.CreateRecord(0, 1);
  cluster.Partition({0, 1, 1, 1});
  cluster.GetReplication(0).AppendTokens(
      id, std::vector{MakeTestToken(1), MakeTestToken(2, /*is_last=*/true)});
  cluster.RunFor(1s);
  return id;
}

TEST(CancellationTest, ConfirmedLengthIsFinalWhenALongerCopyReturns) {
  TestCluster cluster(4);
  const std::string id = CreateRecordWithUncommittedEnd(cluster);
  ASSERT_THAT(std::get<RecordRead>(cluster.Call(1, CancelCall{id, "ann"})).tokens, SizeIs(1));
  cluster.Partition({0, 0, 0, 0});
  cluster.RunFor(5s);
  EXPECT_THAT(cluster.FindLastEvent<RecordCancelled>(0).value().tokens, SizeIs(1));
  cluster.RestartOnly({0, 1, 2, 3});
  for (int index = 0; index < 4; ++index) {
    const auto read = std::get<RecordRead>(cluster.Call(index, ReadRecordCall{id, "ann"}));
    EXPECT_THAT(read.tokens, SizeIs(1));
    EXPECT_EQ(read.state, RecordState::kCancelled);
  }
}

TEST(CancellationTest, ConcurrentCancellationsThatFindDifferentLengthsAgree) {
  TestCluster cluster(4);
  const std::string id = CreateRecordWithUncommittedEnd(cluster);
  bool blocks_decisions = true;
  cluster.drops_message = [&](int sender, int, const wire::ReplicationMessage& message) {
    return blocks_decisions && sender == 1 && message.has_quorum_request();
  };
  const CallId first = cluster.StartCall(1, CancelCall{id, "ann"});
  cluster.RunFor(200ms);
  cluster.Partition({0, 0, 0, 0});
  const CallId second = cluster.StartCall(2, CancelCall{id, "ann"});
  cluster.RunFor(200ms);
  blocks_decisions = false;
  EXPECT_EQ(std::get<RecordRead>(cluster.WaitForEvent(first)).tokens.size(),
            std::get<RecordRead>(cluster.WaitForEvent(second)).tokens.size());
}

// Starts a cancellation and a read on node 1, whose lookups succeed. No slot is decided while
// `blocks_decisions` is set.
class DelayedFinalLengthTest : public testing::Test {
 protected:
  DelayedFinalLengthTest() {
    const std::string id = cluster_.CreateClosedRecord(0, 1);
    cluster_.drops_message = [this](int, int, const wire::ReplicationMessage& message) {
      return blocks_decisions_ && message.has_quorum_request();
    };
    call_ids_ = {cluster_.StartCall(1, CancelCall{id, "ann"})};
    cluster_.RunFor(100ms);
    call_ids_.push_back(cluster_.StartCall(1, ReadRecordCall{id, "ann"}));
  }

  TestCluster cluster_{3};
  bool blocks_decisions_ = true;
  std::vector<CallId> call_ids_;
};

TEST_F(DelayedFinalLengthTest, CallsWaitAsLongAsAnOrderedChange) {
  cluster_.RunFor(12s);
  blocks_decisions_ = false;
  for (const CallId call_id : call_ids_) {
    const ClientEvent event = cluster_.WaitForEvent(call_id);
    ASSERT_EQ(GetErrorCode(event), std::nullopt);
    EXPECT_EQ(std::get<RecordRead>(event).state, RecordState::kCancelled);
  }
}

TEST_F(DelayedFinalLengthTest, CallsFailAfterTheOrderingTimeout) {
  cluster_.RunFor(21s);
  for (const CallId call_id : call_ids_) {
    ASSERT_TRUE(cluster_.HasEvent(call_id));
    const Error error = std::get<CallFailed>(cluster_.WaitForEvent(call_id)).error;
    EXPECT_EQ(error.code, ErrorCode::kUnavailable);
    EXPECT_THAT(error.message, testing::HasSubstr("final length"));
  }
}

// Node 4 is the gateway, and has not learned of the cancellation. Node 3 has just started.
void AppendTokensInMinority(TestCluster& cluster, const std::string& id) {
  cluster.RunFor(1s);
  cluster.AppendTokens(4, id, 1, 3);
  cluster.RunFor(6s);
  cluster.Partition({0, 0, 0, 0, 0});
  cluster.RunFor(6s);
}

TEST(CancellationTest, KeepsDeliveredTokensAfterARestartWithAnUnsavedMarker) {
  TestCluster cluster(5);
  const std::string id = cluster.CreateRecord(4, 1);
  cluster.Partition({0, 0, 0, 0, 1});
  cluster.GetNode(3).is_disk_full = true;
  EXPECT_EQ(GetErrorCode(cluster.Call(0, CancelCall{id, "ann"})), ErrorCode::kUnavailable);
  cluster.Crash(3);
  cluster.GetNode(3).is_disk_full = false;
  cluster.Partition({0, 0, 0, 1, 1});
  cluster.Start(3);
  AppendTokensInMinority(cluster, id);
  ASSERT_EQ(cluster.GetCommittedCount(4), 3);
  EXPECT_THAT(std::get<RecordRead>(cluster.Call(0, ReadRecordCall{id, "ann"})).tokens, SizeIs(3));
}

TEST(CancellationTest, EmptiedStoreCommitsNoTokenAfterTheFinalLength) {
  TestCluster cluster(5);
  const std::string id = cluster.CreateRecord(4, 1);
  cluster.Partition({0, 0, 0, 0, 1});
  ASSERT_THAT(std::get<RecordRead>(cluster.Call(0, CancelCall{id, "ann"})).tokens, SizeIs(1));
  cluster.Partition({0, 0, 0, 1, 1});
  cluster.RestartWithEmptyDisk(3);
  AppendTokensInMinority(cluster, id);
  EXPECT_EQ(cluster.GetCommittedCount(4), 1);
}

TEST(CancellationTest, SucceedsWithTwoFullDisksIfEveryNodeReplies) {
  TestCluster cluster(5);
  const std::string id = cluster.CreateRecord(0, 1);
  cluster.GetNode(3).is_disk_full = cluster.GetNode(4).is_disk_full = true;
  EXPECT_THAT(std::get<RecordRead>(cluster.Call(1, CancelCall{id, "ann"})).tokens, SizeIs(1));
}

}  // namespace
}  // namespace seqsplit
