#include "cluster/scheduler/session_balance.h"

#include <algorithm>
#include <tuple>

#include "cluster/planner/node_capacity.h"

namespace seqsplit {
namespace {

// A move goes ahead of the target's admitted prefills only if it shortens each step by this time.
constexpr Duration kUrgentStepGain = std::chrono::milliseconds(100);
// Most answers end before this length, so only longer ones move to even out the session counts.
constexpr int kMinLongAnswerTokenCount = 256;
// A move leaves this part of its target's memory budget for the growth of the answers.
constexpr int kGrowthBudgetDivisor = 10;
// A move pays if the session would last for this many of its target's steps.
constexpr int kMinMovedTokenCount = 64;
constexpr int kMinFlexMoveSpeedup = 8;
// A shorter imbalance is measurement noise.
constexpr Duration kMinOverloadDuration = std::chrono::milliseconds(750);

Duration PredictStepTime(const Planner& planner, const NodeView& node, int added_session_count,
                         int64_t session_token_count) {
  const int session_count = node.generating_session_count + added_session_count;
  if (session_count == 0) return {};
  return planner.PredictDecodeStepTime(
      node, session_count,
      node.generating_context_token_count + added_session_count * session_token_count);
}

int64_t GetMeanTokenCount(const NodeView& node) {
  return node.generating_context_token_count / std::max(node.generating_session_count, 1);
}

// The margin keeps measurement noise from moving a session back and forth.
bool IsSubstantialGain(Duration source_time, Duration target_time) {
  return target_time < source_time * 3 / 4;
}

}  // namespace

Duration PredictCopyTime(const NodeView& source, const NodeView& target, int64_t byte_count) {
  const double bits_per_second =
      std::min(source.send_bits_per_second, target.receive_bits_per_second);
  return ConvertToDuration(8 * static_cast<double>(byte_count) /
                           std::max(bits_per_second, kMinBitsPerSecond));
}

int64_t CountMovableBytes(const NodeView& node) {
  const SessionMemory& memory = node.session_memory;
  return node.memory_budget_bytes - node.memory_budget_bytes / kGrowthBudgetDivisor -
         memory.stream_bytes - memory.GetMaxTakeoverBytes();
}

// Where reading the weights dominates a step, no gain is substantial, so the session counts, which
// have no noise, decide.
bool IsWorthMoving(const Planner& planner, const NodeView& source, const NodeView& target,
                   int count) {
  const Duration source_time =
      PredictStepTime(planner, source, 1 - count, GetMeanTokenCount(source));
  const Duration target_time = PredictStepTime(planner, target, count, GetMeanTokenCount(source));
  if (target.GetTotalBacklog() > source_time && source_time - target_time < kUrgentStepGain)
    return false;
  const bool evens_counts =
      target.generating_session_count + count <= source.generating_session_count - count;
  return IsSubstantialGain(source_time, target_time) ||
         (evens_counts && source_time > std::max(target_time, kMinBalancedStepTime));
}

bool IsLoadMoveRepaid(const Planner& planner, const NodeView& source, const NodeView& target,
                      int token_count) {
  return token_count >= kMinLongAnswerTokenCount ||
         IsSubstantialGain(PredictStepTime(planner, source, 0, 0),
                           PredictStepTime(planner, target, 1, GetMeanTokenCount(source)));
}

bool OutlastsMove(const Planner& planner, const NodeView& source, const NodeView& target,
                  int remaining_token_count) {
  return remaining_token_count >= kMinMovedTokenCount ||
         remaining_token_count * planner.PredictDecodeStepTime(source, 1, 0) >
             kMinMovedTokenCount * PredictStepTime(planner, target, 1, 0);
}

bool IsFlexMoveWorthwhile(const Planner& planner, const NodeView& source, const NodeView& target) {
  return planner.PredictDecodeStepTime(source, 1, 0) >
         kMinFlexMoveSpeedup *
             std::max(PredictStepTime(planner, target, 1, 0), kMinBalancedStepTime);
}

std::optional<SessionMove> FindSessionMove(const ClusterView& view, const Planner& planner,
                                           const std::set<NodeId>& excluded_nodes,
                                           const std::set<NodeId>& excluded_sources) {
  const auto is_eligible = [&](const NodeId& node) {
    return view.AcceptsTasks(node) && !excluded_nodes.contains(node);
  };
  const std::set<NodeId> slow_nodes = view.ListSlowLinkNodes();
  std::optional<SessionMove> move;
  std::tuple best_rank(Duration::max(), 0, Duration::max(), Duration::max());
  for (const auto& [source_id, source] : view.nodes) {
    const Duration source_time = PredictStepTime(planner, source, 0, 0);
    if (!is_eligible(source_id) || excluded_sources.contains(source_id) ||
        source_time <= kMinBalancedStepTime)
      continue;
    const int64_t token_count = GetMeanTokenCount(source);
    const int64_t cache_bytes =
        source.session_memory.stream_bytes / source.generating_session_count;
    for (const auto& [target_id, target] : view.nodes) {
      if (!is_eligible(target_id) || slow_nodes.contains(target_id)) continue;
      int count = 0;
      while (count < kMaxMovedSessionCount &&
             (count + 1) * cache_bytes <= CountMovableBytes(target) &&
             IsWorthMoving(planner, source, target, count + 1))
        ++count;
      const Duration target_time = PredictStepTime(planner, target, 1, token_count);
      const Duration copy_time =
          PredictCopyTime(source, target, planner.EstimateSessionBytes(token_count));
      const bool is_substantial = IsSubstantialGain(source_time, target_time);
      const std::tuple rank =
          is_substantial
              ? std::tuple(-source_time, 0, Duration(), target_time)
              : std::tuple(Duration(), -source.generating_session_count, copy_time, target_time);
      if (count == 0 || rank >= best_rank) continue;
      best_rank = rank;
      move = {source_id, target_id, count, count * copy_time};
    }
  }
  return move;
}

void SessionBalancer::HandleRefusal(const NodeId& source, const NodeId& target) {
  refusal_times_[source] = context_.GetTime();
  move_end_times_.erase(source);
  move_end_times_.erase(target);
}

void SessionBalancer::BalanceSessions() {
  const Instant now = context_.GetTime();
  std::erase_if(move_end_times_, [&](const auto& entry) { return entry.second < now; });
  if (context_.view.scheduler != context_.view.self || context_.balancing == Balancing::kOff ||
      context_.balancing == Balancing::kHeads) {
    return;
  }
  std::set<NodeId> moving_nodes;
  for (const auto& [node, time] : move_end_times_) moving_nodes.insert(node);
  std::erase_if(refusal_times_, [&](const auto& entry) {
    return now - entry.second > context_.timing.lease_duration;
  });
  std::set<NodeId> refusing_nodes;
  for (const auto& [node, time] : refusal_times_) refusing_nodes.insert(node);
  const std::optional<SessionMove> move =
      FindSessionMove(context_.view, context_.planner, moving_nodes, refusing_nodes);
  // Equally loaded nodes take turns as the slowest one, so either end continues an imbalance.
  if (!move || (move->source != last_move_.source && move->target != last_move_.target))
    overload_start_time_ = now;
  last_move_ = move.value_or(SessionMove());
  if (now - overload_start_time_ < kMinOverloadDuration) return;
  // The target takes no more sessions until its load reports include these. While a slow one
  // receives its copies, the source's uplink can serve another.
  const Duration report_delay = 2 * kMinOverloadDuration;
  move_end_times_[move->source] = now + report_delay;
  move_end_times_[move->target] =
      now + std::max(report_delay, move->copy_time + kMinOverloadDuration);
  wire::MoveAdvice& advice = *context_.AddMessage(move->source).mutable_move_advice_for_owner();
  advice.set_target(move->target);
  advice.set_session_count(move->session_count);
}

}  // namespace seqsplit
