#include "cluster/worker/prefill_meter.h"

#include <limits>

#include "cluster/planner/node_capacity.h"
#include "cluster/synthetic_task.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;

// A hypervisor lets an idle machine run a short burst at full speed.
constexpr Duration kTrialDuration = 1s;
constexpr int kMinTrialTokenCount = 256;
// The first layers include the task's page faults.
constexpr Duration kMinUnfinishedComputeTime = 400ms;
// The interval grows with each trial, so a node that stays slow spends 2% of its time on them.
constexpr Duration kTrialIntervalStep = 1s;
constexpr Duration kMaxTrialInterval = 45s;
constexpr Duration kTrialTimeout = 60s;

}  // namespace

void PrefillMeter::RecordProgress(TaskId task_id, int layer, const PrefillSample& sample) {
  if (layer + 1 < context_.GetModel().layer_count) {
    unfinished_samples_[task_id] = sample;
    return;
  }
  unfinished_samples_.erase(task_id);
  latest_sample_ = sample;
}

void PrefillMeter::HandleTrialLayer(const LayerCompleted& event) {
  if (!trial_ || event.task_id != trial_->task_id) return;
  trial_->compute_time += Duration(std::max<int64_t>(event.compute_us, 1));
  if (trial_->compute_time < kTrialDuration && event.layer + 2 < context_.GetModel().layer_count)
    return;
  const Planner& planner = context_.planner;
  const TokenRange range = trial_->plan.slices.front();
  const double operation_count =
      planner.CountOperations(trial_->plan, range) *
      planner.ComputeOperationShares(trial_->plan, range).GetCompletedShare(event.layer + 1);
  latest_sample_ = {operation_count / ConvertToSeconds(trial_->compute_time), trial_->compute_time,
                    context_.GetTime()};
  ++trial_count_;
  StopTrial();
  // A node that may have recovered completes its proof without the long intervals.
  if (latest_sample_.operations_per_second > 2 * context_.GetSelf().operations_per_second)
    next_trial_time_ = std::min(next_trial_time_, context_.GetTime() + 3 * kTrialIntervalStep);
}

void PrefillMeter::HandleTick(bool is_node_idle, const std::function<bool(TaskId)>& has_task) {
  std::erase_if(unfinished_samples_, [&](const auto& entry) {
    if (has_task(entry.first)) return false;
    if (entry.second.compute_time >= kMinUnfinishedComputeTime) latest_sample_ = entry.second;
    return true;
  });
  const NodeView& self = context_.GetSelf();
  const bool can_run_trial = is_node_idle && self.AcceptsTasks();
  if (trial_ && (!can_run_trial || context_.GetTime() > trial_->timeout_time)) StopTrial();
  if (self.slow_prefill_count == 0) {
    trial_count_ = 0;
  } else if (!trial_ && can_run_trial && context_.GetTime() >= next_trial_time_) {
    StartTrial();
  }
}

void PrefillMeter::StartTrial() {
  const ModelShape& shape = context_.GetModel();
  const NodeView& self = context_.GetSelf();
  // A small model reaches its rate only on a long slice. A large one would need much memory for it.
  int token_count = kTypicalSliceTokenCount;
  const int64_t free_bytes = self.memory_budget_bytes - self.memory_reserved_bytes;
  while (token_count > kMinTrialTokenCount &&
         100 * context_.planner.EstimateSessionBytes(token_count) > free_bytes)
    token_count /= 2;
  StartTask task = BuildSyntheticTask(shape, token_count);
  task.task_id = context_.CreateId();
  task.priority = std::numeric_limits<int64_t>::max();
  task.is_background = true;
  trial_ = {task.task_id, DecodePlan(task.header->plan()), context_.GetTime() + kTrialTimeout};
  context_.core.outbox.executor_commands.emplace_back(std::move(task));
}

void PrefillMeter::StopTrial() {
  if (trial_) context_.core.outbox.executor_commands.emplace_back(StopTask{trial_->task_id});
  trial_.reset();
  next_trial_time_ =
      context_.GetTime() + std::min(trial_count_ * kTrialIntervalStep, kMaxTrialInterval);
}

}  // namespace seqsplit
