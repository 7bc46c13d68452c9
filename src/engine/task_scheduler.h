#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "engine/decode_batch.h"
#include "engine/decode_throttle.h"
#include "engine/executor_task.h"
#include "engine/layer_operations.h"
#include "engine/sequence_task.h"
#include "plan/decode_share.h"

namespace seqsplit {

// The executor's tasks, and the choice of what runs next. Decode waits for memory and a prefill
// does not, so beside a prefill the decode batch runs as the pool's background task. Not
// thread-safe.
class TaskScheduler {
 public:
  // Whether commands are waiting. Called from every pool thread.
  using CommandCheck = std::function<bool(bool includes_chunks)>;

  TaskScheduler(const Model& model, int thread_count, int max_proposed_count,
                Executor::EventCallback emit_event, CommandCheck has_commands);
  ~TaskScheduler() { PauseBackgroundDecode(); }

  void ReserveMemory(int64_t byte_count) { runtime_.memory.Reserve(runtime_.pool, byte_count); }

  // For the thread that calls RunNextStage. Otherwise each short prefill that has more rows than
  // any before it would allocate and fault in new buffers.
  void PopulateThreadMemory() { PopulateLayerScratch(runtime_, kPopulatedRowCount); }

  // Thread-safe.
  Status GetMemoryStatus() const { return runtime_.integrity.GetStatus(); }

  void HandleCommand(ExecutorCommand command);
  void SetDraftSettings(DraftSettings settings);

  // Runs one stage of one task or of the decode batch. Returns false if nothing is runnable.
  bool RunNextStage();

  // Returns when something becomes runnable without a command, or the maximum.
  ExecutorClock::time_point GetWakeTime() const;

 private:
  static constexpr int kPopulatedRowCount = 576;

  // A task that is not in the decode batch.
  struct Entry {
    std::shared_ptr<ExecutorTask> task;
    int64_t priority = 0;
    TokenRange range;
    bool is_background = false;
    bool is_blocked = false;

    auto GetOrder() const { return std::pair(priority, range.begin); }
  };

  template <typename Task>
  void AddTask(TaskId task_id, Result<std::shared_ptr<Task>> task, int64_t priority,
               TokenRange range, bool is_background = false);
  // Calls `handler` with the task, if it exists, and ends the task if that fails.
  void UpdateTask(TaskId task_id, const std::function<Status(ExecutorTask&)>& handler);
  void RemoveTask(TaskId task_id);
  void EndTask(TaskId task_id, const Status& status);
  ExecutorClock::time_point GetEntryWakeTime() const;
  bool HasUrgentPrefill() const;
  void RunPrefillStage(TaskId task_id, Entry& entry);

  struct DecodeGrant : DecodeThrottle::Grant {
    bool is_interleaved = false;
    bool is_time_slice = false;
  };

  // Returns the threads of the next decode stage beside a runnable prefill, and sets
  // decode_yield_time_.
  DecodeGrant GrantDecodeThreads();
  void RunDecodeStage(double thread_cost, bool allows_drafting = false);
  void RunBackgroundDecode(DecodeGrant grant);
  // Waits for the end of the background task's stage.
  void PauseBackgroundDecode();

  Runtime runtime_;
  std::mutex event_mutex_;
  const Executor::EventCallback emit_event_;
  std::map<TaskId, Entry> entries_;
  std::set<TaskId> paused_task_ids_;
  std::set<TaskId> urgent_task_ids_;

  // While the pool has a background task, only that task uses these two.
  DecodeBatch decode_batch_;
  DecodeThrottle throttle_{runtime_.pool.GetThreadCount()};

  std::atomic<bool> should_pause_decode_ = false;
  std::atomic<int> prefill_row_count_ = 0;
  std::atomic<PrefillUrgency> prefill_urgency_ = PrefillUrgency::kOrdinary;
  // When the running stage is interrupted for a blocked entry, and for decode.
  std::atomic<ExecutorClock::time_point> entry_yield_time_;
  std::atomic<ExecutorClock::time_point> decode_yield_time_;
  std::atomic<bool> yields_to_chunks_ = false;
};

}  // namespace seqsplit
