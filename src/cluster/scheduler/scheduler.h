#pragma once

#include <deque>
#include <map>
#include <string>

#include "cluster/planner/admission_margin.h"
#include "cluster/planner/arrival_rate.h"
#include "cluster/session_context.h"
#include "cluster/spans/span_directory.h"

namespace seqsplit {

// Proposes plans and advises session moves, from soft state. Every node has one and answers whoever
// asks; gateways ask the node that their view names. Workers grant the reservations, so two
// schedulers at once cannot overbook a node.
class Scheduler {
 public:
  explicit Scheduler(SessionContext& context)
      : context_(context), next_balancing_time_(context.GetTime()) {}

  // Ignores the messages that are for a gateway or a worker.
  void HandleMessage(const NodeId& sender, const wire::SessionMessage& message);
  void HandleTick();

 private:
  // A proposal whose prefill is predicted to be running, or whose reply may be asked for again.
  struct RecentProposal {
    NodeId gateway;
    std::string principal;
    wire::WorkClass work_class;
    Instant time;
    wire::PlanReply reply;
    int64_t context_token_count = 0;
    std::map<NodeId, Instant> backlog_end_times;
  };

  void HandlePlanRequest(const NodeId& gateway, const wire::PlanRequest& request);
  // Adds the proposal to recent_proposals_.
  std::expected<wire::PlanReply::Proposal, Refusal> ProposePlan(const NodeId& gateway,
                                                                const wire::PlanRequest& request);
  std::vector<SpanDirectory::Match> FindMatches(const ClusterView& view,
                                                const wire::PlanRequest& request) const;
  ClusterView PredictView(const wire::PlanRequest& request) const;
  bool ExceedsFairShare(const wire::PlanRequest& request, const Proposal& proposal) const;
  void RecordOutcome(const NodeId& gateway, const wire::RequestSummary& summary);
  void ForgetEndedProposal(const NodeId& gateway, const wire::RequestSummary& summary);
  void RecordBusyRefusal();
  double GetErrorFactor() const;
  void BalanceSessions();

  SessionContext& context_;
  SpanDirectory directory_;
  PredictionErrors prediction_errors_;
  ArrivalRate arrival_rate_;  // Of new requests with the default deadline.
  std::deque<RecentProposal> recent_proposals_;
  std::map<std::string, Instant> last_request_times_;  // By principal.
  std::map<NodeId, Instant> move_end_times_;
  std::deque<Instant> busy_refusal_times_;
  int64_t last_admission_order_ = 0;
  Instant next_balancing_time_;
  NodeId overloaded_node_;
  Instant overload_start_time_;
};

}  // namespace seqsplit
