#pragma once

#include <chrono>

namespace seqsplit {

// Estimates the share of its threads' time that other programs leave to this process, whether or
// not it is computing. Not thread-safe.
class CpuShareMeter {
 public:
  explicit CpuShareMeter(int thread_count);

  // Returns the share, in (0, 1], since the previous call. If other programs left too few
  // processors idle and this process did not compete for them, it does so now, for 40 ms.
  double MeasureShare();

 private:
  struct Counters {
    std::chrono::steady_clock::time_point time;
    double idle_seconds = 0;       // Of the processors that this process may run on.
    double running_seconds = 0;    // Of this process's threads.
    double waiting_seconds = 0;    // Of this process's threads, runnable but not running.
    double idle_task_seconds = 0;  // The running time of IdleTask threads, which the above exclude.
  };

  static Counters ReadCounters();

  const int thread_count_;
  Counters previous_;
};

}  // namespace seqsplit
