#include "cluster/gateway/gateway_job.h"

#include <gmock/gmock.h>

#include "cluster/session_test_support.h"

namespace seqsplit {
namespace {

using Body = wire::SessionMessage;
using testing::ElementsAre;

class GatewayJobTest : public SessionTest {
 protected:
  GatewayJob StartJob(int token_count) {
    wire::JobAssignment assignment;
    *assignment.mutable_header() = MakeHeader(token_count, token_count);
    wire::Placement placement;
    wire::PlacedTask& task = *placement.add_tasks();
    task.set_node("n1");
    task.set_generates(true);
    *task.mutable_range() = EncodeRange({0, token_count});
    return {context_, std::move(assignment), std::move(placement)};
  }

  std::vector<Lane> TakeLanes(Body::BodyCase kind) {
    std::vector<Lane> lanes;
    for (const OutgoingMessage& message : TakeMessages(kind)) lanes.push_back(message.lane);
    return lanes;
  }

  std::vector<Lane> RenewLease(GatewayJob& job) {
    core_.now += context_.timing.renewal_interval;
    job.HandleTick();
    return TakeLanes(Body::kLeaseRenewal);
  }
};

TEST_F(GatewayJobTest, LongPromptAvoidsTheControlLaneAndPrecedesItsRenewalsAndRelease) {
  GatewayJob job = StartJob(32000);
  EXPECT_THAT(TakeLanes(Body::kJobAssignment), ElementsAre(Lane::kRepair));
  EXPECT_THAT(RenewLease(job), ElementsAre(Lane::kRepair));

  wire::JobReport report;
  job.HandleReport("n1", report, 0);  // The assignment was lost.
  EXPECT_THAT(TakeLanes(Body::kJobAssignment), ElementsAre(Lane::kRepair));
  report.set_state(wire::JobReport::STATE_GRANTED);
  job.HandleReport("n1", report, 0);
  EXPECT_THAT(RenewLease(job), ElementsAre(Lane::kControl));

  job.ReleaseTasks();
  EXPECT_THAT(TakeLanes(Body::kJobRelease), ElementsAre(Lane::kControl, Lane::kRepair));
}

TEST_F(GatewayJobTest, ShortPromptUsesOnlyTheControlLane) {
  GatewayJob job = StartJob(12000);
  EXPECT_THAT(TakeLanes(Body::kJobAssignment), ElementsAre(Lane::kControl));
  EXPECT_THAT(RenewLease(job), ElementsAre(Lane::kControl));
  job.ReleaseTasks();
  EXPECT_THAT(TakeLanes(Body::kJobRelease), ElementsAre(Lane::kControl));
}

}  // namespace
}  // namespace seqsplit
