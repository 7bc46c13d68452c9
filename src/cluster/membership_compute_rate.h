#pragma once

#include <algorithm>
#include <deque>

#include "cluster/view.h"

namespace seqsplit {

// A node's prefill rate: its rate with no other program running, times the share that they leave.
// See journal/spare-cpu.md and journal/erratic-nodes.md. Not thread-safe.
class ComputeRateEstimate {
 public:
  explicit ComputeRateEstimate(double initial_rate)
      : initial_rate_(initial_rate), mean_rate_(initial_rate), unshared_rate_(initial_rate) {}

  void SetCpuShare(double cpu_share) { cpu_share_ = std::clamp(cpu_share, 0.01, 1.0); }

  // Takes the worker's latest sample. An empty and a repeated one are ignored.
  void AddSample(const PrefillSample& sample);

  double GetCpuShare() const { return cpu_share_; }
  double GetOperationsPerSecond() const { return unshared_rate_ * cpu_share_; }
  // Returns how many recent prefills were much slower than the CPU share explains.
  int GetSlowPrefillCount() const { return slow_prefill_count_; }

 private:
  const double initial_rate_;
  double mean_rate_;
  double unshared_rate_;
  PrefillSample latest_sample_;
  std::deque<PrefillSample> recent_samples_;  // Corrected for the CPU share. Oldest first.
  int slow_prefill_count_ = 0;
  double cpu_share_ = 1;
};

}  // namespace seqsplit
