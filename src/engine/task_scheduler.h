#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "engine/decode_throttle.h"
#include "engine/executor_task.h"
#include "engine/sequence_task.h"

namespace seqsplit {

// The executor's tasks, and the choice of what runs next. Not thread-safe.
class TaskScheduler {
 public:
  // Whether commands are waiting. Called from every pool thread.
  using CommandCheck = std::function<bool(bool includes_chunks)>;

  TaskScheduler(const Model& model, int thread_count, Executor::EventCallback emit_event,
                CommandCheck has_commands);

  void ReserveMemory(int64_t byte_count) { runtime_.memory.Reserve(runtime_.pool, byte_count); }

  // Thread-safe.
  Status GetMemoryStatus() const { return runtime_.integrity.GetStatus(); }

  void HandleCommand(ExecutorCommand command);

  // Runs one stage of one task or of the decode batch. Returns false if nothing is runnable.
  bool RunNextStage();

  // Returns when something becomes runnable without a command, or the maximum.
  ExecutorClock::time_point GetWakeTime() const;

 private:
  struct Entry {
    std::shared_ptr<ExecutorTask> task;
    int64_t priority = 0;
    int begin = 0;
    bool is_blocked = false;
    bool is_decoding = false;

    auto GetOrder() const { return std::pair(priority, begin); }
  };

  struct DecodeStep {
    // A stopped task stays here until the step ends.
    std::vector<std::shared_ptr<SequenceTask>> tasks;
    std::optional<ForwardPass> pass;
    ExecutorClock::duration compute_time{};
    bool is_blocked = false;
  };

  template <typename Task>
  void AddTask(TaskId task_id, Result<std::shared_ptr<Task>> task, int64_t priority, int begin);
  // Calls `handler` with the task's entry, if any, and ends the task if that fails.
  void UpdateTask(TaskId task_id, const std::function<Status(Entry&)>& handler);
  void EndTask(TaskId task_id, const Status& status);
  void RunPrefillStage(TaskId task_id, Entry& entry);
  void StartDecodeStep();
  void RunDecodeStage(bool delays_prefill);

  Runtime runtime_;
  const Executor::EventCallback emit_event_;
  std::map<TaskId, Entry> entries_;
  std::unique_ptr<DecodeStep> decode_step_;
  DecodeThrottle throttle_;
  // When the running stage is interrupted.
  ExecutorClock::time_point yield_time_;
  bool yields_to_chunks_ = false;
};

}  // namespace seqsplit
