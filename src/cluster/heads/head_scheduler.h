#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "cluster/heads/head_cost.h"
#include "cluster/spans/span_cache.h"

namespace seqsplit {

// A status page lists this many moves of a request's session, and as many of its heads.
inline constexpr int kMaxListedMoveCount = 16;

using HeadMoves = google::protobuf::RepeatedPtrField<wire::HeadMove>;

// Replaces the entry with the same ID, or appends `move` and drops the oldest of too many.
void UpdateHeadMoves(const wire::HeadMove& move, HeadMoves& moves);

// A running task of this node, whose heads could move.
struct HeadCandidate {
  TaskId task_id = 0;
  SharedHeader header;
  AttentionWork work;
  int remaining_token_count = 0;  // Of a decode.
  // Of a prefill: its whole compute time at the rate so far, and the placement's prediction of
  // that.
  Duration projected_compute_time{0};
  Duration predicted_compute_time{0};
  std::vector<NodeId> ready_standbys;
  // `spans` cover what the positions from `context_end` on attend to.
  int context_end = 0;
  std::vector<SpanPin> spans;
  std::string block_keys;
};

// Moves the heads of one task at a time to an idle node, while that pays. A decode's heads go to
// its standby, which has the context. A late prefill's go to any idle node, which fetches it.
class HeadScheduler {
 public:
  struct Worker {
    std::function<std::vector<HeadCandidate>()> list_candidates;
    // Called when heads have moved, and again when they have returned.
    std::function<void(TaskId, const wire::HeadMove&)> report_move;
  };

  HeadScheduler(SessionContext& context, Worker worker)
      : context_(context), worker_(std::move(worker)), next_decision_time_(context.GetTime()) {}

  void HandleStatus(const NodeId& server, const wire::HeadLeaseStatus& status);
  void HandleReply(const NodeId& server, const wire::HeadMessage& message, SharedBytes bytes);
  void HandleExecutorEvent(const ExecutorEvent& event);
  void HandleTick();

 private:
  struct Delegation {
    wire::HeadMove move;  // Its ID is that of the lease. It is active once the task has been told.
    DelegateHeads command;
    Instant start_time;
    // That of the first message until the server has answered, so that no later one overtakes it.
    Lane lane = Lane::kControl;
    // A decode's step interval before the move, and the steps that have completed since.
    Duration previous_step_interval{0};
    int step_count = 0;
  };

  // Returns the split if moving it to `server` is the best thing to do.
  std::optional<HeadSplit> EvaluateMove(const HeadCandidate& candidate, const NodeId& server) const;
  bool IsWorthwhileForDecode(const HeadCandidate& candidate, const NodeView& server,
                             const HeadSplit& split) const;
  void StartBestMove(const std::vector<HeadCandidate>& candidates);
  void RequestLease(const HeadCandidate& candidate, const NodeId& server, HeadSplit split);
  void ReviewDelegation(const std::vector<HeadCandidate>& candidates);
  void RecordDecodeStep();
  bool HasLease(const NodeId& server, uint64_t lease_id) const;
  // After a failure, the next move waits, for twice as long each time.
  void EndDelegation(std::string_view reason, bool is_failure);

  SessionContext& context_;
  Worker worker_;
  std::optional<Delegation> delegation_;
  Instant next_decision_time_;
  Duration retry_delay_{0};
  std::optional<Instant> last_step_time_;
  Duration step_interval_{0};  // A moving average.
};

}  // namespace seqsplit
