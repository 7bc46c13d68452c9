// A scheduler's directory can list spans that their nodes have since evicted or erased.

#include <gmock/gmock.h>

#include "cluster/gateway/job_supervisor.h"
#include "cluster/scheduler/scheduler.h"
#include "cluster/session_test_support.h"
#include "cluster/worker/worker.h"

namespace seqsplit {
namespace {

using Body = wire::SessionMessage;

// The parameter is the number of nodes. The directory lists the prompt on each, and none has it.
class StaleCacheTest : public SessionTest, public testing::WithParamInterface<int> {};

TEST_P(StaleCacheTest, RequestIsRecomputedInsteadOfRefused) {
  while (std::ssize(view_.nodes) > GetParam()) view_.nodes.erase(std::prev(view_.nodes.end()));
  const wire::ResponseHeader header = MakeHeader(2000, 2000);
  Scheduler scheduler(context_);
  Body update;
  wire::CacheUpdate::Span& span = *update.mutable_cache_update()->add_added_spans();
  *span.mutable_identity() = IdentifyHeaderSpan(header, {ContextKind::kRows, {0, 1984}});
  *span.mutable_plan() = header.plan();
  for (const auto& [node, state] : view_.nodes) scheduler.HandleMessage(node, update);

  RequestStatus status(context_, 1);
  PlanNegotiation negotiation(context_, 1, {.header = header}, false);
  JobSupervisor supervisor(context_, status, negotiation);
  int refusal_count = 0;
  while (!core_.outbox.messages.empty()) {
    for (const OutgoingMessage& outgoing : std::exchange(core_.outbox.messages, {})) {
      const Body& message = outgoing.envelope.session();
      scheduler.HandleMessage("n0", message);
      supervisor.HandleMessage("n0", message);
      if (!message.has_job_assignment()) continue;
      ClusterView worker_view = view_;
      worker_view.self = outgoing.destination;
      SessionContext worker_context{core_, worker_view, planner_, context_.default_deadline, 0};
      Worker(worker_context).HandleMessage("n0", message, nullptr);
      const Body report = TakeMessage(Body::kJobReport);
      refusal_count += report.job_report().state() == wire::JobReport::STATE_REFUSED ? 1 : 0;
      supervisor.HandleMessage(outgoing.destination, report);
    }
  }
  ASSERT_FALSE(supervisor.GetFailure()) << supervisor.GetFailure()->error.message;
  EXPECT_EQ(refusal_count, GetParam());
  EXPECT_TRUE(supervisor.GetJob()->IsGranted());
  EXPECT_EQ(supervisor.GetJob()->GetAssignment().header().cached_token_count(), 0);
  EXPECT_THAT(negotiation.GetRequest().excluded_nodes(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, StaleCacheTest, testing::Values(2, 6));

}  // namespace
}  // namespace seqsplit
