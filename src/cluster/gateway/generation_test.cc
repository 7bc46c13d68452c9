#include "cluster/gateway/generation.h"

#include "cluster/session_test_support.h"

namespace seqsplit {
namespace {

// A response of gateway n0 whose owner n1 has produced one token, with a ready standby on n2.
class GenerationTest : public SessionTest {
 protected:
  GenerationTest() {
    wire::Placement placement;
    wire::PlacedTask& task = *placement.add_tasks();
    task.set_node("n1");
    task.set_generates(true);
    *task.mutable_range() = EncodeRange({0, 128});
    auto job = std::make_unique<GatewayJob>(context_, wire::JobAssignment(), placement);
    job_id_ = job->GetId();
    generation_.emplace(context_, header_, std::vector<wire::Token>(), std::move(job), summary_);

    wire::SessionMessage message;
    wire::JobReport& report = *message.mutable_job_report();
    report.set_job_id(job_id_);
    report.set_state(wire::JobReport::STATE_GRANTED);
    report.add_tasks()->set_completed_layer_count(context_.GetModel().layer_count);
    report.set_standby("n2");
    report.set_is_standby_ready(true);
    generation_->HandleMessage("n1", message);
    report_message_ = message;
    DeliverToken("n1", job_id_, 0);
    core_.outbox = {};
  }

  void DeliverToken(const NodeId& sender, uint64_t job_id, int index) {
    wire::SessionMessage message;
    message.mutable_token_delivery()->set_job_id(job_id);
    message.mutable_token_delivery()->add_tokens()->set_index(index);
    generation_->HandleMessage(sender, message);
  }

  // Returns the ID of the job that the standby is assigned once it has reported its spans.
  uint64_t SuspectOwner() {
    view_.nodes["n1"].is_suspected = true;
    generation_->HandleTick();
    wire::SessionMessage message;
    wire::HoldingsReply& reply = *message.mutable_holdings_reply();
    reply.set_query_id(
        TakeMessage(wire::SessionMessage::kHoldingsQuery).holdings_query().query_id());
    *reply.add_spans() = IdentifyHeaderSpan(*header_, {ContextKind::kRows, {0, 128}});
    generation_->HandleMessage("n2", message);
    const OutgoingMessage assignment = TakeMessages(wire::SessionMessage::kJobAssignment).at(0);
    EXPECT_EQ(assignment.destination, "n2");
    return assignment.envelope.session().job_assignment().job_id();
  }

  SharedHeader header_ = std::make_shared<const wire::ResponseHeader>(MakeHeader(128, 128));
  wire::RequestSummary summary_;
  uint64_t job_id_ = 0;
  wire::SessionMessage report_message_;
  std::optional<Generation> generation_;
};

TEST_F(GenerationTest, KeepsTheEarlyTakeoverWhenASuspectedOwnerIsLost) {
  const uint64_t job_id = SuspectOwner();
  view_.nodes["n1"].is_reachable = false;
  generation_->HandleTick();
  EXPECT_TRUE(TakeMessages(wire::SessionMessage::kHoldingsQuery).empty());
  DeliverToken("n2", job_id, 1);
  EXPECT_EQ(generation_->GetTokens().size(), 2);
  EXPECT_EQ(summary_.owner(), "n2");
}

TEST_F(GenerationTest, DeliversEachTokenOnceIfASuspectedOwnerIsAlive) {
  const uint64_t job_id = SuspectOwner();
  for (const int index : {1, 2}) DeliverToken("n1", job_id_, index);
  for (const int index : {1, 2, 3}) DeliverToken("n2", job_id, index);
  ASSERT_EQ(generation_->GetTokens().size(), 4);
  for (int index = 0; index < 4; ++index) EXPECT_EQ(generation_->GetTokens()[index].index(), index);
}

TEST_F(GenerationTest, UsesTheSpareIfTheFirstStandbyIsSilentToo) {
  report_message_.mutable_job_report()->set_standby("n3");
  report_message_.mutable_job_report()->add_other_ready_standbys("n2");
  generation_->HandleMessage("n1", report_message_);
  view_.nodes["n3"].is_suspected = true;
  DeliverToken("n2", SuspectOwner(), 1);
  EXPECT_EQ(summary_.owner(), "n2");
}

TEST_F(GenerationTest, StartsNoTakeoverIfTheStandbyIsSilentToo) {
  view_.nodes["n1"].is_suspected = view_.nodes["n2"].is_suspected = true;
  generation_->HandleTick();
  EXPECT_TRUE(TakeMessages(wire::SessionMessage::kHoldingsQuery).empty());
}

}  // namespace
}  // namespace seqsplit
