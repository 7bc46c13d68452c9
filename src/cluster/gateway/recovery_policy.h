#pragma once

// The decisions of a JobSupervisor, as pure functions. None has a time that assumes a model size.

#include <optional>
#include <set>
#include <string>

#include "cluster/gateway/gateway_job.h"

namespace seqsplit {

enum class ReplacementReason : uint8_t {
  kAdmission,  // A new request has had no job.
  kResume,     // Neither has an opened record.
  kFailure,    // The job failed, or one of its nodes is suspected.
  kLateness,   // Its prefill is behind its prediction.
  kDrain,      // Its owner is leaving.
  kLoad,       // Another node would decode faster.
  kNewNode,    // Its rebuild was placed without a node that is now available.
};

// A replacement for a job that still runs.
struct ReplacementCause {
  ReplacementReason reason;
  NodeId late_node;    // Set for a job in prefill. See CanKeepLateNode.
  NodeId move_target;  // Set for a job that decodes.
};

// Returns why a candidate should run beside `job`, if one should. `mismatched_nodes` are no target.
std::optional<ReplacementCause> FindReplacementCause(const ClusterView& view, const GatewayJob& job,
                                                     const std::set<NodeId>& mismatched_nodes);

// Returns the move of the flex `job` off an owner that has become slow, if it should move.
// `token_count` is that of its answer so far.
std::optional<ReplacementCause> FindFlexMove(const Planner& planner, const ClusterView& view,
                                             const GatewayJob& job, int token_count);

// True if a candidate without `avoided_nodes` should replace `job`, which is in prefill.
bool IsHedgeWorthwhile(const ClusterView& view, const GatewayJob& job,
                       const std::set<NodeId>& avoided_nodes, Duration predicted_time);

// True if the plan that replaces `job` should give `late_node` a smaller task instead of none.
bool CanKeepLateNode(const GatewayJob& job, const NodeId& late_node);

// True if a candidate can give the first token within `time_to_refusal`, and `job` may not.
bool DoesHedgeSaveDeadline(const ClusterView& view, const GatewayJob& job, Duration predicted_time,
                           Duration time_to_refusal);

// True if `placement` computes no whole block of the prompt. Any other placement is a rebuild.
bool IsTakeover(const Plan& plan, const Placement& placement);

// True if `job` is a takeover whose node has all its inputs.
bool IsLocalTakeover(const GatewayJob& job);

// Returns the placement for a response with a fixed plan. Unless `request` requires an owner, that
// is `preferred_owner`, or a node drawn by `response_id`, if no other is significantly faster.
Result<Placement> SelectPlacement(const Planner& planner, ClusterView view,
                                  PlacementRequest request,
                                  const std::optional<NodeId>& preferred_owner,
                                  const std::string& response_id);

// False once a response that failed on `mismatched_nodes` must end with an error.
bool CanRetryAfterMismatch(const ClusterView& view, const std::set<NodeId>& mismatched_nodes);

// Returns the time after which an unfinished move of `job` to `target` is abandoned.
Duration ComputeMoveTimeout(const ClusterView& view, const Timing& timing, const GatewayJob& job,
                            const NodeId& target);

// True if the owner of `job` is leaving without a ready standby, and a copy of its context to
// `target` is predicted to take longer than kMaxDrainTime.
bool DoesCopyOutlastDrain(const ClusterView& view, const GatewayJob& job, const NodeId& target);

// Returns the interval between the old owner's tokens at which `target` catches up with it.
Duration ComputeHandoverInterval(const Planner& planner, const Timing& timing,
                                 const NodeView& target);

}  // namespace seqsplit
