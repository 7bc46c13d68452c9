#include "cluster/heads/head_scheduler.h"

#include <algorithm>
#include <utility>

#include "cluster/heads/head_service.h"
#include "cluster/planner/node_capacity.h"
#include "cluster/scheduler/session_balance.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kGrantTimeout = seconds(5);
constexpr Duration kMinRetryDelay = seconds(2);
constexpr Duration kMaxRetryDelay = seconds(120);
// A reply may take this long beyond a multiple of its prediction before the heads return.
constexpr Duration kReplyAllowance = milliseconds(100);
constexpr int kReplyTimeFactor = 4;

// Heads move for a predicted gain of this share, and stay while it is half as large.
constexpr double kMinGainShare = 0.15;
constexpr double kMinPrefillSlowdown = 1.25;
constexpr Duration kMinPrefillGain = milliseconds(300);
constexpr int kMinRemainingTokenCount = 32;
constexpr double kStepSampleWeight = 0.1;
// The moving average describes the steps after a move once this many have completed.
constexpr int kTrialStepCount = 30;

bool HasRates(const NodeView& node) {
  return node.operations_per_second > 0 && node.memory_bytes_per_second > 0 &&
         node.send_bits_per_second > 0 && node.receive_bits_per_second > 0;
}

bool IsIdle(const NodeView& node) {
  return node.AcceptsTasks() && node.GetTotalBacklog() == Duration() &&
         node.generating_session_count == 0;
}

}  // namespace

void UpdateHeadMoves(const wire::HeadMove& move, HeadMoves& moves) {
  for (wire::HeadMove& existing : moves) {
    if (existing.move_id() != move.move_id()) continue;
    existing = move;
    return;
  }
  if (moves.size() == kMaxListedMoveCount) moves.DeleteSubrange(0, 1);
  *moves.Add() = move;
}

void HeadScheduler::HandleTick() {
  const Balancing balancing = context_.balancing;
  if (balancing == Balancing::kOff || balancing == Balancing::kSessions) return;
  if (context_.GetTime() < next_decision_time_) return;
  next_decision_time_ = context_.GetTime() + context_.timing.progress_interval;
  const std::vector<HeadCandidate> candidates = worker_.list_candidates();
  if (candidates.empty()) last_step_time_.reset();
  delegation_ ? ReviewDelegation(candidates) : StartBestMove(candidates);
}

std::optional<HeadSplit> HeadScheduler::EvaluateMove(const HeadCandidate& candidate,
                                                     const NodeId& server_id) const {
  const AttentionWork& work = candidate.work;
  const auto found = context_.view.nodes.find(server_id);
  NodeView delegator = context_.GetSelf();
  // A decode move starts on a standby, which has the context, and outlasts a change of standby.
  if (found == context_.view.nodes.end() || server_id == context_.view.self ||
      !found->second.parent.empty() || !IsIdle(found->second) || !HasRates(found->second) ||
      !HasRates(delegator) ||
      (work.is_decode && !delegation_ &&
       std::ranges::count(candidate.ready_standbys, server_id) == 0)) {
    return std::nullopt;
  }
  const NodeView& server = found->second;
  if (context_.balancing == Balancing::kHeads) {
    HeadSplit split = BuildEvenHeadSplit(context_.planner, work, delegator, server);
    return split.heads.empty() ? std::nullopt : std::optional(std::move(split));
  }
  if (work.is_decode) {
    HeadSplit split = FindBestHeadSplit(context_.planner, work, delegator, server);
    if (!IsWorthwhileForDecode(candidate, server, split)) return std::nullopt;
    return split;
  }

  if (candidate.projected_compute_time <= candidate.predicted_compute_time * kMinPrefillSlowdown) {
    return std::nullopt;
  }
  delegator.operations_per_second = context_.planner.CountOperations(work.plan, work.range) * 1e6 /
                                    static_cast<double>(candidate.projected_compute_time.count());
  HeadSplit split = FindBestHeadSplit(context_.planner, work, delegator, server);
  const OperationShares shares = context_.planner.ComputeOperationShares(work.plan, work.range);
  const Duration remaining_time = ScaleDuration(candidate.projected_compute_time,
                                                1 - shares.GetCompletedShare(work.first_layer));
  if (split.saved_time < kMinPrefillGain || split.saved_time < remaining_time * kMinGainShare) {
    return std::nullopt;
  }
  return split;
}

bool HeadScheduler::IsWorthwhileForDecode(const HeadCandidate& candidate, const NodeView& server,
                                          const HeadSplit& split) const {
  const Planner& planner = context_.planner;
  const NodeView& delegator = context_.GetSelf();
  const int session_count = std::max(1, delegator.generating_session_count);
  const int token_count = candidate.work.range.end;
  const int64_t total_token_count =
      std::max<int64_t>(token_count, delegator.generating_context_token_count);
  const Duration step_time =
      planner.PredictDecodeStepTime(delegator, session_count, total_token_count);
  const Duration step_time_after_session_move = std::max(
      planner.PredictDecodeStepTime(delegator, session_count - 1, total_token_count - token_count),
      planner.PredictDecodeStepTime(server, 1, token_count));
  const double min_gain_share = delegation_ ? kMinGainShare / 2 : kMinGainShare;
  return step_time > kMinBalancedStepTime && split.saved_time >= step_time * min_gain_share &&
         step_time - split.saved_time < step_time_after_session_move &&
         (delegation_ || candidate.remaining_token_count >= kMinRemainingTokenCount);
}

void HeadScheduler::StartBestMove(const std::vector<HeadCandidate>& candidates) {
  const HeadCandidate* best_candidate = nullptr;
  NodeId best_server;
  HeadSplit best_split;
  for (const HeadCandidate& candidate : candidates) {
    for (const auto& [node, state] : context_.view.nodes) {
      std::optional<HeadSplit> split = EvaluateMove(candidate, node);
      if (!split || (best_candidate != nullptr && split->saved_time <= best_split.saved_time))
        continue;
      best_candidate = &candidate;
      best_server = node;
      best_split = *std::move(split);
    }
  }
  if (best_candidate != nullptr) RequestLease(*best_candidate, best_server, std::move(best_split));
}

void HeadScheduler::RequestLease(const HeadCandidate& candidate, const NodeId& server,
                                 HeadSplit split) {
  wire::HeadLease lease;
  lease.set_lease_id(context_.CreateId());
  *lease.mutable_header() = *candidate.header;
  lease.mutable_heads()->Add(split.heads.begin(), split.heads.end());
  lease.set_begin(candidate.context_end);
  lease.set_end(candidate.work.range.end + candidate.remaining_token_count);
  lease.set_block_keys(candidate.block_keys);
  for (const SpanPin& span : candidate.spans) *lease.add_spans() = span->identity;

  wire::HeadMove move;
  move.set_move_id(lease.lease_id());
  move.set_source(context_.view.self);
  move.set_target(server);
  move.set_head_count(lease.heads_size());
  move.set_is_decode(candidate.work.is_decode);
  const Duration timeout = kReplyAllowance + kReplyTimeFactor * split.longest_reply_time;
  delegation_ = {.move = std::move(move),
                 .command = {candidate.task_id, std::move(split.heads), candidate.context_end,
                             timeout.count()},
                 .start_time = context_.GetTime(),
                 .lane = SelectLaneBySize(lease)};
  *context_.AddMessage(server, delegation_->lane).mutable_head_lease() = std::move(lease);
}

void HeadScheduler::ReviewDelegation(const std::vector<HeadCandidate>& candidates) {
  const wire::HeadMove& move = delegation_->move;
  const auto candidate =
      std::ranges::find(candidates, delegation_->command.task_id, &HeadCandidate::task_id);
  if (candidate == candidates.end() || candidate->work.is_decode != move.is_decode()) {
    return EndDelegation("completed", false);
  }
  if (!context_.view.IsReachable(move.target())) return EndDelegation("server unreachable", true);
  if (!move.is_active() && context_.GetTime() - delegation_->start_time > kGrantTimeout) {
    return EndDelegation("server not ready", true);
  }
  // A prefill's gain shrinks with its remaining layers, so only its server's load ends the move.
  if (move.is_decode() ? !EvaluateMove(*candidate, move.target())
                       : !IsIdle(context_.view.nodes.at(move.target()))) {
    return EndDelegation("no predicted gain", false);
  }
  context_.AddMessage(move.target(), delegation_->lane)
      .mutable_head_lease()
      ->set_lease_id(move.move_id());
}

void HeadScheduler::HandleStatus(const NodeId& server, const wire::HeadLeaseStatus& status) {
  if (!HasLease(server, status.lease_id())) return;
  delegation_->lane = Lane::kControl;
  if (!status.is_granted()) return EndDelegation("lease ended", true);
  wire::HeadMove& move = delegation_->move;
  // A prefill's server gets each layer's context no later than the queries that need it.
  if (move.is_active() || (move.is_decode() && !status.has_context())) return;
  move.set_is_active(true);
  delegation_->previous_step_interval = step_interval_;
  context_.core.outbox.executor_commands.emplace_back(delegation_->command);
  worker_.report_move(delegation_->command.task_id, move);
}

void HeadScheduler::HandleReply(const NodeId& server, const wire::HeadMessage& message,
                                SharedBytes bytes) {
  if (!HasLease(server, message.lease_id())) return;
  ReceiveHeadMessage(context_, delegation_->command.task_id, message, std::move(bytes));
}

void HeadScheduler::HandleExecutorEvent(const ExecutorEvent& event) {
  if (std::holds_alternative<DecodeStepCompleted>(event)) return RecordDecodeStep();
  if (!delegation_ || !delegation_->move.is_active()) return;
  const TaskId task_id = delegation_->command.task_id;
  const auto* query = std::get_if<HeadMessageProduced>(&event);
  const auto* returned = std::get_if<HeadsReturned>(&event);
  const auto* layer = std::get_if<LayerCompleted>(&event);
  if (query != nullptr && query->task_id == task_id) {
    SendHeadMessage(context_, delegation_->move.target(), delegation_->move.move_id(),
                    query->bytes);
  } else if (returned != nullptr && returned->task_id == task_id) {
    EndDelegation("late reply", true);
  } else if (layer != nullptr && layer->task_id == task_id && !delegation_->move.is_decode() &&
             layer->layer + 2 >= context_.GetModel().layer_count) {
    EndDelegation("completed", false);
  }
}

// The cost model can be wrong, so a move also has to shorten the measured steps.
void HeadScheduler::RecordDecodeStep() {
  const Instant now = context_.GetTime();
  if (const std::optional<Instant> previous_time = std::exchange(last_step_time_, now)) {
    const double weight = step_interval_ == Duration() ? 1 : kStepSampleWeight;
    step_interval_ +=
        std::chrono::duration_cast<Duration>((now - *previous_time - step_interval_) * weight);
  }
  if (!delegation_ || !delegation_->move.is_active() || !delegation_->move.is_decode() ||
      ++delegation_->step_count != kTrialStepCount || context_.balancing == Balancing::kHeads) {
    return;
  }
  if (step_interval_ >= delegation_->previous_step_interval) {
    EndDelegation("no measured gain", true);
  } else {
    retry_delay_ = {};
  }
}

bool HeadScheduler::HasLease(const NodeId& server, uint64_t lease_id) const {
  return delegation_ && delegation_->move.target() == server &&
         delegation_->move.move_id() == lease_id;
}

void HeadScheduler::EndDelegation(std::string_view reason, bool is_failure) {
  Delegation delegation = *std::exchange(delegation_, std::nullopt);
  wire::HeadMove& move = delegation.move;
  context_.AddMessage(move.target(), delegation.lane)
      .mutable_head_release()
      ->set_lease_id(move.move_id());
  if (is_failure) {
    retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
    next_decision_time_ = context_.GetTime() + retry_delay_;
  }
  if (!move.is_active()) return;
  context_.core.outbox.executor_commands.emplace_back(DelegateHeads{delegation.command.task_id});
  move.set_is_active(false);
  move.set_end_reason(std::string(reason));
  worker_.report_move(delegation.command.task_id, move);
}

}  // namespace seqsplit
