#include "cluster/replication/copy_transfer.h"

#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::SizeIs;

constexpr int kTokenCount = 3000;

class CopyTransferTest : public testing::Test {
 protected:
  // Nodes 1 to 3 hold a record with a header and tokens of several parts each.
  CopyTransferTest() {
    cluster_.Partition({0, 1, 1, 1});
    cluster_.api_metadata = std::string(300'000, 'm');
    id_ = cluster_.CreateRecord(1, 0);
    for (int index = 0; index < kTokenCount; ++index) {
      wire::Token& token = tokens_.emplace_back(MakeTestToken(index, index == kTokenCount - 1));
      for (int rank = 0; rank < 20; ++rank) token.add_top_logprobs()->set_logprob(-1);
    }
    cluster_.GetReplication(1).AppendTokens(id_, tokens_);
    cluster_.GetReplication(1).CloseRecord(id_);
    cluster_.RunFor(100ms);
    cluster_.Partition({0, 0, 0, 0});
    cluster_.RunFor(1s);
  }

  void ExpectWholeRecord(const ClientEvent& event) const {
    const auto& read = std::get<RecordRead>(event);
    EXPECT_EQ(read.header->api_metadata(), cluster_.api_metadata);
    ASSERT_THAT(read.tokens, SizeIs(kTokenCount));
    for (int index = 0; index < kTokenCount; ++index) {
      ASSERT_EQ(read.tokens[index].SerializeAsString(), tokens_[index].SerializeAsString());
    }
  }

  TestCluster cluster_{4};
  std::string id_;
  std::vector<wire::Token> tokens_;
};

TEST_F(CopyTransferTest, ReadMovesOneCopyInPartsAndDeletionOnlyTheHeader) {
  cluster_.drops_message = [](int, int, const wire::ReplicationMessage& message) {
    EXPECT_LT(message.ByteSizeLong(), message.is_repair() ? 140'000 : 20'000);
    return false;
  };
  cluster_.sent_byte_count = 0;
  ExpectWholeRecord(cluster_.Call(0, ReadRecordCall{id_, "ann"}));
  EXPECT_LT(cluster_.sent_byte_count, cluster_.ReadCopy(1, id_).value().ByteSizeLong() * 11 / 10);
  cluster_.sent_byte_count = 0;
  EXPECT_EQ(GetErrorCode(cluster_.Call(0, DeleteCall{id_, "ann"})), std::nullopt);
  EXPECT_LT(cluster_.sent_byte_count, 500'000);
}

TEST_F(CopyTransferTest, AnotherHolderContinuesWhenOneStopsReplying) {
  cluster_.drops_message = [](int sender, int, const wire::ReplicationMessage& message) {
    const wire::CopyRange& range = message.lookup_reply().range();
    return (sender == 1 && range.header_offset() > 200'000) ||
           (sender == 2 && range.first_index() > 1000);
  };
  ExpectWholeRecord(cluster_.Call(0, ReadRecordCall{id_, "ann"}));
}

// Only node 1 replies to the lookup in time, and it sends no later part.
class LateHoldersTest : public CopyTransferTest {
 protected:
  LateHoldersTest() {
    cluster_.drops_message = [](int sender, int, const wire::ReplicationMessage& message) {
      return sender == 1 && message.has_lookup_reply() && message.is_repair();
    };
    SetHoldersStalled(true);
  }

  void SetHoldersStalled(bool is_stalled) {
    cluster_.GetNode(2).is_disk_stalled = cluster_.GetNode(3).is_disk_stalled = is_stalled;
  }
};

TEST_F(LateHoldersTest, ReadContinuesWhenThePromptHolderIsLost) {
  const CallId call_id = cluster_.StartCall(0, ReadRecordCall{id_, "ann"});
  cluster_.RunFor(300ms);
  cluster_.Crash(1);
  cluster_.RunFor(300ms);
  SetHoldersStalled(false);
  ExpectWholeRecord(cluster_.WaitForEvent(call_id));
}

TEST_F(LateHoldersTest, ResumeContinuesWhenThePromptHolderIsLost) {
  cluster_.GetReplication(0).OpenRecord(id_);
  cluster_.RunFor(1200ms);
  SetHoldersStalled(false);
  cluster_.Crash(1);
  cluster_.RunFor(1s);
  ASSERT_FALSE(cluster_.FindLastEvent<RecordFailed>(0));
  EXPECT_THAT(cluster_.FindLastEvent<RecordOpened>(0).value().tokens, SizeIs(kTokenCount));
}

TEST_F(LateHoldersTest, DeletionContinuesWhenThePromptHolderIsLost) {
  const CallId call_id = cluster_.StartCall(0, DeleteCall{id_, "ann"});
  cluster_.RunFor(300ms);
  SetHoldersStalled(false);
  cluster_.Crash(1);
  EXPECT_EQ(GetErrorCode(cluster_.WaitForEvent(call_id)), std::nullopt);
}

TEST_F(LateHoldersTest, ReadContinuesWhenThePromptHolderIsReachableButSendsNoPart) {
  const CallId call_id = cluster_.StartCall(0, ReadRecordCall{id_, "ann"});
  cluster_.RunFor(300ms);
  SetHoldersStalled(false);
  ExpectWholeRecord(cluster_.WaitForEvent(call_id));
}

TEST_F(LateHoldersTest, ReadIsUnavailableWhenEveryHolderIsLost) {
  const CallId call_id = cluster_.StartCall(0, ReadRecordCall{id_, "ann"});
  cluster_.RunFor(300ms);
  cluster_.Partition({0, 1, 1, 1});
  EXPECT_EQ(GetErrorCode(cluster_.WaitForEvent(call_id)), ErrorCode::kUnavailable);
}

TEST_F(CopyTransferTest, ReadFailsIfNoHolderSendsTheRest) {
  cluster_.stalled_lanes = {Lane::kRepair};
  EXPECT_EQ(GetErrorCode(cluster_.Call(0, ReadRecordCall{id_, "ann"})), ErrorCode::kUnavailable);
}

TEST_F(CopyTransferTest, OnePersonsReadsTakeTurns) {
  std::set<uint64_t> running_ids;
  cluster_.drops_message = [&](int, int, const wire::ReplicationMessage& message) {
    if (!message.has_lookup_reply() || !message.is_repair()) return false;
    running_ids.insert(message.request_id());
    EXPECT_LE(running_ids.size(), TransferQueue::kMaxActiveCount);
    const wire::LookupReply& reply = message.lookup_reply();
    if (reply.range().first_index() + reply.copy().tokens_size() == kTokenCount) {
      running_ids.erase(message.request_id());
    }
    return false;
  };
  std::vector<CallId> call_ids(10);
  for (CallId& call_id : call_ids) call_id = cluster_.StartCall(0, ReadRecordCall{id_, "ann"});
  for (const CallId call_id : call_ids) ExpectWholeRecord(cluster_.WaitForEvent(call_id));
}

}  // namespace
}  // namespace seqsplit
