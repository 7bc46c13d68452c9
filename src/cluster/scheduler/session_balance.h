#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/session_context.h"

namespace seqsplit {

// Decode gets a third of a node's time during a prefill, so a faster step still gives 10 tokens/s.
inline constexpr Duration kMinBalancedStepTime = std::chrono::milliseconds(33);

// The copies of a move share two links, and its sessions start on the target one after another.
inline constexpr int kMaxMovedSessionCount = 3;

Duration PredictCopyTime(const NodeView& source, const NodeView& target, int64_t byte_count);

// Returns the size of the caches that can move to `node` without displacing its takeovers.
int64_t CountMovableBytes(const NodeView& node);

struct SessionMove {
  NodeId source;
  NodeId target;
  int session_count = 1;
  Duration copy_time{0};  // Of all its sessions.
};

// True if, of `count` moved sessions, the last one should move now.
bool IsWorthMoving(const Planner& planner, const NodeView& source, const NodeView& target,
                   int count);

// False if a session with `token_count` answer tokens so far will probably end before a move has
// repaid its copy and replay. The answer's limit says little about its length.
bool IsLoadMoveRepaid(const Planner& planner, const NodeView& source, const NodeView& target,
                      int token_count);

// False if a session with at most `remaining_token_count` tokens left ends before a move would pay.
bool OutlastsMove(const Planner& planner, const NodeView& source, const NodeView& target,
                  int remaining_token_count);

// True if a flex session should move. No node reports its flex sessions, so it needs a gain that
// outweighs those of `target`.
bool IsFlexMoveWorthwhile(const Planner& planner, const NodeView& source, const NodeView& target);

// Considers the nodes whose decode steps threaten the stream rate. Returns the move that shortens
// the slowest step substantially, or else the quickest one from the node with the most sessions.
std::optional<SessionMove> FindSessionMove(const ClusterView& view, const Planner& planner,
                                           const std::set<NodeId>& excluded_nodes,
                                           const std::set<NodeId>& excluded_sources = {});

// Advises the owners of the moves of FindSessionMove, while this node is the scheduler.
class SessionBalancer {
 public:
  explicit SessionBalancer(SessionContext& context) : context_(context) {}

  void BalanceSessions();
  // `source` has no session that can move, so another node's sessions can go to `target` at once.
  void HandleRefusal(const NodeId& source, const NodeId& target);

 private:
  SessionContext& context_;
  std::map<NodeId, Instant> move_end_times_;
  std::map<NodeId, Instant> refusal_times_;
  SessionMove last_move_;  // The previous result of FindSessionMove.
  Instant overload_start_time_;
};

}  // namespace seqsplit
