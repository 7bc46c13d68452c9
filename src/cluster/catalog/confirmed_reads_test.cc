#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::SizeIs;
using Message = wire::ReplicationMessage;

const WriteRegistryCall kCreation{"key/a", "1"};
const WriteRegistryCall kRevocation{"key/a", std::nullopt};
const ReadRegistryCall kConfirmedRead{.key_prefix = "key/", .requires_confirmation = true};

// Node 2 misses a confirmed revocation. It stays paused, so it gets no tick and no message.
void RevokeWhileNodeIsPaused(TestCluster& cluster) {
  cluster.GetNode(2).is_paused = true;
  cluster.drops_message = [](int, int receiver, const auto&) { return receiver == 2; };
  ASSERT_FALSE(GetErrorCode(cluster.Call(0, kRevocation)));
}

// The clock of node 2 has `pause_time` until the cluster's next tick.
void ResumeNode(TestCluster& cluster, Instant pause_time) {
  cluster.GetNode(2).is_paused = false;
  cluster.GetNode(2).context.now = pause_time;
  ASSERT_TRUE(cluster.GetReplication(2).HasLease());
}

RegistryEntries WaitForEntries(TestCluster& cluster, CallId call_id) {
  return std::get<RegistryRead>(cluster.WaitForEvent(call_id)).entries;
}

TEST(ConfirmedReadsTest, NodeWhoseClockStoppedFetchesTheRevocationBeforeItAnswers) {
  TestCluster cluster(3);
  cluster.Call(0, kCreation);
  const Instant pause_time = cluster.GetNode(2).context.now;
  RevokeWhileNodeIsPaused(cluster);
  ResumeNode(cluster, pause_time);
  cluster.drops_message = [](int, int, const auto&) { return false; };
  EXPECT_THAT(WaitForEntries(cluster, cluster.StartCall(2, kConfirmedRead)), IsEmpty());
}

TEST(ConfirmedReadsTest, ReplyFromBeforeThePauseConfirmsNoLaterRead) {
  TestCluster cluster(3);
  cluster.Call(0, kCreation);
  Message delayed_reply;
  cluster.drops_message = [&](int sender, int, const Message& message) {
    if (sender == 0 && message.has_digest_reply()) delayed_reply = message;
    return message.has_digest_reply();
  };
  const CallId earlier_call_id = cluster.StartCall(2, kConfirmedRead);
  cluster.DeliverAll();
  const Instant pause_time = cluster.GetNode(2).context.now;
  RevokeWhileNodeIsPaused(cluster);
  ResumeNode(cluster, pause_time);
  const CallId later_call_id = cluster.StartCall(2, kConfirmedRead);
  cluster.GetReplication(2).HandleMessage("0", delayed_reply);
  EXPECT_THAT(WaitForEntries(cluster, earlier_call_id), SizeIs(1));
  EXPECT_EQ(GetErrorCode(cluster.WaitForEvent(later_call_id)), ErrorCode::kUnavailable);
}

TEST(ConfirmedReadsTest, EmptiedStoreConfirmsNoRead) {
  TestCluster cluster(3);
  cluster.Call(0, kCreation);
  const Instant pause_time = cluster.GetNode(2).context.now;
  RevokeWhileNodeIsPaused(cluster);
  cluster.Crash(0);
  cluster.RestartWithEmptyDisk(1);
  ResumeNode(cluster, pause_time);
  cluster.drops_message = [](int, int, const auto&) { return false; };
  EXPECT_EQ(GetErrorCode(cluster.Call(2, kConfirmedRead)), ErrorCode::kUnavailable);
}

TEST(ConfirmedReadsTest, BurstWaitsForNoMinorityNodeOrDiskAndSharesRequests) {
  TestCluster cluster(5);
  cluster.Call(0, kCreation);
  cluster.Crash(0);
  cluster.GetNode(1).is_paused = true;
  for (int index = 2; index < 5; ++index) cluster.GetNode(index).is_disk_stalled = true;
  const Instant start_time = cluster.GetNode(2).context.now;
  std::vector<CallId> call_ids(2000);
  for (CallId& call_id : call_ids) call_id = cluster.StartCall(2, kConfirmedRead);
  for (const CallId call_id : call_ids) ASSERT_THAT(WaitForEntries(cluster, call_id), SizeIs(1));
  EXPECT_EQ(cluster.GetNode(2).context.now, start_time);
  EXPECT_LE(cluster.sent_message_counts[Message::kDigestRequest], 15);
}

TEST(ConfirmedReadsTest, LostRequestsAreRepeated) {
  TestCluster cluster(3);
  cluster.Call(0, kCreation);
  cluster.drops_message = [](int, int, const auto& message) {
    return message.has_digest_request();
  };
  const CallId call_id = cluster.StartCall(2, kConfirmedRead);
  cluster.RunFor(3s);
  cluster.drops_message = [](int, int, const auto&) { return false; };
  EXPECT_THAT(WaitForEntries(cluster, call_id), SizeIs(1));
}

TEST(ConfirmedReadsTest, CutOffNodeFailsBeforeItsLeaseEnds) {
  TestCluster cluster(3);
  cluster.Partition({0, 0, 1});
  EXPECT_EQ(GetErrorCode(cluster.Call(2, kConfirmedRead)), ErrorCode::kUnavailable);
  EXPECT_TRUE(cluster.GetReplication(2).HasLease());
}

}  // namespace
}  // namespace seqsplit
