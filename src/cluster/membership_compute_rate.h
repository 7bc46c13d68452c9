#pragma once

#include <algorithm>

#include "cluster/types.h"

namespace seqsplit {

// A node's prefill rate: its rate with no other program running, times the share that they leave.
// See journal/spare-cpu.md. Not thread-safe.
class ComputeRateEstimate {
 public:
  explicit ComputeRateEstimate(double initial_rate)
      : initial_rate_(initial_rate), unshared_rate_(initial_rate) {}

  void SetCpuShare(double cpu_share) { cpu_share_ = std::clamp(cpu_share, 0.01, 1.0); }

  // Takes the worker's average over recent prefills. 0 and a repeated value are no news.
  void NoteMeasuredRate(double rate, Instant now) {
    if (rate <= 0 || rate == measured_rate_) return;
    measured_rate_ = rate;
    measurement_time_ = now;
    // The share is an estimate: it can explain a slow prefill, but never implies a faster machine.
    unshared_rate_ = std::min(rate / cpu_share_, std::max(rate, unshared_rate_));
  }

  // A node that is far slower than at its start gets no work, and so no new measurement.
  void ExpireLowRate(Instant now) {
    if (now - measurement_time_ > kLowRateLifetime && unshared_rate_ < initial_rate_ / 2) {
      unshared_rate_ = initial_rate_;
    }
  }

  double GetCpuShare() const { return cpu_share_; }
  double GetOperationsPerSecond() const { return unshared_rate_ * cpu_share_; }

 private:
  static constexpr Duration kLowRateLifetime = std::chrono::seconds(30);

  const double initial_rate_;
  double unshared_rate_;
  double measured_rate_ = 0;
  Instant measurement_time_;
  double cpu_share_ = 1;
};

}  // namespace seqsplit
