#include "node/host/cpu_share_meter.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <thread>
#include <utility>
#include <vector>

#include "base/resource_limits.h"
#include "kernels/thread_pool.h"
#include "node/calibration/idle_task.h"

namespace seqsplit {
namespace {

using std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr double kUncontendedShare = 0.9;
constexpr double kMinShare = 0.02;
// This process's own waiting is a sample if its threads were runnable for this part of the time.
constexpr double kMinRunnableShare = 0.2;
// Several of the kernel's time slices.
constexpr std::chrono::milliseconds kTrialDuration(40);

double ReadIdleSeconds() {
  cpu_set_t processors;
  CPU_ZERO(&processors);
  sched_getaffinity(getpid(), sizeof(processors), &processors);
  double tick_count = 0;
  double total_tick_count = 0;
  int listed_count = 0;
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);
  while (std::getline(file, line) && line.starts_with("cpu")) {
    int processor = 0;
    double idle = 0;
    double io_wait = 0;
    if (std::sscanf(line.c_str(), "cpu%d %*f %*f %*f %lf %lf", &processor, &idle, &io_wait) != 3)
      continue;
    ++listed_count;
    total_tick_count += idle + io_wait;
    if (CPU_ISSET(processor, &processors)) tick_count += idle + io_wait;
  }
  // LXCFS lists only a container's processors, and renumbers them from 0.
  if (listed_count <= CPU_COUNT(&processors)) tick_count = total_tick_count;
  return tick_count / sysconf(_SC_CLK_TCK);
}

// Returns the share that busy threads of the compute threads' priority get now. It depends on the
// other programs' number, priorities and control groups, which no counter reveals.
double RunTrial(int thread_count) {
  std::atomic<double> running_seconds = 0;
  const auto start_time = steady_clock::now();
  {
    std::vector<std::jthread> threads(thread_count);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        LowerThreadPriority();
        while (steady_clock::now() < start_time + kTrialDuration) {
        }
        timespec time{};
        clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
        running_seconds += time.tv_sec + 1e-9 * time.tv_nsec;
      });
    }
  }
  return running_seconds / thread_count / Seconds(kTrialDuration).count();
}

}  // namespace

CpuShareMeter::CpuShareMeter(int thread_count)
    : thread_count_(thread_count), previous_(ReadCounters()) {}

CpuShareMeter::Counters CpuShareMeter::ReadCounters() {
  Counters counters{steady_clock::now(), ReadIdleSeconds()};
  std::error_code ignored;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task", ignored)) {
    double running_ns = 0;
    double waiting_ns = 0;
    std::ifstream(task.path() / "schedstat") >> running_ns >> waiting_ns;
    // A request gets the processors of an idle task at once.
    if (getpriority(PRIO_PROCESS, std::stoi(task.path().filename())) >= kIdleTaskNiceValue) {
      counters.idle_task_seconds += 1e-9 * running_ns;
      continue;
    }
    counters.running_seconds += 1e-9 * running_ns;
    counters.waiting_seconds += 1e-9 * waiting_ns;
  }
  return counters;
}

double CpuShareMeter::MeasureShare() {
  const Counters now = ReadCounters();
  const Counters before = std::exchange(previous_, now);
  const double capacity = thread_count_ * Seconds(now.time - before.time).count();
  // The sums fall when a thread exits.
  const double running = std::max(now.running_seconds - before.running_seconds, 0.0);
  const double runnable = running + std::max(now.waiting_seconds - before.waiting_seconds, 0.0);
  const double idle_task_running = std::max(now.idle_task_seconds - before.idle_task_seconds, 0.0);
  double share = (now.idle_seconds - before.idle_seconds + idle_task_running + running) / capacity;
  if (share < kUncontendedShare) {
    share = std::max(share, runnable > kMinRunnableShare * capacity ? running / runnable
                                                                    : RunTrial(thread_count_));
  }
  return std::clamp(std::min(share, ReadProcessorQuota() / thread_count_), kMinShare, 1.0);
}

}  // namespace seqsplit
