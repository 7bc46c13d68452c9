#include "kernels/thread_pool.h"

#include <linux/futex.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <limits>

namespace seqsplit {
namespace {

// Longer than the serial work between two loops of a decode step, so that workers stay awake in it.
constexpr std::chrono::microseconds kSpinDuration(200);
constexpr int kPausesPerYield = 128;
constexpr int kNiceIncrement = 2;

void WaitOnFutex(std::atomic<int>& word, int expected_value) {
  syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, expected_value, nullptr);
}

void WakeFutex(std::atomic<int>& word, int thread_count) {
  syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, thread_count);
}

void PauseProcessor() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("isb");
#endif
}

// A worker yields while it spins, because the thread with the next work may need its core. The
// caller does not: on a busy machine each yield would cost the loop a whole time slice.
enum class SpinPolicy { kYield, kKeepCore };

// Returns whether `condition` became true within kSpinDuration.
template <typename Condition>
bool SpinUntil(SpinPolicy policy, const Condition& condition) {
  if (condition()) return true;
  const auto deadline = std::chrono::steady_clock::now() + kSpinDuration;
  do {
    for (int pause = 0; pause < kPausesPerYield; ++pause) {
      PauseProcessor();
      if (condition()) return true;
    }
    if (policy == SpinPolicy::kYield) std::this_thread::yield();
  } while (std::chrono::steady_clock::now() < deadline);
  return false;
}

}  // namespace

void LowerThreadPriority() {
  // On Linux a nice value belongs to one thread, and the process ID names the main thread.
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + kNiceIncrement);
}

ThreadPool::ThreadPool(int thread_count) {
  for (int index = 1; index < thread_count; ++index) workers_.emplace_back([this] { RunWorker(); });
}

ThreadPool::~ThreadPool() {
  is_stopping_ = true;
  ++generation_;
  WakeFutex(generation_, std::numeric_limits<int>::max());
  for (std::thread& worker : workers_) worker.join();
}

void ThreadPool::RunLoop(int task_count, const void* context, TaskFunction function) {
  if (task_count <= 1 || GetAvailableThreadCount() == 1 || is_running_.exchange(true)) {
    for (int index = 0; index < task_count; ++index) function(context, index);
    return;
  }
  context_ = context;
  function_ = function;
  task_count_ = task_count;
  unfinished_count_.store(task_count, std::memory_order_relaxed);
  unclaimed_count_ = task_count;
  if (sleeping_worker_count_ > 0) {
    ++generation_;
    WakeFutex(generation_, task_count - 1);
  }
  RunUnclaimedTasks();
  if (!SpinUntil(SpinPolicy::kKeepCore, [this] { return unfinished_count_ == 0; })) {
    is_caller_sleeping_ = true;
    while (const int count = unfinished_count_) WaitOnFutex(unfinished_count_, count);
    is_caller_sleeping_ = false;
  }
  is_running_.store(false, std::memory_order_release);
}

void ThreadPool::RunUnclaimedTasks() {
  int finished_count = 0;
  // A successful claim keeps the loop from ending, so the loop's fields are read only after it.
  for (int remaining = unclaimed_count_--; remaining > 0; remaining = unclaimed_count_--) {
    function_(context_, task_count_ - remaining);
    ++finished_count;
  }
  if (finished_count > 0 && unfinished_count_.fetch_sub(finished_count) == finished_count &&
      is_caller_sleeping_) {
    WakeFutex(unfinished_count_, 1);
  }
}

void ThreadPool::RunWorker() {
  LowerThreadPriority();
  const auto has_work = [this] { return unclaimed_count_ > 0 || is_stopping_; };
  while (!is_stopping_) {
    if (SpinUntil(SpinPolicy::kYield, has_work)) {
      RunUnclaimedTasks();
      continue;
    }
    const int generation = generation_;
    ++sleeping_worker_count_;
    if (!has_work()) WaitOnFutex(generation_, generation);
    --sleeping_worker_count_;
  }
}

}  // namespace seqsplit
