#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "base/error.h"

namespace seqsplit {

struct Runtime;

// Lower still, a thread that is preempted with the heap's lock would stall the node for longer than
// its peers wait for a heartbeat.
inline constexpr int kIdleTaskNiceValue = 15;

// What requests leave of a node.
struct SpareResources {
  bool is_idle = false;
  int64_t free_bytes = 0;  // Of the memory budget. Not negative.

  bool operator==(const SpareResources&) const = default;
};

// Runs a function on a thread of low priority while the node is idle. Thread-safe.
class IdleTask {
 public:
  using Clock = std::chrono::steady_clock;
  // Returns any error of WaitUntilRunnable. After kBusy it is called again once the node is idle.
  // An exception becomes kInternal.
  using Function = std::function<Status(IdleTask& task)>;

  // The task is paused until the first SetResources.
  explicit IdleTask(Function function, Clock::duration pause_timeout = std::chrono::minutes(1));
  // Cancels the function and waits for it.
  ~IdleTask();

  void SetResources(const SpareResources& resources);
  void RequestCancellation();

  // Returns the function's result once it has ended.
  std::optional<Status> GetResult() const;

  // The remaining methods are for the function.

  // Blocks while the node is not idle. Fails with kCancelled, or with kBusy if the function must
  // free its memory: requests need it, or the pause has lasted for `pause_timeout`.
  Status WaitUntilRunnable();

  // Makes the single-process passes of `runtime` pause and fail as WaitUntilRunnable does.
  void AttachRuntime(Runtime& runtime);

  // Raises the function's reservation to `byte_count`. Returns false if that much is not free.
  bool TryReserveMemory(int64_t byte_count);

  // Adds `byte_count` to that reservation until the result is destroyed, which must happen before
  // the function returns. Returns null if that much is not free.
  std::shared_ptr<void> TryReserveAdditionalMemory(int64_t byte_count);

  Clock::duration GetPausedTime() const;

 private:
  void RunFunction(const Function& function);
  // Require `mutex_`.
  bool IsShortOfMemory() const {
    return reserved_bytes_ + additional_bytes_ > resources_.free_bytes;
  }
  void UpdateYieldFlag();

  const Clock::duration pause_timeout_;
  mutable std::mutex mutex_;
  std::condition_variable has_changed_;
  SpareResources resources_;
  int64_t reserved_bytes_ = 0;
  int64_t additional_bytes_ = 0;
  bool is_cancelled_ = false;
  std::atomic<bool> should_yield_ = true;
  Clock::duration paused_time_{0};
  std::optional<Status> result_;
  std::jthread thread_;
};

}  // namespace seqsplit
