#include "cluster/scheduler/session_balance.h"

namespace seqsplit {
namespace {

// A session is tens of megabytes, which a slower link would take too long to copy.
constexpr double kMinMoveBitsPerSecond = 60e6;
// The copies of a move share two links, and its sessions start on the target one after another.
constexpr int kMaxMovedSessionCount = 3;
// A move goes ahead of the target's admitted prefills, which is right only for slow streams.
constexpr Duration kMaxTargetBacklog = std::chrono::milliseconds(300);
constexpr Duration kUrgentStepTime = std::chrono::milliseconds(130);

Duration PredictStepTime(const Planner& planner, const NodeView& node, int added_session_count,
                         int64_t session_token_count) {
  const int session_count = node.generating_session_count + added_session_count;
  if (session_count == 0) return {};
  return planner.PredictDecodeStepTime(
      node, session_count,
      node.generating_context_token_count + added_session_count * session_token_count);
}

// The margin keeps measurement noise from moving a session back and forth.
Duration GetTargetLimit(Duration source_step_time) { return source_step_time * 3 / 4; }

}  // namespace

std::optional<SessionMove> FindSessionMove(const ClusterView& view, const Planner& planner,
                                           const std::set<NodeId>& excluded_nodes) {
  const auto is_eligible = [&](const NodeId& node, const NodeView& state) {
    return state.AcceptsTasks() && !excluded_nodes.contains(node);
  };
  NodeId source;
  Duration source_step_time = kMinBalancedStepTime;
  for (const auto& [node, state] : view.nodes) {
    if (!is_eligible(node, state) || state.send_bits_per_second < kMinMoveBitsPerSecond) continue;
    if (const Duration time = PredictStepTime(planner, state, 0, 0); time > source_step_time) {
      source = node;
      source_step_time = time;
    }
  }
  if (source.empty()) return std::nullopt;

  const NodeView& source_state = view.nodes.at(source);
  const int64_t token_count =
      source_state.generating_context_token_count / source_state.generating_session_count;
  const std::set<NodeId> slow_nodes = view.ListSlowLinkNodes();
  std::optional<SessionMove> move;
  Duration best_step_time = GetTargetLimit(source_step_time);
  for (const auto& [node, state] : view.nodes) {
    if (node == source || !is_eligible(node, state) || slow_nodes.contains(node) ||
        state.receive_bits_per_second < kMinMoveBitsPerSecond ||
        (state.prefill_backlog > kMaxTargetBacklog && source_step_time < kUrgentStepTime)) {
      continue;
    }
    if (const Duration time = PredictStepTime(planner, state, 1, token_count);
        time < best_step_time) {
      move = {source, node};
      best_step_time = time;
    }
  }
  if (!move) return std::nullopt;

  const NodeView& target_state = view.nodes.at(move->target);
  int& count = move->session_count;
  while (count < kMaxMovedSessionCount &&
         PredictStepTime(planner, target_state, count + 1, token_count) <
             GetTargetLimit(PredictStepTime(planner, source_state, -count, token_count))) {
    ++count;
  }
  return move;
}

}  // namespace seqsplit
