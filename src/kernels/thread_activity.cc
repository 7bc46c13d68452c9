#include "kernels/thread_activity.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

namespace seqsplit {
namespace {

// Migrates a thread by narrowing its affinity mask to `processor` and restoring the mask.
bool MigrateThread(pid_t thread_id, int processor) {
  cpu_set_t allowed;
  if (sched_getaffinity(thread_id, sizeof(allowed), &allowed) != 0 ||
      !CPU_ISSET(processor, &allowed)) {
    return false;
  }
  cpu_set_t destination;
  CPU_ZERO(&destination);
  CPU_SET(processor, &destination);
  if (sched_setaffinity(thread_id, sizeof(destination), &destination) != 0) return false;
  sched_setaffinity(thread_id, sizeof(allowed), &allowed);
  return true;
}

clockid_t GetCpuClock() {
  clockid_t cpu_clock = 0;
  pthread_getcpuclockid(pthread_self(), &cpu_clock);
  return cpu_clock;
}

}  // namespace

void ThreadActivity::MarkBusy() {
  thread_local const pid_t thread_id = gettid();
  thread_local const clockid_t cpu_clock = GetCpuClock();
  thread_id_.store(thread_id, std::memory_order_relaxed);
  cpu_clock_.store(cpu_clock, std::memory_order_relaxed);
  processor_.store(sched_getcpu(), std::memory_order_relaxed);
  is_busy_.store(true, std::memory_order_release);
}

std::optional<int64_t> ThreadActivity::ReadBusyCpuTimeNs() const {
  timespec time{};
  if (!is_busy_ || clock_gettime(cpu_clock_, &time) != 0) return std::nullopt;
  return time.tv_sec * int64_t{1'000'000'000} + time.tv_nsec;
}

bool ThreadActivity::ExchangeProcessors(ThreadActivity& preempted) {
  const std::unique_lock own_lock(affinity_mutex_, std::try_to_lock);
  std::unique_lock preempted_lock(preempted.affinity_mutex_, std::try_to_lock);
  if (!own_lock || !preempted_lock || !preempted.is_busy_) return false;
  const int own_processor = sched_getcpu();
  const int contended_processor = preempted.processor_;
  if (own_processor < 0 || contended_processor < 0 || own_processor == contended_processor ||
      !MigrateThread(preempted.thread_id_, own_processor)) {
    return false;
  }
  preempted.processor_ = own_processor;
  preempted_lock.unlock();
  MigrateThread(gettid(), contended_processor);
  return true;
}

}  // namespace seqsplit
