#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/gateway/job_progress.h"
#include "cluster/gateway/kept_tasks.h"
#include "cluster/session_context.h"

namespace seqsplit {

// Two predicted times differ significantly if one is shorter by this part of the other.
inline constexpr int kSignificanceDivisor = 5;

inline bool IsSignificantlyShorter(Duration time, Duration other_time) {
  return time <= other_time - other_time / kSignificanceDivisor;
}

// Why a job cannot complete.
struct JobFailure {
  enum class Kind : uint8_t {
    kLost,     // A node is unreachable or no longer has the job.
    kRefused,  // A node did not grant its reservation.
    kFailed,   // A task ended with an error, such as a logits hash mismatch.
    kStalled,  // The nodes are reachable from the gateway, but make no progress.
  };
  Kind kind = Kind::kLost;
  std::set<NodeId> nodes;
  std::string cause;
  bool lacks_input = false;  // As in wire::JobReport.
};

// A job that is well behind its prediction.
struct JobLateness {
  Bottleneck bottleneck;
  Duration projected_time{0};      // From now to its first token.
  bool is_falling_behind = false;  // Its latest layers were slow too.
};

// The gateway's end of one placement: assigns its tasks, renews their leases and watches their
// progress.
class GatewayJob {
 public:
  // `assignment` has every field except job_id, tasks, proposed_standby and holders.
  GatewayJob(SessionContext& context, wire::JobAssignment assignment, wire::Placement placement);

  // `token_count` is the number of tokens that the gateway has; missing ones are requested again.
  void HandleReport(const NodeId& sender, const wire::JobReport& report, int token_count);
  void HandleTick();
  // Makes `target` a standby, until it is set to empty.
  void SetMoveTarget(const NodeId& target);
  // Leaves the generating task running until its lease ends, for another gateway to adopt.
  void AbandonOwner() { grants_.erase(GetOwner()); }

  // Passes the tasks that can finish without `failed_nodes` to `destination`.
  void KeepUnaffectedTasks(const std::set<NodeId>& failed_nodes, KeptTasks& destination);
  void ReleaseTasks();

  std::optional<JobFailure> FindFailure() const;
  std::optional<JobLateness> FindLateness() const;
  // Returns the time from now to the first token, from the progress so far.
  Duration ProjectRemainingTime() const;
  // Returns the operations per second of each node that is far slower or faster than planned.
  std::map<NodeId, double> ListMispredictedComputeRates() const;

  uint64_t GetId() const { return assignment_.job_id(); }
  const wire::JobAssignment& GetAssignment() const { return assignment_; }
  const NodeId& GetOwner() const { return progress_.GetGeneratingTask().node(); }
  const NodeId& GetStandby() const { return progress_.GetOwnerReport().standby(); }
  // As the owner last reported them, without unresponsive nodes. The first should take over.
  std::vector<NodeId> ListReadyStandbys() const;
  const JobProgress& GetProgress() const { return progress_; }
  bool IsGranted() const;
  bool IsInPrefill() const;
  // True if no task or transfer has advanced or been queued for a lease duration.
  bool IsIdle() const;

 private:
  // The time of the whole generating task at its recent rate.
  struct WallTime {
    Duration estimate;
    Duration lower_bound;
  };

  // Its nodes pause it for other work, also while it decodes.
  bool IsFlex() const { return assignment_.work_class() == wire::WORK_CLASS_FLEX; }
  void SendAssignment(const NodeId& node);
  void SendRenewal(const NodeId& node, std::optional<int> resend_from_token_index = {});
  void SendRelease(const NodeId& node);
  // Measures the generating task's recent rate from `first_time` on.
  WallTime ProjectWallTime(Instant first_time) const;
  std::optional<JobFailure> FindStall() const;

  SessionContext& context_;
  wire::JobAssignment assignment_;
  JobProgress progress_;
  std::map<NodeId, bool> grants_;  // For each node that is not released, whether it has granted.
  std::map<NodeId, Lane> assignment_lanes_;
  std::map<NodeId, double> planned_compute_rates_;
  Lease lease_;
  NodeId move_target_;
  std::optional<JobFailure> failure_;
  Instant start_time_;
  Instant last_progress_time_;
  Instant last_queued_time_ = start_time_;
  // As predicted, and later if work that is due earlier has run ahead of it since.
  Instant finish_time_ =
      start_time_ + Duration(progress_.GetGeneratingTask().predicted_finish_us());
  int owner_token_count_ = 0;
  // The last two changes of the generating task's completed layer count, the earlier one first.
  std::array<std::pair<Instant, int>, 2> layer_history_;
};

}  // namespace seqsplit
