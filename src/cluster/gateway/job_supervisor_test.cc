#include "cluster/gateway/job_supervisor.h"

#include <gmock/gmock.h>

#include "cluster/scheduler/scheduler.h"
#include "cluster/session_test_support.h"

namespace seqsplit {
namespace {

// A request of gateway n0 whose prefill has started, planned by scheduler n1.
class AdmissionTest : public SessionTest {
 protected:
  AdmissionTest() {
    view_.scheduler = "n1";
    supervisor_.emplace(context_, status_, negotiation_);
    DeliverReply(TakeMessage(wire::SessionMessage::kPlanRequest));
  }

  void DeliverReply(const wire::SessionMessage& request) {
    scheduler_.HandleMessage("n0", request);
    supervisor_->HandleMessage("n1", TakeMessage(wire::SessionMessage::kPlanReply));
    for (const OutgoingMessage& assignment : TakeMessages(wire::SessionMessage::kJobAssignment)) {
      wire::SessionMessage grant;
      grant.mutable_job_report()->set_job_id(
          assignment.envelope.session().job_assignment().job_id());
      grant.mutable_job_report()->set_state(wire::JobReport::STATE_GRANTED);
      supervisor_->HandleMessage(assignment.destination, grant);
    }
  }

  std::vector<OutgoingMessage> SuspectNodes(const std::vector<NodeId>& nodes) {
    for (const NodeId& node : nodes) view_.nodes[node].is_suspected = true;
    supervisor_->HandleTick();
    return TakeMessages(wire::SessionMessage::kPlanRequest);
  }

  bool UsesNode(const NodeId& node) const {
    return supervisor_->GetJob()->GetProgress().ListRequiredNodes().contains(node);
  }

  Scheduler scheduler_{context_};
  RequestStatus status_{context_, 1};
  PlanNegotiation negotiation_{context_, 1, {.header = MakeHeader(12000, 12000)}, false};
  std::optional<JobSupervisor> supervisor_;
};

TEST_F(AdmissionTest, ResplitsWithoutASuspectedNode) {
  ASSERT_TRUE(UsesNode("n2"));
  const OutgoingMessage request = SuspectNodes({"n2"}).at(0);
  EXPECT_EQ(request.destination, "n1");
  DeliverReply(request.envelope.session());
  EXPECT_FALSE(UsesNode("n2"));
}

TEST_F(AdmissionTest, PlansOnNoNodeThatOnlyTheGatewayCannotReach) {
  ASSERT_TRUE(UsesNode("n2"));
  view_.nodes["n2"].is_reachable = false;
  PlanNegotiation negotiation(
      context_, 2,
      {.header = MakeHeader(12000, 12000, "bob"), .deadline = std::chrono::seconds(60)}, false);
  negotiation.RequestPlan({});
  view_.nodes["n2"].is_reachable = true;
  scheduler_.HandleMessage("n0", TakeMessage(wire::SessionMessage::kPlanRequest));
  const wire::PlanReply reply = TakeMessage(wire::SessionMessage::kPlanReply).plan_reply();
  EXPECT_THAT(
      reply.proposal().placement().tasks(),
      testing::AllOf(testing::Not(testing::IsEmpty()),
                     testing::Each(testing::Property(&wire::PlacedTask::node, testing::Ne("n2")))));
}

TEST_F(AdmissionTest, ReusesTheRunningSlicesBeforeALostOwner) {
  const uint64_t job_id = supervisor_->GetJob()->GetId();
  const wire::Placement placement = supervisor_->GetJob()->GetProgress().GetPlacement();
  for (const wire::PlacedTask& task : placement.tasks()) {
    wire::SessionMessage message;
    wire::JobReport& report = *message.mutable_job_report();
    report.set_job_id(job_id);
    report.set_state(wire::JobReport::STATE_GRANTED);
    *report.add_tasks()->mutable_range() = task.range();
    report.mutable_tasks(0)->set_completed_layer_count(context_.GetModel().layer_count / 2);
    supervisor_->HandleMessage(task.node(), message);
  }
  const auto list_released_nodes = [&] {
    std::set<NodeId> nodes;
    for (const OutgoingMessage& message : TakeMessages(wire::SessionMessage::kJobRelease)) {
      if (message.envelope.session().job_release().job_id() == job_id) {
        nodes.insert(message.destination);
      }
    }
    return nodes;
  };
  const NodeId owner = supervisor_->GetJob()->GetOwner();
  view_.nodes[owner].is_reachable = false;
  supervisor_->HandleTick();
  DeliverReply(TakeMessage(wire::SessionMessage::kPlanRequest));

  const int begin = supervisor_->GetJob()->GetProgress().GetPlacement().tasks(0).range().begin();
  std::set<NodeId> kept_nodes;
  std::set<NodeId> other_nodes;
  for (const wire::PlacedTask& task : placement.tasks()) {
    (task.range().end() <= begin ? kept_nodes : other_nodes).insert(task.node());
  }
  EXPECT_GE(kept_nodes.size(), 2);
  EXPECT_EQ(list_released_nodes(), other_nodes);
  supervisor_->ReleaseJobs();
  EXPECT_EQ(list_released_nodes(), kept_nodes);
}

TEST_F(AdmissionTest, PlansOnTheGatewayIfTheSchedulerIsTheSuspectedNode) {
  ASSERT_TRUE(UsesNode("n1"));
  EXPECT_EQ(SuspectNodes({"n1"}).at(0).destination, "n0");
}

TEST_F(AdmissionTest, KeepsTheJobIfTheSuspectedNodeIsHeardBeforeTheReply) {
  const uint64_t job_id = supervisor_->GetJob()->GetId();
  const OutgoingMessage request = SuspectNodes({"n2"}).at(0);
  view_.nodes["n2"].is_suspected = false;
  DeliverReply(request.envelope.session());
  EXPECT_EQ(supervisor_->GetJob()->GetId(), job_id);
}

TEST_F(AdmissionTest, WaitsForASilentSchedulerUntilTheDeadline) {
  PlanNegotiation negotiation(
      context_, 2, {.header = MakeHeader(128, 128, "bob"), .deadline = std::chrono::seconds(60)},
      false);
  JobSupervisor supervisor(context_, status_, negotiation);
  for (int second = 0; second < 61; ++second) {
    ASSERT_TRUE(second == 60 || !supervisor.GetFailure()) << second;
    core_.now += std::chrono::seconds(1);
    supervisor.HandleTick();
  }
  ASSERT_TRUE(supervisor.GetFailure());
  EXPECT_EQ(supervisor.GetFailure()->error.code, ErrorCode::kBusy);
}

TEST_F(AdmissionTest, KeepsTheJobIfSeveralNodesAreSilent) {
  EXPECT_THAT(SuspectNodes({"n2", "n3"}), testing::IsEmpty());
}

// A response of gateway n0 whose owner n1 has produced one token, with a ready standby on n2.
class GenerationTest : public SessionTest {
 protected:
  GenerationTest() {
    supervisor_.emplace(context_, status_, negotiation_);
    wire::SessionMessage message;
    wire::PlanReply& reply = *message.mutable_plan_reply();
    reply.set_request_id(negotiation_.GetRequest().request_id());
    *reply.mutable_proposal()->mutable_plan() = header_->plan();
    wire::PlacedTask& task = *reply.mutable_proposal()->mutable_placement()->add_tasks();
    task.set_node("n1");
    task.set_generates(true);
    *task.mutable_range() = EncodeRange({0, 128});
    supervisor_->HandleMessage("n0", message);
    job_id_ = supervisor_->GetJob()->GetId();

    wire::JobReport& report = *message.mutable_job_report();
    report.set_job_id(job_id_);
    report.set_state(wire::JobReport::STATE_GRANTED);
    report.add_tasks()->set_completed_layer_count(context_.GetModel().layer_count);
    report.set_standby("n2");
    report.set_is_standby_ready(true);
    supervisor_->HandleMessage("n1", message);
    report_message_ = message;
    DeliverToken("n1", job_id_, 0);
    core_.outbox = {};
  }

  // Returns the time until the response fails, or 10 minutes. No node has a span, and each answers
  // an assignment with `state`.
  Duration RunUntilFailure(wire::JobReport::State state) {
    const Instant start_time = core_.now;
    while (!supervisor_->GetFailure() && core_.now - start_time < std::chrono::minutes(10)) {
      core_.now += context_.timing.progress_interval;
      supervisor_->HandleTick();
      for (const OutgoingMessage& sent : TakeMessages(wire::SessionMessage::kJobAssignment)) {
        wire::SessionMessage message;
        message.mutable_job_report()->set_job_id(sent.envelope.session().job_assignment().job_id());
        message.mutable_job_report()->set_state(state);
        supervisor_->HandleMessage(sent.destination, message);
      }
      std::erase_if(core_.outbox.messages, [](const OutgoingMessage& sent) {
        return !sent.envelope.session().has_job_assignment();
      });
    }
    return core_.now - start_time;
  }

  void DeliverToken(const NodeId& sender, uint64_t job_id, int index) {
    wire::SessionMessage message;
    message.mutable_token_delivery()->set_job_id(job_id);
    message.mutable_token_delivery()->add_tokens()->set_index(index);
    supervisor_->HandleMessage(sender, message);
  }

  // Returns the ID of the job that the standby is assigned once it has reported its spans.
  uint64_t SuspectOwner() {
    view_.nodes["n1"].is_suspected = true;
    supervisor_->HandleTick();
    const OutgoingMessage assignment = ReportStandbySpans();
    EXPECT_EQ(assignment.destination, "n2");
    return assignment.envelope.session().job_assignment().job_id();
  }

  // Answers the holdings query as n2, and returns the resulting assignment.
  OutgoingMessage ReportStandbySpans() {
    wire::SessionMessage message;
    wire::HoldingsReply& reply = *message.mutable_holdings_reply();
    reply.set_query_id(
        TakeMessage(wire::SessionMessage::kHoldingsQuery).holdings_query().query_id());
    *reply.add_spans() = IdentifyHeaderSpan(*header_, {ContextKind::kRows, {0, 128}});
    supervisor_->HandleMessage("n2", message);
    return TakeMessages(wire::SessionMessage::kJobAssignment).at(0);
  }

  SharedHeader header_ = std::make_shared<const wire::ResponseHeader>(MakeHeader(128, 128));
  RequestStatus status_{context_, 1};
  PlanNegotiation negotiation_{context_, 1, {.header = *header_}, false};
  uint64_t job_id_ = 0;
  wire::SessionMessage report_message_;
  std::optional<JobSupervisor> supervisor_;
};

TEST_F(GenerationTest, ResumesAFlexResponseInItsClass) {
  wire::ResponseHeader header = *header_;
  header.set_api_metadata(R"({"flex":true})");
  supervisor_.emplace(context_, status_, std::make_shared<const wire::ResponseHeader>(header),
                      std::vector<wire::Token>(1));
  core_.now += std::chrono::seconds(1);
  supervisor_->HandleTick();
  const OutgoingMessage sent = TakeMessages(wire::SessionMessage::kJobAssignment).at(0);
  EXPECT_EQ(sent.envelope.session().job_assignment().work_class(), wire::WORK_CLASS_FLEX);
}

TEST_F(GenerationTest, KeepsTheEarlyTakeoverWhenASuspectedOwnerIsLost) {
  const uint64_t job_id = SuspectOwner();
  view_.nodes["n1"].is_reachable = false;
  supervisor_->HandleTick();
  EXPECT_TRUE(TakeMessages(wire::SessionMessage::kHoldingsQuery).empty());
  DeliverToken("n2", job_id, 1);
  EXPECT_EQ(supervisor_->GetTokens().size(), 2);
  EXPECT_EQ(supervisor_->GetJob()->GetOwner(), "n2");
}

TEST_F(GenerationTest, PlacesATakeoverThatFetchesItsSpansAgainWhenANodeReturns) {
  view_.nodes["n1"].is_reachable = false;
  view_.nodes["n2"].is_draining = true;
  supervisor_->HandleTick();
  ASSERT_NE(ReportStandbySpans().destination, "n2");
  view_.nodes["n1"].is_reachable = true;
  supervisor_->HandleTick();
  EXPECT_FALSE(TakeMessages(wire::SessionMessage::kHoldingsQuery).empty());
}

TEST_F(GenerationTest, DeliversEachTokenOnceIfASuspectedOwnerIsAlive) {
  const uint64_t job_id = SuspectOwner();
  for (const int index : {1, 2}) DeliverToken("n1", job_id_, index);
  for (const int index : {1, 2, 3}) DeliverToken("n2", job_id, index);
  ASSERT_EQ(supervisor_->GetTokens().size(), 4);
  for (int index = 0; index < 4; ++index) EXPECT_EQ(supervisor_->GetTokens()[index].index(), index);
}

TEST_F(GenerationTest, KeepsPacingTheOldOwnersTokensAfterThePromotion) {
  const uint64_t job_id = SuspectOwner();
  for (const int index : {1, 2, 3}) DeliverToken("n1", job_id_, index);
  DeliverToken("n2", job_id, 1);
  supervisor_->HandleTick();
  EXPECT_EQ(supervisor_->GetTokens().size(), 2);
  core_.now += std::chrono::milliseconds(250);
  supervisor_->HandleTick();
  EXPECT_EQ(supervisor_->GetTokens().size(), 3);
}

TEST_F(GenerationTest, UsesTheSpareIfTheFirstStandbyIsSilentToo) {
  report_message_.mutable_job_report()->set_standby("n3");
  report_message_.mutable_job_report()->add_other_ready_standbys("n2");
  supervisor_->HandleMessage("n1", report_message_);
  view_.nodes["n3"].is_suspected = true;
  DeliverToken("n2", SuspectOwner(), 1);
  EXPECT_EQ(supervisor_->GetJob()->GetOwner(), "n2");
}

TEST_F(GenerationTest, FailsIfNoNodeCouldHoldTheResponse) {
  view_.nodes["n1"].is_reachable = false;
  for (auto& [id, node] : view_.nodes) node.memory_budget_bytes = 1;
  EXPECT_GE(RunUntilFailure(wire::JobReport::STATE_GRANTED), context_.timing.placement_timeout);
  EXPECT_EQ(supervisor_->GetFailure().value().error.code, ErrorCode::kUnavailable);
}

TEST_F(GenerationTest, FailsIfEveryNodeRefusesTheJob) {
  view_.nodes["n1"].is_reachable = false;
  RunUntilFailure(wire::JobReport::STATE_REFUSED);
  EXPECT_EQ(supervisor_->GetFailure().value().error.code, ErrorCode::kUnavailable);
}

TEST_F(GenerationTest, FailsIfEveryNodeDropsTheAssignment) {
  view_.nodes["n1"].is_reachable = false;
  RunUntilFailure(wire::JobReport::STATE_UNKNOWN);
  EXPECT_EQ(supervisor_->GetFailure().value().error.code, ErrorCode::kUnavailable);
}

TEST_F(GenerationTest, WaitsWhileOtherStreamsHaveTheMemory) {
  view_.nodes["n1"].is_reachable = false;
  for (auto& [id, node] : view_.nodes)
    node.session_memory.stream_bytes = node.memory_reserved_bytes = node.memory_budget_bytes;
  RunUntilFailure(wire::JobReport::STATE_GRANTED);
  EXPECT_FALSE(supervisor_->GetFailure());
  EXPECT_TRUE(supervisor_->AwaitsMemory());
}

TEST_F(GenerationTest, StartsNoTakeoverIfTheStandbyIsSilentToo) {
  view_.nodes["n1"].is_suspected = view_.nodes["n2"].is_suspected = true;
  supervisor_->HandleTick();
  EXPECT_TRUE(TakeMessages(wire::SessionMessage::kHoldingsQuery).empty());
}

}  // namespace
}  // namespace seqsplit
