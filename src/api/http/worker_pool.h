#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "api/http/awaitable.h"

namespace seqsplit {

// Runs CPU-bound steps of requests off the I/O threads. Principals are served round-robin, and one
// principal occupies at most half of the threads. A principal's oldest request runs first, so few
// requests hold intermediate results. Each open request queues at most one job. Thread-safe.
class WorkerPool {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr int kThreadCount = 4;

  WorkerPool() : WorkerPool(kThreadCount) {}
  explicit WorkerPool(int thread_count);

  // Resumes the caller on its executor once `job`, which must not throw, has returned. Cancellation
  // waits for a running job, so `job` can refer to the caller's variables; a queued one is skipped.
  Awaitable<void> RunJob(std::string principal_id, Clock::time_point request_time,
                         std::function<void()> job);

  // Waits for the running jobs, and abandons the others. Call it after the callers' I/O context has
  // stopped, and before that context is destroyed.
  void StopThreads();

 private:
  using Job = std::move_only_function<void()>;

  struct PrincipalQueue {
    std::string principal_id;
    std::multimap<Clock::time_point, Job> jobs;
    int running_job_count = 0;
  };

  void EnqueueJob(const std::string& principal_id, Clock::time_point request_time, Job job);
  void ProcessJobs(const std::stop_token& stop_token);

  const int thread_count_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::list<PrincipalQueue> queues_;  // Least recently served first.
  std::vector<std::jthread> threads_;
};

}  // namespace seqsplit
