#pragma once

#include <algorithm>
#include <chrono>

namespace seqsplit {

// Divides the time between decode and a runnable prefill: decode gets what one step per kStepPeriod
// takes, and at most a third of the time. Steps so slow that streams would then stall get more:
// what one step per kMaxStepInterval takes, and at most four fifths. It reads no clock.
class DecodeThrottle {
 public:
  using Duration = std::chrono::steady_clock::duration;
  using TimePoint = std::chrono::steady_clock::time_point;

  static constexpr Duration kStepPeriod = std::chrono::milliseconds(90);
  static constexpr Duration kMaxStepInterval = std::chrono::milliseconds(400);
  // Decode runs in bursts of this range, so that switches are rare and a new prefill waits little.
  static constexpr Duration kMinBurst = std::chrono::milliseconds(10);
  static constexpr Duration kMaxBurst = std::chrono::milliseconds(30);

  // Returns when decode may interrupt a prefill that runs from `now` on.
  TimePoint GetNextDecodeTime(TimePoint now) const {
    const Duration missing_credit = is_in_burst_ ? Duration() : kMinBurst - credit_;
    return std::min(now + GetRemainingPrefillTime(),
                    std::max({now, step_due_time_, now + kPrefillToDecodeRatio * missing_credit}));
  }

  void RecordPrefill(Duration duration) {
    credit_ = std::min(kMaxBurst, credit_ + duration / kPrefillToDecodeRatio);
    is_in_burst_ = false;
    prefill_time_in_step_ += duration;
  }

  // `duration` is the projected compute time of the running step.
  void RecordStepEstimate(Duration duration) { step_time_ = std::max(last_step_time_, duration); }

  // For decode time during which a prefill was runnable.
  void RecordCompetingDecode(Duration duration) {
    if (GetRemainingPrefillTime() > Duration()) credit_ -= duration;
    is_in_burst_ = credit_ > Duration();
  }

  void RecordCompletedStep(TimePoint now, Duration compute_time) {
    // A late step does not delay the next one, and an early step earns no pause.
    const TimePoint latest_start = now - compute_time;
    step_due_time_ =
        std::clamp(step_due_time_ + kStepPeriod, latest_start, latest_start + kStepPeriod);
    step_time_ = last_step_time_ = compute_time;
    prefill_time_in_step_ = {};
  }

  // Lets the next prefill start at once.
  void ClearCredit() {
    credit_ = std::min(credit_, Duration());
    is_in_burst_ = false;
  }

 private:
  static constexpr int kPrefillToDecodeRatio = 2;

  Duration GetRemainingPrefillTime() const {
    const Duration limit = std::max(kMaxStepInterval - step_time_, step_time_ / 4);
    return std::max(Duration(), limit - prefill_time_in_step_);
  }

  Duration credit_{};
  Duration prefill_time_in_step_{};
  Duration last_step_time_{};
  Duration step_time_{};
  bool is_in_burst_ = false;
  TimePoint step_due_time_;
};

}  // namespace seqsplit
