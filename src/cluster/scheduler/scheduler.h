#pragma once

#include <deque>
#include <string>
#include <vector>

#include "cluster/planner/admission_margin.h"
#include "cluster/planner/arrival_rate.h"
#include "cluster/planner/prompt_choice.h"
#include "cluster/scheduler/admission_window.h"
#include "cluster/scheduler/fair_share.h"
#include "cluster/scheduler/healthy_rates.h"
#include "cluster/scheduler/recent_proposals.h"
#include "cluster/scheduler/session_balance.h"
#include "cluster/spans/span_directory.h"

namespace seqsplit {

// Proposes plans and advises session moves, from soft state. Every node has one and answers whoever
// asks; gateways ask the node that their view names. Workers grant the reservations, so two
// schedulers at once cannot overbook a node.
class Scheduler {
 public:
  explicit Scheduler(SessionContext& context) : context_(context) {}

  // Ignores the messages that are for a gateway or a worker.
  void HandleMessage(const NodeId& sender, const wire::SessionMessage& message);
  void HandleTick();

 private:
  // A request with each of its prompts. The three lists are in order of preference.
  struct Variants {
    std::vector<wire::PlanRequest> requests;
    std::vector<NewRequest> planner_requests;
    std::vector<std::vector<SpanDirectory::Match>> matches;
  };

  // The plan of a request with one due time.
  struct Attempt {
    Duration due_time{0};
    ClusterView view;
    Variants variants;
    std::expected<PromptChoice, Refusal> choice;
  };

  void HandleLease(const NodeId& gateway, const wire::RequestLease& lease);
  void HandleRequest(const RequestKey& key, const wire::PlanRequest& request);
  void AnswerWaitingRequests();
  void SendReply(const RequestKey& key, const wire::PlanRequest& request, wire::PlanReply reply);
  // The replies of these lack their request_id. A request that waits for a slot gets none yet.
  std::optional<wire::PlanReply> AnswerRequest(const RequestKey& key, wire::PlanRequest request);
  wire::PlanRequest DiscardKeptTasksIfFaster(const RequestKey& key,
                                             wire::PlanRequest request) const;
  wire::PlanReply ProposePlan(const RequestKey& key, const wire::PlanRequest& request);
  wire::PlanReply ReviewRefusal(const RequestKey& key, const Variants& variants, ClusterView view,
                                const Refusal& refusal);

  Duration GetDueTime(const wire::PlanRequest& request) const;
  double PredictPreemptionFactor(const wire::PlanRequest& request) const;
  Attempt PlanAtBestDueTime(const RequestKey& key, const wire::PlanRequest& request) const;
  Attempt PlanAtDueTime(const RequestKey& key, const wire::PlanRequest& request,
                        Duration due_time) const;
  Variants ListVariants(const ClusterView& view, const wire::PlanRequest& request) const;
  std::vector<SpanDirectory::Match> FindMatches(const ClusterView& view,
                                                const wire::PlanRequest& request) const;
  // `proposal` is null if the request would be refused.
  bool ShouldAwaitRunningPrefill(const RequestKey& key, const wire::PlanRequest& request,
                                 const Proposal* proposal) const;
  // Returns false if the request must be refused for other people's sake.
  bool ClaimFairShare(const wire::PlanRequest& request, const Proposal& proposal);
  bool MayHaveUnknownWorker() const;
  bool NeedsFlexWork() const;
  double GetErrorFactor() const;

  SessionContext& context_;
  RequestTable requests_{context_};
  AdmissionWindow window_{context_};
  RecentProposals proposals_{context_};
  SessionBalancer balancer_{context_};
  SpanDirectory directory_;
  HealthyRates healthy_rates_;
  PredictionErrors prediction_errors_;
  ArrivalRate arrival_rate_;  // Of new requests with the default deadline.
  FairShare fair_share_{context_};
  std::deque<Instant> busy_refusal_times_;
  Instant next_review_time_ = Instant::min();
  int64_t start_unix_ms_ = 0;
};

}  // namespace seqsplit
