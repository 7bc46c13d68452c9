#pragma once

#include <memory>
#include <optional>
#include <set>
#include <variant>
#include <vector>

#include "cluster/gateway/holdings_search.h"
#include "cluster/gateway/plan_negotiation.h"
#include "cluster/gateway/received_tokens.h"
#include "cluster/gateway/recovery_policy.h"
#include "cluster/gateway/request_status.h"

namespace seqsplit {

// Keeps one job running for a response until its last token. Admission, re-split, hedge, takeover,
// rebuild, resume and move are one procedure: find a placement, start it as a candidate, and
// promote that. The scheduler provides placements until the plan is fixed, and a search for the
// response's spans afterwards. The first token fixes the plan; for a background response, the last
// grant does.
class JobSupervisor {
 public:
  // For a new request. `status` and `negotiation` must outlive this object.
  JobSupervisor(SessionContext& context, RequestStatus& status, PlanNegotiation& negotiation);
  // For a stored response.
  JobSupervisor(SessionContext& context, RequestStatus& status, SharedHeader header,
                const std::vector<wire::Token>& tokens);

  // Returns false if the message is for another response.
  bool HandleMessage(const NodeId& sender, const wire::SessionMessage& message);
  void HandleTick();

  // Releases all jobs. With `keeps_owner`, a decode runs until its lease ends, for another gateway
  // to adopt.
  void ReleaseJobs(bool keeps_owner = false);

  // Null until the plan is fixed.
  const SharedHeader& GetHeader() const { return header_; }
  // These two require a fixed plan.
  const SerializedTokens& GetTokens() const { return tokens_->GetReleased(); }
  const std::vector<NodeId>& GetFirstOwnerAndStandby() const { return first_owner_and_standby_; }
  // Null between jobs.
  const GatewayJob* GetJob() const { return job_.get(); }
  // Set once the request is refused, or generation has stopped for good without its last token.
  const std::optional<CallFailed>& GetFailure() const { return failure_; }
  // True if another gateway was generating this response when this one looked for its spans.
  bool HasOtherGateway() const { return has_other_gateway_; }
  // True while the stream is interrupted because other work has the memory that it needs.
  bool AwaitsMemory() const { return awaits_memory_; }

 private:
  struct Pending {};  // Waits for retry_time_, and for the copy to a move's target.
  struct AwaitsPlan {};
  using Candidate = std::unique_ptr<GatewayJob>;

  struct Replacement {
    ReplacementReason reason;
    std::set<NodeId> avoided_nodes;  // They get no task and are no source.
    NodeId kept_late_node;           // One of `avoided_nodes` that a new plan may use.
    NodeId move_target;
    std::vector<NodeId> ready_standbys;  // The owner's first choice comes first.
    bool is_rebuild = false;             // Set with the candidate.
    Instant timeout_time = Instant::max();
    std::variant<Pending, AwaitsPlan, HoldingsSearch, Candidate> step;
  };

  template <typename Step>
  Step* GetStep() {
    return replacement_ ? std::get_if<Step>(&replacement_->step) : nullptr;
  }

  // In job_supervisor.cc: the current job.
  GatewayJob* FindJob(uint64_t job_id);
  void FixPlan();
  void HandleTokens(const GatewayJob& job, const wire::TokenDelivery& delivery);
  void AdvanceState();
  void CheckJob();
  void FinishRebuildStage();
  void FailIfUnplaceable();
  void RequeueFlexRequest();
  void HandleFailure(const JobFailure& failure);
  void RetireJob(const std::set<NodeId>& failed_nodes);

  // In job_supervisor_replacement.cc: the candidate.
  void StartReplacement(const ReplacementCause& cause);
  bool IsRebuildOutdated() const;
  void AdvanceReplacement();
  void RequestPlacement();
  void HandlePlanReply(const wire::PlanReply& reply);
  void FinishSearch(const HoldingsSearch& search);
  Result<Placement> SelectStageOrWait(const PlacementRequest& request, const Error& error);
  wire::JobAssignment BuildRecoveryAssignment(const Placement& placement);
  void RetryReplacement();
  void CancelReplacement();
  void PromoteCandidate();

  SessionContext& context_;
  RequestStatus& status_;
  std::unique_ptr<GatewayJob> job_;
  std::optional<Replacement> replacement_;  // Always set while an unfinished response has no job.
  Instant retry_time_ = Instant::min();
  Instant next_hedge_time_ = Instant::min();
  int hedge_count_ = 0;
  // They get no task in any later plan or, once that is fixed, in the next placement.
  std::set<NodeId> excluded_nodes_;
  std::optional<CallFailed> failure_;

  // Until the plan is fixed.
  PlanNegotiation* negotiation_ = nullptr;
  KeptTasks kept_tasks_{context_};
  int failure_count_ = 0;

  // From then on.
  SharedHeader header_;
  std::optional<ReceivedTokens> tokens_;
  std::vector<NodeId> first_owner_and_standby_;
  std::set<NodeId> mismatched_nodes_;  // A task failed on them; never used for this response again.
  std::string mismatch_cause_;
  std::set<NodeId> searched_nodes_;  // Those that the last search covered.
  bool is_rebuilding_ = false;       // The current job started as a rebuild.
  bool is_flex_ = false;
  bool is_resuming_ = false;  // A stored response has had only unfinished rebuilds.
  bool has_other_gateway_ = false;
  bool awaits_memory_ = false;
  // When the response last had a token, a new part of its context, or a wait for other work.
  Instant recovery_progress_time_ = context_.GetTime();
  int staged_end_ = 0;   // The highest end of a completed stage since the last token.
  int stall_count_ = 0;  // Of jobs since the last token.
  std::string placement_obstacle_;
};

}  // namespace seqsplit
