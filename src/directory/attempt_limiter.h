#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>

namespace seqsplit {

// A token bucket of failed attempts for each key. An attempt counts from its start, so concurrent
// ones cannot exceed the limit. It holds only the buckets that are not full. Thread-safe.
class AttemptLimiter {
 public:
  using Clock = std::chrono::steady_clock;

  AttemptLimiter(int burst_count, Clock::duration refill_interval)
      : burst_count_(burst_count), refill_interval_(refill_interval) {}

  // Counts an attempt and returns zero, or returns the time until one is allowed.
  Clock::duration StartAttempt(const std::string& key, Clock::time_point now);

  // Reverts StartAttempt, for an attempt that was not a wrong password.
  void RefundAttempt(const std::string& key);

 private:
  const int burst_count_;
  const Clock::duration refill_interval_;
  std::mutex mutex_;
  std::map<std::string, Clock::time_point> full_times_;  // When each bucket is full again.
};

}  // namespace seqsplit
