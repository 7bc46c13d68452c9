#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "engine/sequence_task.h"
#include "engine/speculator.h"
#include "plan/stream_schedule.h"

namespace seqsplit {

// The tasks that have their first token, and the step that decodes all of them. Not thread-safe,
// but it may run beside a prefill. `runtime` and `emit_event` must outlive it.
class DecodeBatch {
 public:
  DecodeBatch(Runtime& runtime, const Executor::EventCallback& emit_event, int max_proposed_count)
      : runtime_(runtime), emit_event_(emit_event), max_proposed_count_(max_proposed_count) {}

  bool IsEmpty() const { return tasks_.empty(); }

  // The task joins the next step.
  void AddTask(std::shared_ptr<SequenceTask> task, bool is_background);

  // Returns the task, or null. A blocked step polls its tasks again.
  SequenceTask* WakeTask(TaskId task_id);

  // Emits no event.
  void RemoveTask(TaskId task_id);

  // These tasks join no further step. A step is suspended while every task is paused.
  void SetPausedTaskIds(std::set<TaskId> task_ids) { paused_task_ids_ = std::move(task_ids); }

  void EndTasks(const Status& status);

  // Frees the draft model and the draft contexts that `settings` no longer allow.
  void SetDraftSettings(DraftSettings settings);

  // Returns from when RunStage can continue without a command, or the maximum.
  ExecutorClock::time_point GetWakeTime() const;

  const StreamSchedule& GetSchedule() const { return schedule_; }
  // Describes the next step, by the times of its completed stages and of the previous step.
  StepDemand EstimateDemand(ExecutorClock::time_point now) const;

  int GetSessionCount() const { return static_cast<int>(tasks_.size()); }
  // Of the next step. Its proposed tokens count once it has started.
  int GetRowCount() const { return GetSessionCount() + (step_ ? step_->proposed_count : 0); }

  // Runs one stage, which takes the time of `thread_count` threads. Returns the time of the step's
  // stages if this was its last. The draft model runs only with `allows_drafting`.
  std::optional<ExecutorClock::duration> RunStage(double thread_count, bool allows_drafting);

 private:
  struct Step {
    // A removed task stays here until the step ends.
    std::vector<std::shared_ptr<SequenceTask>> tasks;
    std::vector<TokenProposer*> proposers;  // Of `tasks`.
    std::optional<Resumable> drafting;      // It precedes the pass.
    std::optional<ForwardPass> pass;
    ExecutorClock::duration compute_time{};
    ExecutorClock::duration pass_time{};
    ExecutorClock::duration thread_time{};  // The pass's sum over threads.
    int proposed_count = 0;
    bool includes_background = false;
    bool is_blocked = false;
  };

  void AssignDraftModel();
  void StartStep();
  void StartPass(Step& step, bool shares_threads);
  void ReportStep(const Step& step);

  Runtime& runtime_;
  const Executor::EventCallback& emit_event_;
  const int max_proposed_count_;  // For each task and step.
  Speculator speculator_{runtime_};
  std::map<TaskId, std::shared_ptr<SequenceTask>> tasks_;
  std::set<TaskId> paused_task_ids_;
  StreamSchedule schedule_;
  std::unique_ptr<Step> step_;
  double last_step_seconds_ = kTargetStepSeconds;  // As StepDemand::step_seconds.
  DecodeStepCompleted last_exclusive_step_;        // The last one that had every thread.
  bool was_last_step_exclusive_ = true;
};

}  // namespace seqsplit
