#pragma once

#include <algorithm>
#include <chrono>

namespace seqsplit {

// A token bucket that limits an executor's pauses to a third of the time.
class PauseBudget {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr Clock::duration kMaxDuration = std::chrono::milliseconds(300);

  // Returns the longest pause that may start at `now`. It can be zero.
  Clock::duration GetAvailableTime(Clock::time_point now) const {
    const Clock::duration credit = ComputeCredit(now);
    return credit < kMinDuration ? Clock::duration() : credit;
  }

  void RecordPause(Clock::time_point start_time, Clock::time_point end_time) {
    credit_ = std::max(ComputeCredit(start_time) - (end_time - start_time), Clock::duration());
    end_time_ = end_time;
  }

 private:
  static constexpr Clock::duration kMinDuration = std::chrono::milliseconds(20);

  Clock::duration ComputeCredit(Clock::time_point now) const {
    return std::min(credit_ + (now - end_time_) / 2, kMaxDuration);
  }

  Clock::duration credit_ = kMaxDuration;
  Clock::time_point end_time_;
};

}  // namespace seqsplit
