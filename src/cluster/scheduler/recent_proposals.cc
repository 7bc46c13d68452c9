#include "cluster/scheduler/recent_proposals.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seqsplit {
namespace {

// A proposal is added to the view for this long. After that, heartbeats include its reservations.
constexpr Duration kReportDelay = std::chrono::milliseconds(250);

void AddSessionMemory(const wire::Placement& placement, const NodeId& owner, ClusterView& view) {
  SessionMemory& memory = view.nodes.at(owner).session_memory;
  memory.stream_bytes += placement.cache_bytes();
  memory.final_bytes += placement.final_cache_bytes();
  if (!view.nodes.contains(placement.proposed_standby())) return;
  NodeView& standby = view.nodes.at(placement.proposed_standby());
  standby.memory_reserved_bytes += placement.standby_memory_bytes();
  standby.session_memory.takeover_bytes[owner] += placement.cache_bytes();
}

QueuedPrefill DescribeRequest(const wire::PlanRequest& request, Duration due_time) {
  return {ComputePriority(request.work_class(), due_time), CanWait(request.work_class()),
          Duration(request.deadline_us())};
}

// Returns the time for which `placement` occupies a node of `other`.
Duration PredictDelay(const Placement& placement, const wire::Placement& other) {
  Duration delay{0};
  for (const PlacedTask& task : placement.tasks) {
    if (std::ranges::count(other.tasks(), task.node, &wire::PlacedTask::node) > 0)
      delay = std::max(delay, task.predicted_busy_time);
  }
  return delay;
}

}  // namespace

QueuedPrefill RecentProposals::DescribeEntry(const Entry& entry) const {
  QueuedPrefill prefill = DescribeRequest(entry.request, Duration(entry.proposal.due_time_us()));
  prefill.time_left -= context_.GetTime() - entry.time;
  return prefill;
}

std::optional<Duration> RecentProposals::FindDisplacedDueTime(const RequestKey& key,
                                                              const wire::PlanRequest& request,
                                                              Duration due_time,
                                                              const Placement& placement) const {
  const QueuedPrefill added = DescribeRequest(request, due_time);
  std::optional<Duration> latest_due_time;
  for (const Entry& entry : entries_) {
    const QueuedPrefill prefill = DescribeEntry(entry);
    const Duration finish_time = entry.prefill_end_time - context_.GetTime();
    if (entry.request_key == key || IsBackground(entry.request.work_class()) ||
        finish_time <= Duration() || !added.Precedes(prefill) ||
        !prefill.IsMadeLate(finish_time, PredictDelay(placement, entry.proposal.placement())))
      continue;
    latest_due_time =
        std::max(latest_due_time, std::optional(Duration(entry.proposal.due_time_us())));
  }
  return latest_due_time;
}

void RecentProposals::AddEntry(Entry entry, const ClusterView& view, const Placement& placement) {
  entry.time = context_.GetTime();
  entry.prefill_end_time = entry.time + placement.tasks.back().predicted_finish_time;
  // A node's backlog ends when it has both its CPU and its uplink free again.
  for (const PlacedTask& task : placement.tasks) {
    const Instant start_time = entry.time + view.nodes.at(task.node).prefill_backlog;
    entry.backlog_end_times.try_emplace(task.node, start_time).first->second +=
        std::max(task.predicted_busy_time, task.predicted_send_time);
  }
  entry.link_reservations = {view, placement};
  // Their gateways' projections include this only after their next reports.
  for (Entry& other : entries_) {
    if (other.prefill_end_time > entry.time && DescribeEntry(entry).Precedes(DescribeEntry(other)))
      other.prefill_end_time += PredictDelay(placement, other.proposal.placement());
  }
  entries_.push_back(std::move(entry));
}

// A proposal that was declined, replaced or abandoned would count as backlog until its predicted
// end.
void RecentProposals::HandleLease(const NodeId& gateway, const wire::RequestLease& lease) {
  const Instant now = context_.GetTime();
  const RequestKey key(gateway, lease.request_number());
  const bool is_abandoned =
      lease.state() == wire::RequestLease::STATE_RELEASED && lease.response_id().empty();
  std::erase_if(entries_, [&](const Entry& entry) {
    const bool is_unused =
        entry.request.request_id() != lease.proposal_id() && now - entry.time > kReportDelay;
    return entry.request_key == key && (is_abandoned || is_unused);
  });
  for (Entry& entry : entries_) {
    if (entry.request_key != key) continue;
    entry.prefill_end_time = now + Duration(lease.remaining_prefill_us());
    entry.is_refused = lease.is_refused() && lease.state() == wire::RequestLease::STATE_ADMITTED;
  }
}

void RecentProposals::HandleTick() {
  std::erase_if(entries_, [&](const Entry& entry) {
    return context_.GetTime() > entry.prefill_end_time + context_.timing.scheduler_timeout ||
           !context_.view.IsReachable(entry.request_key.first);
  });
}

ClusterView RecentProposals::PredictView(const RequestKey& key, const wire::PlanRequest& request,
                                         Duration due_time) const {
  const QueuedPrefill prefill = DescribeRequest(request, due_time);
  const Instant now = context_.GetTime();
  ClusterView view = context_.view;
  for (const NodeId& node : request.unreachable_nodes()) {
    if (view.nodes.contains(node)) view.nodes.at(node).is_reachable = false;
  }
  // A request that inherits its admission comes while its first gateway is only suspected.
  // The nodes' backlogs then omit that gateway's prefills, so no other request may count on it.
  const bool has_abandoned_prefill = std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.prefill_end_time > now && view.IsSuspected(entry.request_key.first);
  });
  if (has_abandoned_prefill || (request.is_admitted() && !request.has_replaced_plan())) {
    for (auto& [id, node] : view.nodes) node.is_reachable = view.IsResponsive(id);
  }
  // Such a request has released its earlier proposals, which workers refused.
  const bool follows_missing_input = !request.is_admitted() && !request.stale_cache_nodes().empty();
  for (const Entry& entry : entries_) {
    if (follows_missing_input && entry.request_key == key) continue;
    const bool is_unreported = now - entry.time < kReportDelay;
    const bool precedes = !prefill.Precedes(DescribeEntry(entry));
    const bool is_ahead =
        precedes &&
        (CanWait(entry.request.work_class()) ? entry.request_key != key : is_unreported);
    if (precedes && entry.request_key != key)
      entry.link_reservations.AddBacklogs(now - entry.time, view.link_backlogs);
    const Duration delay =
        entry.prefill_end_time - entry.time -
        Duration(entry.proposal.placement().tasks().rbegin()->predicted_finish_us());
    for (const wire::PlacedTask& task : entry.proposal.placement().tasks()) {
      if (!view.nodes.contains(task.node())) continue;
      NodeView& node = view.nodes.at(task.node());
      if (is_ahead) {
        node.prefill_backlog =
            std::max(node.prefill_backlog, entry.backlog_end_times.at(task.node()) + delay - now);
      }
      if (!is_unreported) continue;
      node.memory_reserved_bytes += task.memory_bytes();
      if (task.generates()) {
        AddSessionMemory(entry.proposal.placement(), task.node(), view);
        if (IsBackground(entry.request.work_class())) continue;  // As in WorkerJob::AddSessions.
        ++node.generating_session_count;
        node.generating_context_token_count += entry.request.prompt_token_count();
      }
    }
  }
  for (const wire::PlacedTask& task : request.replaced_tasks()) {
    if (!view.nodes.contains(task.node())) continue;
    NodeView& node = view.nodes.at(task.node());
    if (!CanWait(request.work_class()))
      node.prefill_backlog -= std::min(node.prefill_backlog, Duration(task.predicted_busy_us()));
    if (task.generates() && node.generating_session_count > 0) {
      node.generating_context_token_count -=
          node.generating_context_token_count / node.generating_session_count;
      --node.generating_session_count;
    }
  }
  // Nodes report only the backlog of work that cannot wait.
  for (const wire::PlacedTask& task : request.kept_tasks()) {
    if (view.nodes.contains(task.node()) && CanWait(request.work_class()))
      view.nodes.at(task.node()).prefill_backlog += Duration(task.predicted_busy_us());
  }
  for (const auto& [node, rate] : request.measured_compute_rates()) {
    if (view.nodes.contains(node) && std::isfinite(rate) && rate >= 1)
      view.nodes.at(node).operations_per_second = rate;
  }
  return view;
}

}  // namespace seqsplit
