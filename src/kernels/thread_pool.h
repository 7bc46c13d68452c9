#pragma once

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

namespace seqsplit {

// Runs loops on a fixed set of threads. Threads claim one index at a time, and a loop waits only
// for claimed indices, so a descheduled idle thread delays nothing. Idle workers spin briefly and
// then sleep on a futex. They run at a lower priority than the main thread and are not pinned.
//
// Thread safety: ParallelFor may be called from any thread. A call made while the pool is running
// another loop, such as a nested call, runs on the calling thread alone.
class ThreadPool {
 public:
  // `thread_count` includes the thread that calls ParallelFor, so 1 starts no thread.
  explicit ThreadPool(int thread_count);
  ~ThreadPool();
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;

  int GetThreadCount() const { return static_cast<int>(workers_.size()) + 1; }

  // Calls task(index) for each index in [0, task_count), claimed in increasing order, and returns
  // when all calls have returned. `task` must not throw.
  template <typename Task>
  void ParallelFor(int task_count, const Task& task) {
    RunLoop(task_count, std::addressof(task),
            [](const void* context, int index) { (*static_cast<const Task*>(context))(index); });
  }

  // Returns how many threads a ParallelFor call would use now: 1 inside a task.
  int GetAvailableThreadCount() const {
    return is_running_.load(std::memory_order_relaxed) ? 1 : GetThreadCount();
  }

 private:
  using TaskFunction = void (*)(const void* context, int index);

  void RunLoop(int task_count, const void* context, TaskFunction function);
  void RunUnclaimedTasks();
  void RunWorker();

  // The current loop. Written only while no task is claimed or unclaimed.
  const void* context_ = nullptr;
  TaskFunction function_ = nullptr;
  int task_count_ = 0;
  std::atomic<bool> is_running_ = false;
  std::atomic<bool> is_stopping_ = false;

  alignas(64) std::atomic<int> unclaimed_count_ = 0;
  alignas(64) std::atomic<int> unfinished_count_ = 0;
  std::atomic<bool> is_caller_sleeping_ = false;
  // Workers sleep on generation_, which changes when they must wake.
  alignas(64) std::atomic<int> generation_ = 0;
  std::atomic<int> sleeping_worker_count_ = 0;
  std::vector<std::thread> workers_;
};

// Lowers the calling thread's priority to that of the workers. For the thread that drives a pool.
void LowerThreadPriority();

}  // namespace seqsplit
