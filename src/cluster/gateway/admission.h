#pragma once

#include <memory>
#include <optional>
#include <set>

#include "cluster/gateway/gateway_job.h"
#include "cluster/gateway/prompt_variants.h"

namespace seqsplit {

// A new request until its plan is fixed: gets a proposal from the scheduler and a grant from every
// node in it, and re-splits the request if a node fails or is late. Each proposal has its own
// response ID, and reuses the slices of a replaced one that precede the failure.
class Admission {
 public:
  // If `is_admitted`, `deadline` does not limit
  // the plan. `summary` must outlive this object.
  Admission(SessionContext& context, GenerateCall call, Instant deadline,
            wire::WorkClass work_class, bool is_admitted, wire::RequestSummary& summary);

  void HandleMessage(const NodeId& sender, const wire::SessionMessage& message);
  void HandleTick();

  // Null between jobs.
  const GatewayJob* GetJob() const { return job_.get(); }
  // The complete header of GetJob().
  const wire::ResponseHeader& GetHeader() const { return header_; }
  // Ends the admission. The caller supervises the job from then on.
  std::unique_ptr<GatewayJob> TakeJob() { return std::move(job_); }

  // True once every node of a job has granted, or a job has been lost.
  bool IsAdmitted() const { return request_.is_admitted(); }

  // Set once the request is refused.
  const std::optional<CallFailed>& GetRefusal() const { return refusal_; }

 private:
  void RequestPlan(const std::set<NodeId>& excluded_nodes);
  const NodeId& SelectScheduler() const;
  void SendPlanRequest();
  void HandlePlanReply(const wire::PlanReply& reply);
  void StartJob(const wire::PlanReply::Proposal& proposal);
  void CheckJob();
  void HedgeLateJob();
  std::optional<NodeId> FindSuspectedNode() const;
  void DescribeReplacedJob(const std::set<NodeId>& failed_nodes);
  void RefuseAsBusy(const std::string& cause);

  SessionContext& context_;
  wire::ResponseHeader header_;
  PromptVariants prompt_variants_;
  Instant deadline_;
  Instant reply_timeout_time_;
  wire::RequestSummary& summary_;
  wire::PlanRequest request_;
  std::optional<Instant> resend_time_;  // Set while request_ awaits its reply.
  NodeId asked_scheduler_;
  std::unique_ptr<GatewayJob> job_;
  KeptTasks kept_tasks_;  // Of a failed job, until the next one starts.
  std::set<NodeId> excluded_nodes_;
  int64_t admission_order_ = 0;
  int failure_count_ = 0;
  int hedge_count_ = 0;
  bool has_suspected_ = false;  // The first suspicion does not wait for next_hedge_time_.
  Instant next_hedge_time_;
  std::optional<CallFailed> refusal_;
};

}  // namespace seqsplit
