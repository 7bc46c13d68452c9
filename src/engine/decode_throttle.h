#pragma once

#include <algorithm>
#include <chrono>

namespace seqsplit {

// Divides the time between decode and a runnable prefill: decode gets what one step per kStepPeriod
// takes, and at most a third of the time. It reads no clock.
class DecodeThrottle {
 public:
  using Duration = std::chrono::steady_clock::duration;
  using TimePoint = std::chrono::steady_clock::time_point;

  static constexpr Duration kStepPeriod = std::chrono::milliseconds(90);
  // Decode runs in bursts of this range, so that switches are rare and a new prefill waits little.
  static constexpr Duration kMinBurst = std::chrono::milliseconds(10);
  static constexpr Duration kMaxBurst = std::chrono::milliseconds(30);

  // Returns when decode may interrupt a prefill that runs from `now` on.
  TimePoint GetNextDecodeTime(TimePoint now) const {
    const Duration missing_credit = is_in_burst_ ? Duration() : kMinBurst - credit_;
    return std::max({now, step_due_time_, now + kPrefillToDecodeRatio * missing_credit});
  }

  void RecordPrefill(Duration duration) {
    credit_ = std::min(kMaxBurst, credit_ + duration / kPrefillToDecodeRatio);
    is_in_burst_ = false;
  }

  // For decode time during which a prefill was runnable.
  void RecordCompetingDecode(Duration duration) {
    credit_ -= duration;
    is_in_burst_ = credit_ > Duration();
  }

  void RecordCompletedStep(TimePoint now, Duration compute_time) {
    // A late step does not delay the next one, and an early step earns no pause.
    const TimePoint latest_start = now - compute_time;
    step_due_time_ =
        std::clamp(step_due_time_ + kStepPeriod, latest_start, latest_start + kStepPeriod);
  }

  // Lets the next prefill start at once.
  void ClearCredit() {
    credit_ = std::min(credit_, Duration());
    is_in_burst_ = false;
  }

 private:
  static constexpr int kPrefillToDecodeRatio = 2;

  Duration credit_{};
  bool is_in_burst_ = false;
  TimePoint step_due_time_;
};

}  // namespace seqsplit
