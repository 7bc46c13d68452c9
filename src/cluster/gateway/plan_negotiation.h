#pragma once

#include <set>
#include <string>

#include "cluster/gateway/gateway_job.h"
#include "cluster/gateway/prompt_variants.h"

namespace seqsplit {

// A new request's exchanges with the scheduler. Each proposal has its own response ID.
class PlanNegotiation {
 public:
  PlanNegotiation(SessionContext& context, uint64_t request_number, GenerateCall call,
                  bool is_speculative);

  // Tells the scheduler, with later requests, which spans the tasks of `job` that can finish
  // without `failed_nodes` will hold, and which reservations in its view belong to the other tasks.
  void DescribeReplacedJob(const GatewayJob& job, const std::set<NodeId>& failed_nodes);
  // Later plans reuse no span from the cache of `node`. Returns false if that was so already.
  [[nodiscard]] bool IgnoreCache(const NodeId& node);
  void RequestPlan(const std::set<NodeId>& excluded_nodes);
  // Call it while the reply is awaited. Returns false once that has timed out.
  [[nodiscard]] bool ResendIfDue();

  // Sets the accuracy and the selection score of `proposal` from this node's calibration table.
  // Returns false if this node's floors forbid it. Later requests then go to this node's scheduler.
  [[nodiscard]] bool CheckProposal(wire::PlanReply::Proposal& proposal);
  // Returns the assignment that the nodes of the proposal share.
  wire::JobAssignment AcceptProposal(const wire::PlanReply::Proposal& proposal);
  // Returns true if a default token limit caused `refusal` and is now lower: what the context
  // limit leaves, or else a fraction of its value.
  [[nodiscard]] bool ReduceDefaultTokenLimit(const wire::PlanReply::Refusal& refusal);
  CallFailed DecodeRefusal(const wire::PlanReply::Refusal& refusal) const;
  // Notes the response of an earlier request with the same idempotency key, if there is one.
  void HandleDeferral(const wire::PlanReply::Deferral& deferral);
  // From now on the deadline does not limit the plan.
  void MarkAdmitted() { request_.set_is_admitted(true); }

  // As last sent, except for is_admitted and known_response_id.
  const wire::PlanRequest& GetRequest() const { return request_; }
  // True for a PrefillCall, which creates no record.
  bool IsPrefillOnly() const {
    return request_.work_class() == wire::WORK_CLASS_SPECULATIVE ||
           !request_.storing_node().empty();
  }
  const std::string& GetPrincipal() const { return header_.principal(); }
  const std::string& GetIdempotencyKey() const { return header_.idempotency_key(); }
  // These three are durations from the request's last byte.
  Duration GetElapsedTime() const { return context_.GetTime() - start_time_; }
  Duration GetDeadline() const { return deadline_; }
  // Returns the time after which a first token counts as late, or 0 if it never does.
  Duration GetOnTimeLimit() const { return on_time_limit_; }
  Duration GetPredictedTime() const { return predicted_time_; }
  Duration GetRemainingTime() const { return deadline_ - GetElapsedTime(); }
  // True if the request must be refused because at most `margin` of its deadline remains. Never
  // for a flex request, or for one that has inherited the admission of a lost gateway.
  bool IsRefusalDue(Duration margin) const;
  // Returns the time in which a request with at most the default deadline needs its first token.
  // Returns nothing for any other request, and once that time has passed.
  std::optional<Duration> GetTimeToRefusal() const;
  int CountResplits() const { return resplit_count_; }
  // The request_id of the latest accepted proposal, or 0.
  uint64_t GetProposalId() const { return proposal_id_; }

 private:
  bool CanShortenPrompt() const;
  const NodeId& SelectScheduler() const;
  void SendRequest();

  SessionContext& context_;
  wire::ResponseHeader header_;
  PromptVariants prompt_variants_;
  Instant creation_time_;
  Instant start_time_;
  Duration deadline_;
  Duration on_time_limit_;
  bool has_default_token_limit_;
  wire::PlanRequest request_;
  NodeId asked_scheduler_;
  Instant request_time_;
  Instant send_time_;
  uint64_t proposal_id_ = 0;
  Duration predicted_time_{0};
  int resplit_count_ = 0;
  bool has_rejected_proposal_ = false;
  bool has_inherited_admission_ = false;
};

CallFailed MakeBusyRefusal(const std::string& cause);

}  // namespace seqsplit
