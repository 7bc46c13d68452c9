#include "simulator/recovery_checker.h"

#include <algorithm>
#include <ranges>

namespace seqsplit::simulator {
namespace {

// Covers a gateway's retry, and the message by which a scheduler learns of the wait.
constexpr Duration kReactionTime = std::chrono::seconds(1);

}  // namespace

RecoveryChecker::RecoveryChecker(Environment& environment, SimulatedCluster& cluster)
    : environment_(environment), cluster_(cluster) {
  cluster.GetNetwork().AddSendObserver(std::bind_front(&RecoveryChecker::CheckMessage, this));
}

void RecoveryChecker::CheckMessage(int sender, int receiver, const wire::SessionMessage& message) {
  if (std::max(sender, receiver) >= cluster_.CountNodes()) return;  // A worker is no gateway.
  if (message.has_plan_request() && !message.plan_request().is_admitted()) {
    new_request_ids_.insert(message.plan_request().request_id());
  } else if (const wire::PlanReply& reply = message.plan_reply(); reply.has_proposal()) {
    if (new_request_ids_.erase(reply.request_id()) > 0 && !reply.proposal().inherits_admission())
      RecordAdmission(sender);
  } else if (message.has_holdings_query()) {
    RecordSearch(sender, message.holdings_query());
  } else if (message.has_job_release()) {
    jobs_.erase({message.job_release().job_id(), receiver});
  } else if (const wire::JobAssignment& assignment = message.job_assignment();
             std::ranges::any_of(assignment.tasks(), &wire::PlacedTask::generates)) {
    const StreamKey key(sender, assignment.header().response_id());
    jobs_[{assignment.job_id(), receiver}] = key;
    const auto wait = waits_.extract(key);
    if (!wait || !wait.mapped().retry_time ||
        wait.mapped().compute_nodes != ListComputeNodes(sender))
      return;
    environment_.Count("session: stream waited for memory");
    if (!wait.mapped().was_overtaken) return;
    environment_.ReportViolation("recovery", "a new request was admitted while {} waited at n{}",
                                 key.second, sender);
  }
}

void RecoveryChecker::RecordSearch(int gateway, const wire::HoldingsQuery& query) {
  const StreamKey key(gateway, query.response_id());
  if (std::ranges::count(std::views::values(jobs_), key) > 0) return;
  const Duration now = environment_.GetTime();
  Wait& wait = waits_[key];
  if (wait.query_id == query.query_id()) return;
  if (wait.compute_nodes != ListComputeNodes(gateway) || now - wait.query_time > kReactionTime) {
    wait = {ListComputeNodes(gateway)};
  } else if (!wait.retry_time) {
    wait.retry_time = now;
  }
  wait.query_id = query.query_id();
  wait.query_time = now;
}

void RecoveryChecker::RecordAdmission(int scheduler) {
  for (auto& [key, wait] : waits_) {
    const Duration informed_time = std::max(
        {wait.retry_time.value_or(Duration::max()), cluster_.GetNode(scheduler).active_time,
         cluster_.GetNetwork().GetUndisturbedTime(key.first, scheduler)});
    wait.was_overtaken |= informed_time < environment_.GetTime() - kReactionTime;
  }
}

std::map<NodeId, uint64_t> RecoveryChecker::ListComputeNodes(int gateway) const {
  std::map<NodeId, uint64_t> nodes;
  for (const auto& [node, state] : cluster_.GetNode(gateway).GetView().nodes) {
    if (state.AcceptsTasks()) nodes[node] = state.incarnation;
  }
  return nodes;
}

}  // namespace seqsplit::simulator
