#include "engine/executor.h"

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "engine/pause_budget.h"
#include "engine/task_scheduler.h"

namespace seqsplit {

// The thread that passes queued commands to the scheduler and runs its stages.
class Executor::Loop {
 public:
  Loop(const Model& model, int thread_count, EventCallback on_event,
       std::optional<int64_t> reserved_bytes, int max_proposed_count)
      : scheduler_(model, thread_count, max_proposed_count, std::move(on_event),
                   [this](bool includes_chunks) {
                     return (includes_chunks ? has_commands_ : has_urgent_commands_).load();
                   }) {
    if (reserved_bytes) scheduler_.ReserveMemory(*reserved_bytes);
    thread_ = std::thread([this, reserves_memory = reserved_bytes.has_value()] {
      LowerThreadPriority();
      if (reserves_memory) scheduler_.PopulateThreadMemory();
      Run();
    });
  }

  ~Loop() {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = has_commands_ = has_urgent_commands_ = true;
    }
    wakeup_.notify_one();
    thread_.join();
  }

  void Submit(ExecutorCommand command) {
    {
      const std::lock_guard lock(mutex_);
      has_commands_ = true;
      // An interruption idles threads for a moment, and most chunks are for a later stage.
      if (!std::holds_alternative<ImportChunk>(command)) has_urgent_commands_ = true;
      commands_.push_back(std::move(command));
    }
    wakeup_.notify_one();
  }

  void ChangePauseCount(int difference) {
    {
      const std::lock_guard lock(mutex_);
      pause_count_ += difference;
      has_commands_ = has_urgent_commands_ = true;
    }
    wakeup_.notify_one();
  }

  void SetDraftSettings(DraftSettings settings) {
    {
      const std::lock_guard lock(mutex_);
      if (settings == draft_settings_) return;
      draft_settings_ = std::move(settings);
      has_new_draft_settings_ = has_commands_ = has_urgent_commands_ = true;
    }
    wakeup_.notify_one();
  }

  void RetainEvent() { ++retained_event_count_; }

  void ReleaseEvent() {
    if (--retained_event_count_ != kMaxRetainedEventCount) return;
    const std::lock_guard lock(mutex_);
    wakeup_.notify_one();
  }

  Status GetMemoryStatus() const { return scheduler_.GetMemoryStatus(); }

 private:
  void WaitForPauseEnd(std::unique_lock<std::mutex>& lock) {
    const auto start_time = PauseBudget::Clock::now();
    const auto max_duration = pause_budget_.GetAvailableTime(start_time);
    if (max_duration.count() == 0) return;
    wakeup_.wait_for(lock, max_duration, [this] { return pause_count_ == 0 || is_stopping_; });
    pause_budget_.RecordPause(start_time, PauseBudget::Clock::now());
  }

  void WaitForConsumer() {
    const auto has_capacity = [this] { return retained_event_count_ <= kMaxRetainedEventCount; };
    if (has_capacity()) return;
    std::unique_lock lock(mutex_);
    wakeup_.wait(lock, [&] { return has_capacity() || is_stopping_; });
  }

  void Run() {
    std::vector<ExecutorCommand> commands;
    while (true) {
      WaitForConsumer();
      const bool made_progress = scheduler_.RunNextStage();
      if (made_progress && !has_commands_) continue;
      std::optional<DraftSettings> draft_settings;
      {
        std::unique_lock lock(mutex_);
        const auto wake_time =
            std::min(scheduler_.GetWakeTime(), ExecutorClock::now() + std::chrono::hours(1));
        wakeup_.wait_until(lock, wake_time, [this] { return has_commands_.load(); });
        if (pause_count_ > 0) WaitForPauseEnd(lock);
        if (is_stopping_) return;
        commands.swap(commands_);
        if (std::exchange(has_new_draft_settings_, false)) draft_settings = draft_settings_;
        has_commands_ = has_urgent_commands_ = false;
      }
      if (draft_settings) scheduler_.SetDraftSettings(*std::move(draft_settings));
      for (ExecutorCommand& command : commands) scheduler_.HandleCommand(std::move(command));
      commands.clear();
    }
  }

  std::mutex mutex_;
  std::condition_variable wakeup_;
  // Written under mutex_.
  std::vector<ExecutorCommand> commands_;
  DraftSettings draft_settings_;
  bool has_new_draft_settings_ = false;
  bool is_stopping_ = false;
  int pause_count_ = 0;
  PauseBudget pause_budget_;
  std::atomic<bool> has_commands_ = false;
  std::atomic<bool> has_urgent_commands_ = false;

  std::atomic<int> retained_event_count_ = 0;
  TaskScheduler scheduler_;
  std::thread thread_;
};

Executor::Executor(const Model& model, int thread_count, EventCallback on_event,
                   std::optional<int64_t> reserved_bytes, int max_proposed_count)
    : loop_(std::make_unique<Loop>(model, thread_count, std::move(on_event), reserved_bytes,
                                   max_proposed_count)) {}

Executor::~Executor() = default;

Status Executor::GetMemoryStatus() const { return loop_->GetMemoryStatus(); }

std::shared_ptr<void> Executor::AcquirePause() {
  loop_->ChangePauseCount(1);
  return {loop_.get(), [](Loop* loop) { loop->ChangePauseCount(-1); }};
}

void Executor::SetDraftSettings(DraftSettings settings) {
  loop_->SetDraftSettings(std::move(settings));
}

void Executor::RetainEvent() { loop_->RetainEvent(); }

void Executor::ReleaseEvent() { loop_->ReleaseEvent(); }

void Executor::Submit(ExecutorCommand command) { loop_->Submit(std::move(command)); }

}  // namespace seqsplit
