#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <ctime>
#include <mutex>
#include <optional>

namespace seqsplit {

// Lets an idle thread find a busy thread that the kernel has preempted, and exchange processors
// with it. The kernel's load balancer takes milliseconds to do that. Thread-safe.
class ThreadActivity {
 public:
  // Declare whether other threads wait for the calling thread, which this object then describes.
  void MarkBusy();
  void MarkIdle() { is_busy_.store(false, std::memory_order_relaxed); }

  // After MarkIdle, returns once the thread has its affinity mask back, which new threads inherit.
  void WaitForExchange() { const std::scoped_lock lock(affinity_mutex_); }

  // Returns where the thread last became busy, or -1.
  int GetLastProcessor() const { return processor_.load(std::memory_order_relaxed); }

  // Returns the CPU time of a busy thread. It does not advance while the thread is preempted.
  std::optional<int64_t> ReadBusyCpuTimeNs() const;

  // Moves the `preempted` thread to the calling thread's processor, and the calling thread, which
  // this object describes, to the processor that it left. Both keep their affinity masks. Returns
  // false, having moved neither, if a mask or a concurrent exchange prevents it.
  bool ExchangeProcessors(ThreadActivity& preempted);

 private:
  std::atomic<bool> is_busy_ = false;
  std::atomic<pid_t> thread_id_ = 0;
  std::atomic<clockid_t> cpu_clock_ = 0;
  std::atomic<int> processor_ = -1;
  std::mutex affinity_mutex_;  // Held while the thread's affinity mask is narrowed.
};

}  // namespace seqsplit
