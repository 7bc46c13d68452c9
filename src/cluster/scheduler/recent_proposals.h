#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "cluster/planner/link_reservations.h"
#include "cluster/prefill_order.h"
#include "cluster/scheduler/request_table.h"

namespace seqsplit {

// The proposals of this scheduler whose prefill is running, or whose reply may be asked for again.
class RecentProposals {
 public:
  struct Entry {
    RequestKey request_key;
    wire::PlanRequest request;  // With the chosen prompt.
    wire::PlanReply::Proposal proposal;
    Instant time;
    Instant prefill_end_time;  // As predicted, and later as its gateway projects it.
    std::map<NodeId, Instant> backlog_end_times;
    LinkReservations link_reservations;
    bool is_refused = false;  // As in RequestLease.
  };

  explicit RecentProposals(const SessionContext& context) : context_(context) {}

  // Sets the times of `entry`. `placement` was made for `view`.
  void AddEntry(Entry entry, const ClusterView& view, const Placement& placement);
  void HandleLease(const NodeId& gateway, const wire::RequestLease& lease);
  void HandleTick();

  // Returns the view with the reservations that heartbeats do not report: those of proposals that
  // are too recent, and those of work that yields to requests with the default deadline.
  // It counts only the work that precedes a request with `due_time`.
  ClusterView PredictView(const RequestKey& key, const wire::PlanRequest& request,
                          Duration due_time) const;

  // Returns the latest due time of the awaited prefills that `placement` would make late by running
  // ahead of them.
  std::optional<Duration> FindDisplacedDueTime(const RequestKey& key,
                                               const wire::PlanRequest& request, Duration due_time,
                                               const Placement& placement) const;

  const std::deque<Entry>& GetEntries() const { return entries_; }

 private:
  QueuedPrefill DescribeEntry(const Entry& entry) const;

  const SessionContext& context_;
  std::deque<Entry> entries_;
};

}  // namespace seqsplit
