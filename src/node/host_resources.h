#pragma once

// What Linux reports about this machine and about the limits of this process's control group.

#include <chrono>
#include <cstdint>
#include <string>

namespace seqsplit {

// Returns an ID that all processes of this host share.
std::string ReadMachineId();

// Returns the physical memory, or the control group's limit if that is lower.
int64_t ReadMemoryLimitBytes();

// Returns how many processors' time the control group may use; infinity without a quota.
double ReadProcessorQuota();

// Estimates what other programs leave to this process, whether or not it is computing.
class CpuShareMeter {
 public:
  explicit CpuShareMeter(int thread_count);

  // Returns the share of `thread_count` processors, in (0, 1], that was idle or used by this
  // process since the previous call.
  double MeasureShare();

 private:
  const int thread_count_;
  std::chrono::steady_clock::time_point previous_time_;
  double previous_available_seconds_ = 0;
};

}  // namespace seqsplit
