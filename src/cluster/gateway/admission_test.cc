#include "cluster/gateway/admission.h"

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
    admission_.emplace(context_, MakeHeader(12000, 12000), core_.now + std::chrono::seconds(4),
                       wire::WORK_CLASS_DEADLINE, /*is_admitted=*/false, summary_);
    DeliverReply(TakeMessage(wire::SessionMessage::kPlanRequest));
  }

  void DeliverReply(const wire::SessionMessage& request) {
    scheduler_.HandleMessage("n0", request);
    admission_->HandleMessage("n1", TakeMessage(wire::SessionMessage::kPlanReply));
  }

  std::vector<OutgoingMessage> SuspectNodes(const std::vector<NodeId>& nodes) {
    for (const NodeId& node : nodes) view_.nodes[node].is_suspected = true;
    admission_->HandleTick();
    return TakeMessages(wire::SessionMessage::kPlanRequest);
  }

  bool UsesNode(const NodeId& node) const {
    return admission_->GetJob()->GetProgress().ListRequiredNodes().contains(node);
  }

  Scheduler scheduler_{context_};
  wire::RequestSummary summary_;
  std::optional<Admission> admission_;
};

TEST_F(AdmissionTest, ResplitsWithoutASuspectedNode) {
  ASSERT_TRUE(UsesNode("n2"));
  const OutgoingMessage request = SuspectNodes({"n2"}).at(0);
  EXPECT_EQ(request.destination, "n1");
  DeliverReply(request.envelope.session());
  EXPECT_FALSE(UsesNode("n2"));
}

TEST_F(AdmissionTest, ReusesTheRunningSlicesBeforeALostOwner) {
  const uint64_t job_id = admission_->GetJob()->GetId();
  const wire::Placement placement = admission_->GetJob()->GetProgress().GetPlacement();
  for (const wire::PlacedTask& task : placement.tasks()) {
    wire::SessionMessage message;
    wire::JobReport& report = *message.mutable_job_report();
    report.set_job_id(job_id);
    report.set_state(wire::JobReport::STATE_GRANTED);
    *report.add_tasks()->mutable_range() = task.range();
    report.mutable_tasks(0)->set_completed_layer_count(context_.GetModel().layer_count / 2);
    admission_->HandleMessage(task.node(), message);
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
  const NodeId owner = admission_->GetJob()->GetOwner();
  view_.nodes[owner].is_reachable = false;
  admission_->HandleTick();
  DeliverReply(TakeMessage(wire::SessionMessage::kPlanRequest));

  const int begin = admission_->GetJob()->GetProgress().GetPlacement().tasks(0).range().begin();
  std::set<NodeId> kept_nodes;
  std::set<NodeId> other_nodes;
  for (const wire::PlacedTask& task : placement.tasks()) {
    (task.range().end() <= begin ? kept_nodes : other_nodes).insert(task.node());
  }
  EXPECT_GE(kept_nodes.size(), 2);
  EXPECT_EQ(list_released_nodes(), other_nodes);
  admission_.reset();
  EXPECT_EQ(list_released_nodes(), kept_nodes);
}

TEST_F(AdmissionTest, PlansOnTheGatewayIfTheSchedulerIsTheSuspectedNode) {
  ASSERT_TRUE(UsesNode("n1"));
  EXPECT_EQ(SuspectNodes({"n1"}).at(0).destination, "n0");
}

TEST_F(AdmissionTest, KeepsTheJobIfTheSuspectedNodeIsHeardBeforeTheReply) {
  const uint64_t job_id = admission_->GetJob()->GetId();
  const OutgoingMessage request = SuspectNodes({"n2"}).at(0);
  view_.nodes["n2"].is_suspected = false;
  DeliverReply(request.envelope.session());
  EXPECT_EQ(admission_->GetJob()->GetId(), job_id);
}

TEST_F(AdmissionTest, KeepsTheJobIfSeveralNodesAreSilent) {
  EXPECT_THAT(SuspectNodes({"n2", "n3"}), testing::IsEmpty());
}

}  // namespace
}  // namespace seqsplit
