#include "engine/decode_batch.h"

#include <algorithm>
#include <utility>

namespace seqsplit {

void DecodeBatch::AddTask(std::shared_ptr<SequenceTask> task, bool is_background) {
  const TaskId task_id = task->GetId();
  if (!is_background) schedule_.AddStream(task_id, ExecutorClock::now());
  tasks_[task_id] = std::move(task);
}

SequenceTask* DecodeBatch::WakeTask(TaskId task_id) {
  const auto found = tasks_.find(task_id);
  if (found == tasks_.end()) return nullptr;
  if (step_) step_->is_blocked = false;
  return found->second.get();
}

void DecodeBatch::RemoveTask(TaskId task_id) {
  // A step that includes the task must not wait for its head server.
  if (SequenceTask* task = WakeTask(task_id)) task->Delegate({});
  tasks_.erase(task_id);
  schedule_.RemoveStream(task_id);
}

void DecodeBatch::EndTasks(const Status& status) {
  step_.reset();
  schedule_ = {};
  while (!tasks_.empty()) {
    const TaskId task_id = tasks_.extract(tasks_.begin()).key();
    emit_event_(TaskEnded{task_id, status});
  }
}

ExecutorClock::time_point DecodeBatch::GetWakeTime() const {
  const auto is_paused = [&](const auto& entry) { return paused_task_ids_.contains(entry.first); };
  if (!tasks_.empty() && std::ranges::all_of(tasks_, is_paused))
    return ExecutorClock::time_point::max();
  if (step_ ? !step_->is_blocked : !tasks_.empty()) return {};
  auto wake_time = ExecutorClock::time_point::max();
  if (!step_) return wake_time;
  for (const auto& task : step_->tasks) wake_time = std::min(wake_time, task->GetWakeTime());
  return wake_time;
}

StepDemand DecodeBatch::EstimateDemand(ExecutorClock::time_point now) const {
  // The first stages say too little about a step's time.
  constexpr double kMinMeasuredProgress = 0.1;
  StepDemand demand = {.step_seconds = last_step_seconds_};
  if (step_ && step_->pass) {
    demand.progress = step_->pass->GetCompletedShare();
    const double seconds =
        std::chrono::duration<double>(step_->thread_time).count() / runtime_.pool.GetThreadCount();
    demand.step_seconds =
        std::max(demand.step_seconds, seconds / std::max(demand.progress, kMinMeasuredProgress));
  }
  return schedule_.AddDueTimes(demand, now);
}

void DecodeBatch::SetDraftSettings(DraftSettings settings) {
  if (step_) step_->drafting.reset();
  speculator_.SetDraftSettings(std::move(settings));
  AssignDraftModel();
}

void DecodeBatch::AssignDraftModel() {
  std::vector<TokenProposer*> proposers;
  proposers.reserve(tasks_.size());
  for (const auto& [task_id, task] : tasks_) proposers.push_back(&task->GetProposer());
  speculator_.AssignDraftModel(proposers);
}

void DecodeBatch::StartStep() {
  AssignDraftModel();
  step_ = std::make_unique<Step>();
  const auto now = ExecutorClock::now();
  const bool has_runnable_reader = std::ranges::any_of(tasks_, [&](const auto& entry) {
    return schedule_.HasReader(entry.first) && !paused_task_ids_.contains(entry.first);
  });
  for (const auto& [task_id, task] : tasks_) {
    if (paused_task_ids_.contains(task_id) ||
        (has_runnable_reader && !schedule_.JoinsStep(task_id, now)))
      continue;
    step_->includes_background |= !schedule_.HasReader(task_id);
    task->StartProposal(max_proposed_count_);
    step_->tasks.push_back(task);
    step_->proposers.push_back(&task->GetProposer());
  }
  step_->drafting = speculator_.DraftTokens(step_->proposers);
}

void DecodeBatch::StartPass(Step& step, bool shares_threads) {
  step.drafting.reset();
  std::vector<PassSequence> sequences;
  for (const auto& proposal : speculator_.SelectProposals(step.proposers, shares_threads)) {
    sequences.push_back(step.tasks[sequences.size()]->StartDecodeStep(proposal));
    step.proposed_count += std::ssize(proposal);
  }
  const auto accept_logits = [&step](int index, int position, std::span<const float> logits) {
    step.tasks[index]->AcceptLogits(position, logits);
  };
  step.pass.emplace(runtime_, sequences, PassOptions{.on_logits = accept_logits});
}

std::optional<ExecutorClock::duration> DecodeBatch::RunStage(double thread_count,
                                                             bool allows_drafting) {
  const auto start_time = ExecutorClock::now();
  if (!step_) StartStep();
  Step& step = *step_;
  if (step.drafting && allows_drafting && step.drafting->Resume() == Progress::kRunnable) {
    step.compute_time += ExecutorClock::now() - start_time;
    return std::nullopt;
  }
  if (!step.pass)
    StartPass(step, !was_last_step_exclusive_ || thread_count < runtime_.pool.GetThreadCount());
  // It fails only for a memory error, for which the scheduler ends every task.
  const Result<Progress> progress = step.pass->Resume();
  step.is_blocked = !progress || progress == Progress::kBlocked;
  if (progress == Progress::kDone) {
    for (const auto& task : step.tasks) {
      if (!tasks_.contains(task->GetId())) continue;
      schedule_.RecordTokens(task->GetId(), task->CompleteDecodeStep(), ExecutorClock::now());
      if (task->HasMoreTokens()) continue;
      tasks_.erase(task->GetId());
      schedule_.RemoveStream(task->GetId());
      emit_event_(TaskEnded{task->GetId(), {}});
    }
  }
  const auto stage_time = ExecutorClock::now() - start_time;
  step.compute_time += stage_time;
  step.pass_time += stage_time;
  const auto thread_time = std::chrono::round<std::chrono::nanoseconds>(stage_time * thread_count);
  step.thread_time += thread_time;
  runtime_.decode_time_ns += thread_time.count() / runtime_.pool.GetThreadCount();
  if (progress != Progress::kDone) return std::nullopt;
  ReportStep(step);
  return std::exchange(step_, nullptr)->compute_time;
}

// A step that waits for memory takes less thread time on fewer threads, so that time is only a
// lower bound of what it would take on all of them. The last exclusive step gives another.
void DecodeBatch::ReportStep(const Step& step) {
  const auto mean_thread_time = step.thread_time / runtime_.pool.GetThreadCount();
  const int session_count = std::ssize(step.tasks);
  const double seconds = std::chrono::duration<double>(mean_thread_time).count();
  last_step_seconds_ = seconds;
  schedule_.RecordStep(seconds, step.includes_background, ExecutorClock::now());
  was_last_step_exclusive_ = mean_thread_time == step.pass_time;
  const double plain_seconds = speculator_.RecordStep({session_count, step.proposed_count, seconds},
                                                      !was_last_step_exclusive_);
  DecodeStepCompleted report = {session_count, static_cast<int64_t>(1e6 * plain_seconds)};
  if (was_last_step_exclusive_) last_exclusive_step_ = report;
  report.compute_us = std::max(
      report.compute_us, last_exclusive_step_.compute_us * report.session_count /
                             std::max(report.session_count, last_exclusive_step_.session_count));
  emit_event_(report);
}

}  // namespace seqsplit
