#pragma once

#include <fmt/core.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <functional>
#include <string>
#include <system_error>

namespace seqsplit::simulator {

// Runs trials in forked copies of a simulation, so that they share one warm-up. The process must
// have one thread.
class TrialProcesses {
 public:
  // Waits for a free CPU. The child prints the result of `run_trial` and exits.
  void StartTrial(const std::function<std::string()>& run_trial) {
    cpu_set_t cpus;
    WaitForTrials(sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) - 1 : 0);
    const pid_t process_id = std::fflush(stdout) == 0 ? fork() : -1;
    if (process_id < 0) throw std::system_error(errno, std::generic_category(), "cannot fork");
    if (process_id == 0) {
      fmt::print("{}", run_trial());
      _exit(std::fflush(stdout) == 0 ? 0 : 1);
    }
    ++running_count_;
  }

  // Returns false if any trial so far has crashed.
  bool WaitForTrials(int max_running_count = 0) {
    for (; running_count_ > max_running_count; --running_count_) {
      int status = 0;
      has_crashed_ |= wait(&status) < 0 || status != 0;
    }
    return !has_crashed_;
  }

 private:
  int running_count_ = 0;
  bool has_crashed_ = false;
};

}  // namespace seqsplit::simulator
