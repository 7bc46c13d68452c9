#include "cluster/heads/head_scheduler.h"

#include "cluster/heads/head_service.h"
#include "cluster/session_test_support.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;
using Body = wire::SessionMessage;

constexpr TaskId kTaskId = 1000;

// n0 decodes one session of 32,000 tokens with exact attention, on slow memory. n1 is its standby.
class HeadSchedulerTest : public SessionTest {
 protected:
  HeadSchedulerTest() {
    for (auto& [node, state] : view_.nodes) {
      state.memory_bytes_per_second = 5e9;
      state.round_trip_time = Duration(300);
    }
    delegator_.generating_session_count = 1;
    SetContextLength(32000);
  }

  void SetContextLength(int token_count) {
    delegator_.generating_context_token_count = token_count;
    auto header = std::make_shared<wire::ResponseHeader>(MakeHeader(token_count, token_count));
    candidate_ = {.task_id = kTaskId,
                  .header = header,
                  .work = {DecodePlan(header->plan()), {token_count - 1, token_count}, 0, true},
                  .remaining_token_count = 200,
                  .ready_standbys = {"n1"}};
  }

  void SetPrefill(Duration measured_layer_time) {
    candidate_.work = {candidate_.work.plan, {0, 32000}, 3, false};
    candidate_.predicted_compute_time = context_.GetModel().layer_count * milliseconds(1000);
    candidate_.projected_compute_time = context_.GetModel().layer_count * measured_layer_time;
  }

  // Runs one decision, and returns whether it asks for a new lease.
  bool RequestsLease() {
    core_.now += milliseconds(250);
    scheduler_.HandleTick();
    for (const OutgoingMessage& message : TakeMessages(Body::kHeadLease)) {
      if (!message.envelope.session().head_lease().has_header()) continue;
      lease_ = message.envelope.session().head_lease();
      server_id_ = message.destination;
      return true;
    }
    return false;
  }

  void GrantLease(bool has_context = true) {
    wire::HeadLeaseStatus status;
    status.set_lease_id(lease_.lease_id());
    status.set_is_granted(true);
    status.set_has_context(has_context);
    scheduler_.HandleStatus(server_id_, status);
  }

  void CompleteSteps(Duration interval) {
    for (int step = 0; step < 40; ++step) {
      core_.now += interval;
      scheduler_.HandleExecutorEvent(DecodeStepCompleted{});
    }
  }

  NodeView& delegator_ = view_.nodes["n0"];
  NodeView& standby_ = view_.nodes["n1"];
  HeadCandidate candidate_;
  wire::HeadLease lease_;
  NodeId server_id_;
  wire::HeadMove move_;
  HeadScheduler scheduler_{context_,
                           {[this] { return std::vector{candidate_}; },
                            [this](TaskId, const wire::HeadMove& move) { move_ = move; }}};
};

TEST_F(HeadSchedulerTest, LargeLeaseAvoidsTheControlLaneAndPrecedesItsRenewals) {
  const auto take_next_message = [&] {
    core_.now += milliseconds(250);
    scheduler_.HandleTick();
    return TakeMessages(Body::kHeadLease).at(0);
  };
  const OutgoingMessage request = take_next_message();
  ASSERT_GT(request.envelope.ByteSizeLong(), 64 << 10);
  EXPECT_EQ(request.lane, Lane::kRepair);
  EXPECT_EQ(take_next_message().lane, Lane::kRepair);
  lease_ = request.envelope.session().head_lease();
  server_id_ = request.destination;
  GrantLease();
  EXPECT_EQ(take_next_message().lane, Lane::kControl);
}

TEST_F(HeadSchedulerTest, MovesHalfTheHeadsOfLongContextOnceTheStandbyIsReady) {
  ASSERT_TRUE(RequestsLease());
  EXPECT_EQ(server_id_, "n1");
  EXPECT_EQ(lease_.heads_size(), 56);
  GrantLease(false);
  EXPECT_TRUE(core_.outbox.executor_commands.empty());
  GrantLease();
  EXPECT_EQ(std::get<DelegateHeads>(core_.outbox.executor_commands.at(0)).heads.size(), 56);
  EXPECT_TRUE(move_.is_active());
}

TEST_F(HeadSchedulerTest, MoveOutlastsAChangeOfTheStandby) {
  ASSERT_TRUE(RequestsLease());
  GrantLease();
  candidate_.ready_standbys.clear();
  EXPECT_FALSE(RequestsLease());
  EXPECT_TRUE(move_.is_active());
}

TEST_F(HeadSchedulerTest, KeepsHeadsOfShortContext) {
  SetContextLength(3000);
  EXPECT_FALSE(RequestsLease());
}

TEST_F(HeadSchedulerTest, KeepsHeadsIfTheServerRateIsNearZero) {
  standby_.memory_bytes_per_second = 1e-38;
  EXPECT_FALSE(RequestsLease());
}

TEST_F(HeadSchedulerTest, KeepsHeadsOverWirelessRoundTrip) {
  standby_.round_trip_time = milliseconds(4);
  EXPECT_FALSE(RequestsLease());
}

TEST_F(HeadSchedulerTest, KeepsHeadsWhenMovingTheSessionIsBetter) {
  standby_.memory_bytes_per_second *= 4;
  EXPECT_FALSE(RequestsLease());
}

TEST_F(HeadSchedulerTest, KeepsHeadsOfFastStream) {
  delegator_.memory_bytes_per_second = standby_.memory_bytes_per_second = 5e10;
  standby_.round_trip_time = {};
  EXPECT_FALSE(RequestsLease());
}

TEST_F(HeadSchedulerTest, HeadsReturnWhenTheServerGetsWork) {
  ASSERT_TRUE(RequestsLease());
  GrantLease();
  standby_.prefill_backlog = milliseconds(500);
  EXPECT_FALSE(RequestsLease());
  EXPECT_FALSE(move_.is_active());
  EXPECT_TRUE(std::get<DelegateHeads>(core_.outbox.executor_commands.back()).heads.empty());
  EXPECT_EQ(TakeMessages(Body::kHeadRelease).size(), 1);
}

TEST_F(HeadSchedulerTest, HeadsStayOnlyIfTheMeasuredStepIsShorter) {
  CompleteSteps(milliseconds(200));
  ASSERT_TRUE(RequestsLease());
  GrantLease();
  CompleteSteps(milliseconds(210));
  EXPECT_EQ(move_.end_reason(), "no measured gain");
  core_.now += std::chrono::seconds(2);
  ASSERT_TRUE(RequestsLease());
  GrantLease();
  CompleteSteps(milliseconds(160));
  EXPECT_TRUE(move_.is_active());
}

TEST_F(HeadSchedulerTest, LateReplyDelaysTheNextMove) {
  ASSERT_TRUE(RequestsLease());
  GrantLease();
  scheduler_.HandleExecutorEvent(HeadsReturned{kTaskId});
  EXPECT_EQ(move_.end_reason(), "late reply");
  EXPECT_FALSE(RequestsLease());
}

TEST_F(HeadSchedulerTest, MovesHeadsOfLatePrefillToWiredNode) {
  SetPrefill(milliseconds(1100));
  EXPECT_FALSE(RequestsLease());
  SetPrefill(milliseconds(6000));
  ASSERT_TRUE(RequestsLease());
  EXPECT_EQ(view_.nodes[server_id_].receive_bits_per_second, 900e6);
  EXPECT_GE(lease_.heads(0), 3 * 4);
  GrantLease(false);
  EXPECT_TRUE(move_.is_active());
}

TEST_F(HeadSchedulerTest, ServiceGrantsOneLeaseWithinMemoryUntilItExpires) {
  ASSERT_TRUE(RequestsLease());
  SpanCache cache(context_);
  SpanFiles files(context_, cache);
  SpanExchange exchange(context_, cache, files, [] { return MemoryLedger(INT64_MAX); });
  HeadService service(context_, cache, exchange);
  const auto is_granted = [&](const NodeId& delegator, int64_t available_bytes) {
    service.HandleLease(delegator, lease_, available_bytes);
    return TakeMessage(Body::kHeadLeaseStatus).head_lease_status().is_granted();
  };
  EXPECT_FALSE(is_granted("n2", 200e6));
  EXPECT_TRUE(is_granted("n2", 300e6));
  EXPECT_FALSE(is_granted("n3", 300e6));
  MemoryLedger ledger(0);
  service.AddToLedger(ledger);
  EXPECT_GT(ledger.CountReservedBytes(), 200e6);
  core_.now += context_.timing.lease_duration + kTickInterval;
  service.HandleTick();
  EXPECT_TRUE(service.IsIdle());
  EXPECT_TRUE(std::holds_alternative<StopTask>(core_.outbox.executor_commands.back()));
}

}  // namespace
}  // namespace seqsplit
