#include "cluster/scheduler/scheduler.h"

#include "cluster/session_test_support.h"

namespace seqsplit {
namespace {

class SchedulerTest : public SessionTest {
 protected:
  wire::PlanReply RequestPlan(const std::string& principal, int token_count = 12000) {
    wire::SessionMessage message;
    wire::PlanRequest& request = *message.mutable_plan_request();
    request.set_request_id(context_.CreateId());
    request.set_request_number(request.request_id());
    request.set_principal(principal);
    request.set_prompt_token_count(token_count);
    request.set_max_answer_token_count(256);
    request.set_block_keys(
        BlockKeyChain(MakeHeader(token_count, token_count, principal)).GetKeys());
    if (!principals_.insert(principal).second)
      (*request.mutable_block_keys())[0] += static_cast<char>(request.request_id());
    request.set_deadline_us(4'000'000);
    request.set_work_class(wire::WORK_CLASS_DEADLINE);
    scheduler_.HandleMessage("n1", message);
    return TakeMessage(wire::SessionMessage::kPlanReply).plan_reply();
  }

  Scheduler scheduler_{context_};
  std::set<std::string> principals_;  // Their later requests are for other documents.
};

TEST_F(SchedulerTest, RefusesABurstBeforeHeartbeatsReportIt) {
  wire::PlanReply reply;
  int admitted_count = 0;
  while ((reply = RequestPlan("alice")).has_proposal() && admitted_count < 100) {
    EXPECT_LE(reply.proposal().predicted_first_token_us(), 4'000'000);
    ++admitted_count;
  }
  EXPECT_GE(admitted_count, 2);
  EXPECT_EQ(reply.refusal().error_code(), static_cast<int>(ErrorCode::kBusy));
  EXPECT_GT(reply.refusal().retry_after_us(), 0);
}

// Every prediction is a few milliseconds, but the cluster delivers a first token every 100 ms.
class OverloadTest : public SchedulerTest {
 protected:
  struct Outcome {
    int on_time_count = 0;
    int late_count = 0;
    int early_refusal_count = 0;  // Within half of the deadline.
  };

  Outcome RunBurst(int request_count) {
    constexpr Duration kDeadline = std::chrono::seconds(4);
    for (auto& [id, node] : view_.nodes) node.memory_budget_bytes = 0;
    const Instant start_time = core_.now;
    std::map<uint64_t, wire::SessionMessage> unanswered;
    for (int index = 0; index < request_count; ++index) {
      wire::PlanRequest& request = *unanswered[context_.CreateId()].mutable_plan_request();
      request.set_principal(fmt::format("person{}", index));
      request.set_prompt_token_count(8);
      request.set_max_answer_token_count(1);
      request.set_work_class(wire::WORK_CLASS_DEADLINE);
    }
    Outcome outcome;
    std::deque<uint64_t> admitted;
    const auto send_lease = [&](uint64_t id, wire::RequestLease::State state) {
      wire::SessionMessage message;
      message.mutable_request_lease()->set_request_number(id);
      message.mutable_request_lease()->set_proposal_id(id);
      message.mutable_request_lease()->set_state(state);
      scheduler_.HandleMessage("n1", message);
    };
    for (int step = 0; !unanswered.empty() || !admitted.empty(); ++step) {
      const Duration elapsed = core_.now - start_time;
      if (step % 5 == 0) {
        for (const uint64_t id : admitted) send_lease(id, wire::RequestLease::STATE_ADMITTED);
        for (auto& [id, message] : unanswered) {
          message.mutable_plan_request()->set_request_id(id);
          message.mutable_plan_request()->set_request_number(id);
          message.mutable_plan_request()->set_deadline_us((kDeadline - elapsed).count());
          scheduler_.HandleMessage("n1", message);
        }
      }
      if (!admitted.empty()) {
        ++(elapsed <= kDeadline ? outcome.on_time_count : outcome.late_count);
        send_lease(admitted.front(), wire::RequestLease::STATE_RELEASED);
        admitted.pop_front();
      }
      scheduler_.HandleTick();
      for (const wire::PlanReply& reply : TakePlanReplies()) {
        if (unanswered.erase(reply.request_id()) == 0) continue;
        if (reply.has_proposal()) admitted.push_back(reply.request_id());
        if (reply.has_refusal() && elapsed <= kDeadline / 2) ++outcome.early_refusal_count;
      }
      core_.now += std::chrono::milliseconds(100);
    }
    core_.now += std::chrono::minutes(1);
    scheduler_.HandleTick();
    return outcome;
  }

  std::vector<wire::PlanReply> TakePlanReplies() {
    std::vector<wire::PlanReply> replies;
    for (const OutgoingMessage& message : TakeMessages(wire::SessionMessage::kPlanReply))
      replies.push_back(message.envelope.session().plan_reply());
    return replies;
  }
};

TEST_F(OverloadTest, AdmitsAllOfABurstThatTheClusterServesInTime) {
  EXPECT_EQ(RunBurst(34).on_time_count, 34);
}

TEST_F(OverloadTest, RefusesTheExcessEarlyAlthoughItsPredictionsAreShort) {
  for (const int request_count : {100, 400}) {
    const Outcome outcome = RunBurst(request_count);
    EXPECT_GE(outcome.on_time_count, 36);
    EXPECT_LE(outcome.late_count, 2);
    EXPECT_GE(outcome.early_refusal_count, request_count - 50);
  }
}

TEST_F(SchedulerTest, WaitForASharedPrefillDoesNotLowerTheMeasuredRate) {
  AdmissionWindow window(context_);
  wire::PlanRequest request;
  request.set_deadline_us(4'000'000);
  for (uint64_t number = 0; number < 100; ++number) window.ClaimSlot({"n1", number}, request);
  for (int step = 0; step < 10; ++step) {
    core_.now += std::chrono::milliseconds(100);
    EXPECT_TRUE(window.TakeDecisions().empty());
    window.NoteDeferral({"n1", 1});
  }
}

TEST_F(SchedulerTest, RemembersAWorkerThatWasAttachedForOneTick) {
  NodeView worker = view_.nodes.at("n0");
  worker.stores_records = false;
  worker.parent = "n0";
  for (auto& [id, node] : view_.nodes) node.memory_budget_bytes = 1 << 20;
  scheduler_.HandleTick();
  ASSERT_FALSE(RequestPlan("alice").refusal().fits_absent_worker());
  core_.now += kTickInterval;
  view_.nodes["laptop@1"] = worker;
  scheduler_.HandleTick();
  view_.nodes.erase("laptop@1");
  EXPECT_TRUE(RequestPlan("alice").refusal().fits_absent_worker());
}

TEST_F(SchedulerTest, LeavesRoomForAnotherPersonDuringOneKeysBurst) {
  ASSERT_TRUE(RequestPlan("bob").has_proposal());
  core_.now += std::chrono::seconds(30);
  scheduler_.HandleTick();
  for (int count = 0; count < 30; ++count) RequestPlan("alice");
  EXPECT_TRUE(RequestPlan("alice").has_refusal());
  EXPECT_TRUE(RequestPlan("bob").has_proposal());
}

TEST_F(SchedulerTest, AdmitsAPersonsOverlappingRequestsUntilTheyBlockOthersOften) {
  ASSERT_TRUE(RequestPlan("bob").has_proposal());
  for (auto& [id, node] : view_.nodes) node.prefill_backlog = std::chrono::milliseconds(1200);
  const auto is_overlap_admitted = [&](Duration idle_time) {
    core_.now += idle_time;
    scheduler_.HandleTick();
    EXPECT_TRUE(RequestPlan("alice").has_proposal());
    return RequestPlan("alice").has_proposal();
  };
  for (int count = 0; count < 5; ++count) EXPECT_TRUE(is_overlap_admitted(std::chrono::minutes(1)));
  for (int count = 0; count < 5; ++count) is_overlap_admitted(std::chrono::seconds(5));
  EXPECT_FALSE(is_overlap_admitted(std::chrono::seconds(5)));
  EXPECT_TRUE(RequestPlan("bob").has_proposal());
}

TEST_F(SchedulerTest, DoesNotCountAShortPrefillAgainstAKeysShare) {
  ASSERT_TRUE(RequestPlan("bob", 64).has_proposal());
  for (auto& [id, node] : view_.nodes) node.prefill_backlog = std::chrono::milliseconds(1800);
  ASSERT_TRUE(RequestPlan("alice", 64).has_proposal());
  EXPECT_TRUE(RequestPlan("alice").has_proposal());
}

TEST_F(SchedulerTest, ForgetsOnlyTheReservationsOfTheAbandonedRequest) {
  const auto abandon_request = [&](const wire::PlanReply& reply) {
    wire::SessionMessage message;
    message.mutable_request_lease()->set_request_number(reply.request_id());
    message.mutable_request_lease()->set_state(wire::RequestLease::STATE_RELEASED);
    scheduler_.HandleMessage("n1", message);
    return reply.proposal().predicted_first_token_us();
  };
  const wire::PlanReply first = RequestPlan("alice");
  const int64_t second_time_us = abandon_request(RequestPlan("alice"));
  EXPECT_GT(second_time_us, first.proposal().predicted_first_token_us() * 3 / 2);
  EXPECT_EQ(abandon_request(RequestPlan("alice")), second_time_us);
  const int64_t first_time_us = abandon_request(first);
  EXPECT_EQ(RequestPlan("alice").proposal().predicted_first_token_us(), first_time_us);
}

TEST_F(SchedulerTest, OrdersRequestsAfterThoseOfAnEarlierSchedulerWhateverTheWallClock) {
  wire::SessionMessage message;
  message.mutable_request_lease()->set_admission_order(1'000'000'000);
  scheduler_.HandleMessage("n2", message);
  core_.unix_ms = int64_t{1} << 41;
  const int64_t order = RequestPlan("alice").proposal().admission_order();
  EXPECT_GT(order, 1'000'000'000);
  EXPECT_LT(order, core_.unix_ms);
}

TEST_F(SchedulerTest, ReusesCachedRowsForTheirPrincipalOnly) {
  const wire::ResponseHeader header = MakeHeader(12000, 12000);
  wire::SessionMessage message;
  wire::CacheUpdate::Span& span = *message.mutable_cache_update()->add_added_spans();
  *span.mutable_identity() = IdentifyHeaderSpan(header, {ContextKind::kRows, {0, 11968}});
  *span.mutable_plan() = header.plan();
  scheduler_.HandleMessage("n2", message);

  const wire::PlanReply::Proposal reuse = RequestPlan("alice").proposal();
  EXPECT_EQ(reuse.cached_token_count(), 11968);
  EXPECT_EQ(reuse.placement().tasks().rbegin()->node(), "n2");
  EXPECT_EQ(RequestPlan("bob").proposal().cached_token_count(), 0);
}

TEST_F(SchedulerTest, AdvisesAMoveOnlyOffANodeThatStaysOverloaded) {
  NodeView& node = view_.nodes["n1"];
  node.generating_session_count = 1;
  node.generating_context_token_count = 12000;
  scheduler_.HandleTick();
  EXPECT_TRUE(TakeMessages(wire::SessionMessage::kMoveAdviceForOwner).empty());

  node.generating_session_count = 20;
  node.generating_context_token_count = 20 * 12000;
  core_.now += std::chrono::seconds(1);
  scheduler_.HandleTick();
  EXPECT_TRUE(TakeMessages(wire::SessionMessage::kMoveAdviceForOwner).empty());

  core_.now += std::chrono::seconds(1);
  scheduler_.HandleTick();
  const auto advice = TakeMessages(wire::SessionMessage::kMoveAdviceForOwner);
  ASSERT_EQ(advice.size(), 1);
  EXPECT_EQ(advice[0].destination, "n1");
  EXPECT_EQ(advice[0].envelope.session().move_advice_for_owner().session_count(), 3);
}

TEST_F(SchedulerTest, AdvisesNoMoveToAnIdleNodeOnASlowLink) {
  for (auto& [id, node] : view_.nodes) {
    node.generating_session_count = id == "n5" ? 0 : 20;
    node.generating_context_token_count = node.generating_session_count * 12000;
  }
  for (int second = 0; second < 3; ++second) {
    core_.now += std::chrono::seconds(1);
    scheduler_.HandleTick();
  }
  EXPECT_TRUE(TakeMessages(wire::SessionMessage::kMoveAdviceForOwner).empty());
}

TEST_F(SchedulerTest, AdvisesAMoveAheadOfAPrefillOnlyForSlowStreams) {
  const auto is_move_advised = [&](int session_count, Duration backlog) {
    for (auto& [id, node] : view_.nodes) node.prefill_backlog = backlog;
    view_.nodes["n1"].generating_session_count = session_count;
    view_.nodes["n1"].generating_context_token_count = int64_t{session_count} * 12000;
    for (int second = 0; second < 5; ++second) {
      core_.now += std::chrono::seconds(1);
      scheduler_.HandleTick();
    }
    return !TakeMessages(wire::SessionMessage::kMoveAdviceForOwner).empty();
  };
  EXPECT_TRUE(is_move_advised(20, {}));
  EXPECT_FALSE(is_move_advised(20, std::chrono::seconds(1)));
  EXPECT_TRUE(is_move_advised(200, std::chrono::seconds(1)));
}

TEST_F(SchedulerTest, AdvisesNoMoveAfterABriefOverload) {
  NodeView& node = view_.nodes["n1"];
  for (const int session_count : {20, 1, 20, 1}) {
    node.generating_session_count = session_count;
    node.generating_context_token_count = session_count * 12000;
    core_.now += std::chrono::seconds(1);
    scheduler_.HandleTick();
  }
  EXPECT_TRUE(TakeMessages(wire::SessionMessage::kMoveAdviceForOwner).empty());
}

}  // namespace
}  // namespace seqsplit
