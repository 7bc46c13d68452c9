#include "cluster/worker/worker.h"

#include "cluster/session_test_support.h"

namespace seqsplit {
namespace {

class WorkerTest : public SessionTest {
 protected:
  // Returns an assignment of the second of two slices, which takes 3 s of a 4 s deadline.
  wire::JobAssignment MakeAssignment(uint64_t job_id) const {
    wire::JobAssignment assignment;
    assignment.set_job_id(job_id);
    assignment.set_work_class(wire::WORK_CLASS_DEADLINE);
    assignment.set_deadline_us(4'000'000);
    *assignment.mutable_header() = MakeHeader(128, 64);
    wire::PlacedTask& task = *assignment.add_tasks();
    *task.mutable_range() = EncodeRange({64, 128});
    task.set_generates(true);
    task.set_predicted_compute_us(3'000'000);
    task.set_predicted_busy_us(3'000'000);
    wire::TaskInput& input = *task.add_inputs();
    input.set_source("n2");
    *input.mutable_span()->mutable_range() = EncodeRange({0, 64});
    return assignment;
  }

  wire::JobReport::State Assign(const NodeId& gateway, const wire::JobAssignment& assignment) {
    wire::SessionMessage message;
    *message.mutable_job_assignment() = assignment;
    worker_.HandleMessage(gateway, message, nullptr);
    return TakeMessage(wire::SessionMessage::kJobReport).job_report().state();
  }

  // Assigns job 1 of gateway n1, and lets its task produce `token_count` tokens.
  void StartDecoding(int token_count) {
    Assign("n1", MakeAssignment(1));
    const TaskId task_id = std::get<StartTask>(core_.outbox.executor_commands.at(0)).task_id;
    worker_.HandleExecutorEvent(LayerCompleted{task_id, context_.GetModel().layer_count - 1});
    for (int index = 0; index < token_count; ++index) {
      TokenProduced event{task_id};
      event.token.set_index(index);
      worker_.HandleExecutorEvent(event);
    }
    core_.outbox = {};
  }

  bool HasStartedOrStoppedTask() const {
    return std::ranges::any_of(core_.outbox.executor_commands, [](const ExecutorCommand& command) {
      return std::holds_alternative<StartTask>(command) ||
             std::holds_alternative<StopTask>(command);
    });
  }

  static wire::JobAssignment AddKnownTokens(wire::JobAssignment assignment, int token_count) {
    for (int index = 0; index < token_count; ++index) {
      assignment.add_known_tokens()->set_index(index);
    }
    return assignment;
  }

  Worker worker_{context_};
};

TEST_F(WorkerTest, RefusesASecondSchedulersJobThatWouldMissItsDeadline) {
  EXPECT_EQ(Assign("n1", MakeAssignment(1)), wire::JobReport::STATE_GRANTED);
  EXPECT_EQ(Assign("n1", MakeAssignment(1)), wire::JobReport::STATE_GRANTED);
  EXPECT_EQ(Assign("n2", MakeAssignment(1)), wire::JobReport::STATE_REFUSED);
  EXPECT_EQ(core_.outbox.executor_commands.size(), 1);
}

TEST_F(WorkerTest, GrantsAJobAheadOfWorkWithALongDeadline) {
  wire::JobAssignment yielding = MakeAssignment(1);
  yielding.set_work_class(wire::WORK_CLASS_LONG_DEADLINE);
  yielding.set_deadline_us(60'000'000);
  EXPECT_EQ(Assign("n1", yielding), wire::JobReport::STATE_GRANTED);
  EXPECT_EQ(Assign("n1", MakeAssignment(2)), wire::JobReport::STATE_GRANTED);
  const auto& commands = core_.outbox.executor_commands;
  EXPECT_LT(std::get<StartTask>(commands.at(1)).priority,
            std::get<StartTask>(commands.at(0)).priority);
}

TEST_F(WorkerTest, RefusesAJobBeyondTheMemoryBudget) {
  wire::JobAssignment assignment = MakeAssignment(1);
  view_.nodes["n0"].memory_budget_bytes = 1 << 20;
  EXPECT_EQ(Assign("n1", assignment), wire::JobReport::STATE_REFUSED);
}

TEST_F(WorkerTest, RefusesAnInputFromAnotherPlan) {
  wire::JobAssignment assignment = MakeAssignment(1);
  wire::ResponseHeader other = assignment.header();
  other.mutable_plan()->mutable_compression()->set_prefix_token_count(64);
  *assignment.mutable_tasks(0)->mutable_inputs(0)->mutable_span() =
      IdentifyHeaderSpan(other, {ContextKind::kSummary, {0, 64}});
  EXPECT_EQ(Assign("n1", assignment), wire::JobReport::STATE_REFUSED);
}

TEST_F(WorkerTest, RefusesALocalInputThatIsNoLongerCached) {
  wire::JobAssignment assignment = MakeAssignment(1);
  assignment.mutable_tasks(0)->mutable_inputs(0)->set_source("n0");
  EXPECT_EQ(Assign("n1", assignment), wire::JobReport::STATE_REFUSED);
}

TEST_F(WorkerTest, RefusesAnotherNumericsVersion) {
  wire::JobAssignment assignment = MakeAssignment(1);
  assignment.mutable_header()->mutable_plan()->set_numerics_version(kNumericsVersion + 1);
  EXPECT_EQ(Assign("n1", assignment), wire::JobReport::STATE_REFUSED);
}

TEST_F(WorkerTest, ResumeAdoptsADecodeBeforeItsNodeNoticesTheLossOfTheGateway) {
  StartDecoding(5);
  wire::JobAssignment assignment = AddKnownTokens(MakeAssignment(7), 3);
  assignment.set_adopts_job(true);
  EXPECT_EQ(Assign("n2", assignment), wire::JobReport::STATE_GRANTED);
  EXPECT_EQ(worker_.GetLoad().generating_session_count, 1);
  for (const ExecutorCommand& command : core_.outbox.executor_commands)
    EXPECT_FALSE(std::holds_alternative<StartTask>(command));
}

TEST_F(WorkerTest, KeepsASummaryPinnedWithoutItsJobUntilTheRelease) {
  wire::JobAssignment assignment = MakeAssignment(1);
  assignment.clear_tasks();
  *assignment.add_tasks()->mutable_range() = EncodeRange({0, 64});
  Assign("n1", assignment);
  const TaskId task_id = std::get<StartTask>(core_.outbox.executor_commands.at(0)).task_id;
  const ContextSpan summary{ContextKind::kSummary, {0, 64}};
  for (int layer = 0; layer < context_.GetModel().layer_count; ++layer)
    worker_.HandleExecutorEvent(ChunkProduced{task_id, summary, layer, ShareBytes("x")});
  const SpanPin span = worker_.GetCache().FindSpan(
      ComputeSpanName(IdentifyHeaderSpan(assignment.header(), summary)));
  wire::SessionMessage message;
  message.mutable_lease_renewal()->set_job_id(1);
  message.mutable_lease_renewal()->set_keeps_only_outputs(true);
  worker_.HandleMessage("n1", message, nullptr);
  EXPECT_TRUE(worker_.IsIdle());
  EXPECT_EQ(worker_.GetLoad().memory_reserved_bytes, 0);
  const int64_t pin_count = span.use_count();
  message.mutable_job_release()->set_job_id(1);
  worker_.HandleMessage("n1", message, nullptr);
  EXPECT_EQ(span.use_count(), pin_count - 1);
}

TEST_F(WorkerTest, StopsAJobWhoseLeaseIsNotRenewed) {
  Assign("n1", MakeAssignment(1));
  core_.now += std::chrono::seconds(4);
  worker_.HandleTick();
  EXPECT_TRUE(std::holds_alternative<StopTask>(core_.outbox.executor_commands.back()));
  EXPECT_TRUE(worker_.IsIdle());
}

TEST_F(WorkerTest, ContinuesTheDecodeOfALostGatewayForANewOne) {
  StartDecoding(5);
  view_.nodes["n1"].is_reachable = false;
  worker_.HandleTick();
  ASSERT_TRUE(worker_.HasOrphanedJob("resp_alice"));
  EXPECT_EQ(Assign("n2", AddKnownTokens(MakeAssignment(7), 3)), wire::JobReport::STATE_GRANTED);
  EXPECT_FALSE(HasStartedOrStoppedTask());
  const OutgoingMessage message = TakeMessages(wire::SessionMessage::kTokenDelivery).at(0);
  const wire::TokenDelivery& delivery = message.envelope.session().token_delivery();
  EXPECT_EQ(message.destination, "n2");
  EXPECT_EQ(delivery.job_id(), 7);
  ASSERT_EQ(delivery.tokens_size(), 3);
  EXPECT_EQ(delivery.tokens(0).index(), 2);
  EXPECT_FALSE(worker_.HasOrphanedJob("resp_alice"));
}

TEST_F(WorkerTest, ContinuesTheDecodeBeforeASilentGatewayIsUnreachable) {
  StartDecoding(5);
  view_.nodes["n1"].is_suspected = true;
  EXPECT_EQ(Assign("n2", AddKnownTokens(MakeAssignment(7), 3)), wire::JobReport::STATE_GRANTED);
  EXPECT_FALSE(HasStartedOrStoppedTask());
}

TEST_F(WorkerTest, KeepsTheDecodeOfAWorkingGateway) {
  StartDecoding(5);
  EXPECT_EQ(Assign("n2", AddKnownTokens(MakeAssignment(7), 3)), wire::JobReport::STATE_GRANTED);
  EXPECT_EQ(worker_.GetLoad().generating_session_count, 2);
}

TEST_F(WorkerTest, ReplacesAnOrphanedDecodeThatIsBehindTheRecord) {
  StartDecoding(2);
  view_.nodes["n1"].is_draining = true;
  EXPECT_EQ(Assign("n2", AddKnownTokens(MakeAssignment(7), 3)), wire::JobReport::STATE_GRANTED);
  EXPECT_TRUE(std::holds_alternative<StopTask>(core_.outbox.executor_commands.at(0)));
  EXPECT_TRUE(std::holds_alternative<StartTask>(core_.outbox.executor_commands.at(1)));
}

TEST_F(WorkerTest, AcceptsAnIncompleteLocalInputOnlyWhileAnotherJobProvidesIt) {
  wire::JobAssignment assignment = MakeAssignment(2);
  assignment.clear_deadline_us();
  assignment.mutable_tasks(0)->mutable_inputs(0)->set_source("n0");
  EXPECT_EQ(Assign("n1", assignment), wire::JobReport::STATE_REFUSED);
  EXPECT_EQ(Assign("n1", MakeAssignment(1)), wire::JobReport::STATE_GRANTED);
  EXPECT_EQ(Assign("n1", assignment), wire::JobReport::STATE_GRANTED);
}

TEST_F(WorkerTest, ReplacesALostStandby) {
  StartDecoding(2);
  view_.nodes["n2"].is_reachable = false;
  worker_.HandleTick();
  EXPECT_EQ(TakeMessages(wire::SessionMessage::kStandbyUpdate).at(0).destination, "n1");
  view_.nodes["n1"].is_draining = true;
  worker_.HandleTick();
  EXPECT_EQ(TakeMessage(wire::SessionMessage::kJobReport).job_report().standby(), "n3");
}

TEST_F(WorkerTest, KeepsTheStandbyDuringAMoveAndDropsAnAbandonedTarget) {
  StartDecoding(2);
  const auto list_updated_nodes = [&](const NodeId& move_target) {
    wire::SessionMessage message;
    message.mutable_lease_renewal()->set_job_id(1);
    message.mutable_lease_renewal()->set_move_target(move_target);
    core_.now += std::chrono::seconds(1);
    worker_.HandleMessage("n1", message, nullptr);
    EXPECT_EQ(TakeMessage(wire::SessionMessage::kJobReport).job_report().standby(), "n1");
    worker_.HandleTick();
    std::vector<NodeId> nodes;
    for (const OutgoingMessage& update : TakeMessages(wire::SessionMessage::kStandbyUpdate)) {
      nodes.push_back(update.destination);
    }
    return nodes;
  };
  EXPECT_EQ(list_updated_nodes(""), (std::vector<NodeId>{"n1"}));
  EXPECT_EQ(list_updated_nodes("n4"), (std::vector<NodeId>{"n1", "n4"}));
  EXPECT_EQ(list_updated_nodes(""), (std::vector<NodeId>{"n1"}));
}

TEST_F(WorkerTest, CountsNoSpanOfACopyAsCompleteWhileAnEarlierOneIsMissing) {
  const wire::ResponseHeader header = MakeHeader(192, 192);
  wire::SessionMessage message;
  wire::StandbyUpdate& update = *message.mutable_standby_update();
  *update.mutable_plan() = header.plan();
  *update.add_spans() = IdentifyHeaderSpan(header, {ContextKind::kRows, {0, 128}});
  *update.add_spans() = IdentifyHeaderSpan(header, {ContextKind::kRows, {128, 192}});
  worker_.HandleMessage("n1", message, nullptr);
  const auto complete_span = [&](int index) {
    wire::SessionMessage chunk;
    chunk.mutable_span_chunk()->set_name(ComputeSpanName(update.spans(index)));
    chunk.mutable_span_chunk()->set_checksum(ComputeChecksum("bytes"));
    for (int layer = 0; layer < context_.GetModel().layer_count; ++layer) {
      chunk.mutable_span_chunk()->set_layer(layer);
      worker_.HandleMessage("n1", chunk, ShareBytes("bytes"));
    }
    worker_.HandleMessage("n1", message, nullptr);
    return TakeMessage(wire::SessionMessage::kStandbyStatus).standby_status().complete_span_count();
  };
  EXPECT_EQ(complete_span(1), 0);
  EXPECT_EQ(complete_span(0), 2);
}

TEST_F(WorkerTest, FetchesASpareCopyFromItsSourceUntilThatIsLost) {
  const wire::ResponseHeader header = MakeHeader(192, 64);
  wire::SessionMessage message;
  wire::StandbyUpdate& update = *message.mutable_standby_update();
  *update.mutable_plan() = header.plan();
  *update.add_spans() = IdentifyHeaderSpan(header, {ContextKind::kRows, {64, 128}});
  update.set_source("n2");
  update.set_rank(1);
  worker_.HandleMessage("n1", message, nullptr);
  const OutgoingMessage first = TakeMessages(wire::SessionMessage::kSpanSubscription).at(0);
  EXPECT_EQ(first.destination, "n2");

  update.clear_source();
  update.set_rank(0);
  worker_.HandleMessage("n1", message, nullptr);
  const OutgoingMessage second = TakeMessages(wire::SessionMessage::kSpanSubscription).at(0);
  EXPECT_EQ(second.destination, "n1");
  EXPECT_LT(second.envelope.session().span_subscription().priority(),
            first.envelope.session().span_subscription().priority());
}

TEST_F(WorkerTest, CopiesNewBlocksFirstAndSummariesBeforeRows) {
  const wire::ResponseHeader header = MakeHeader(192, 64);
  const auto get_priority = [&](int copy_id, int span_index, const ContextSpan& span) {
    wire::SessionMessage message;
    wire::StandbyUpdate& update = *message.mutable_standby_update();
    update.set_copy_id(copy_id);
    update.set_first_span_index(span_index);
    *update.mutable_plan() = header.plan();
    *update.add_spans() = IdentifyHeaderSpan(header, span);
    worker_.HandleMessage("n1", message, nullptr);
    return TakeMessage(wire::SessionMessage::kSpanSubscription).span_subscription().priority();
  };
  const int64_t rows = get_priority(1, 0, {ContextKind::kRows, {64, 128}});
  const int64_t summary = get_priority(2, 0, {ContextKind::kSummary, {0, 64}});
  const int64_t new_block = get_priority(1, 1, {ContextKind::kRows, {128, 192}});
  EXPECT_LT(new_block, summary);
  EXPECT_LT(summary, rows);
}

TEST_F(WorkerTest, ForwardsMoveAdviceToTheGateway) {
  StartDecoding(2);
  wire::SessionMessage message;
  message.mutable_move_advice_for_owner()->set_target("n3");
  message.mutable_move_advice_for_owner()->set_session_count(3);
  worker_.HandleMessage("n2", message, nullptr);
  // So short an answer moves only to a much faster node.
  EXPECT_EQ(TakeMessage(wire::SessionMessage::kMoveRefusal).move_refusal().target(), "n3");
  view_.nodes["n0"].generating_session_count = 1;
  view_.nodes["n0"].decode_time_factor = 2;
  worker_.HandleMessage("n2", message, nullptr);
  const auto advice = TakeMessages(wire::SessionMessage::kMoveAdviceForGateway);
  ASSERT_EQ(advice.size(), 1);
  EXPECT_EQ(advice[0].destination, "n1");
  EXPECT_EQ(advice[0].envelope.session().move_advice_for_gateway().target(), "n3");
}

TEST_F(WorkerTest, StopsAnOrphanedDecodeWhenItsLeaseEnds) {
  StartDecoding(2);
  view_.nodes["n1"].is_reachable = false;
  core_.now += std::chrono::seconds(4);
  worker_.HandleTick();
  EXPECT_TRUE(worker_.IsIdle());
}

}  // namespace
}  // namespace seqsplit
