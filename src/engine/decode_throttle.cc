#include "engine/decode_throttle.h"

#include <algorithm>
#include <cmath>

#include "plan/decode_share.h"

namespace seqsplit {
namespace {

using Seconds = std::chrono::duration<double>;

// A burst starts at this credit, so that the prefill is rarely interrupted.
constexpr double kBurstThreadSeconds = 0.007;
// The time of a prefill between two of decode's time slices.
constexpr double kPrefillSliceSeconds = 0.02;

DecodeThrottle::Duration RoundUpToDuration(double seconds) {
  return std::chrono::ceil<DecodeThrottle::Duration>(Seconds(seconds));
}

}  // namespace

double DecodeThrottle::MeasureUnusedSeconds(TimePoint now, double share) const {
  if (!has_grant_) return 0;
  return (share * thread_count_ - granted_thread_cost_) * Seconds(now - grant_time_).count();
}

DecodeThrottle::Grant DecodeThrottle::RecordGrant(TimePoint now, Grant grant) {
  granted_thread_cost_ = grant.thread_cost;
  has_grant_ = true;
  grant_time_ = now;
  return grant;
}

DecodeThrottle::Grant DecodeThrottle::GrantTimeSlice(TimePoint now, double share) {
  const double mean_thread_count = share * thread_count_;
  credit_thread_seconds_ = std::min(credit_thread_seconds_ + MeasureUnusedSeconds(now, share),
                                    kPrefillSliceSeconds * mean_thread_count);
  const double min_credit = is_in_burst_ ? -kPrefillSliceSeconds * mean_thread_count : 0;
  // A long stage of decode earns the prefill no longer slice.
  credit_thread_seconds_ =
      std::max(credit_thread_seconds_, -2 * kPrefillSliceSeconds * mean_thread_count);
  is_in_burst_ = credit_thread_seconds_ >= min_credit;
  if (is_in_burst_) return RecordGrant(now, {thread_count_, now, 1.0 * thread_count_});
  return RecordGrant(now,
                     {0, now + RoundUpToDuration(-credit_thread_seconds_ / mean_thread_count)});
}

DecodeThrottle::Grant DecodeThrottle::GrantThreads(TimePoint now, double share,
                                                   double first_thread_cost) {
  const auto compute_cost = [&](int count) {
    return count == 0 || count == thread_count_
               ? count
               : std::min<double>(thread_count_, first_thread_cost + count - 1);
  };
  const double mean_thread_count = share * thread_count_;
  const bool is_due = now >= next_step_time_;
  credit_thread_seconds_ =
      std::clamp(credit_thread_seconds_ + MeasureUnusedSeconds(now, share), -kTargetStepSeconds,
                 is_due ? kTargetStepSeconds : kBurstThreadSeconds);
  is_in_burst_ = is_due && credit_thread_seconds_ >= (is_in_burst_ ? 0 : kBurstThreadSeconds);
  int count = 0;
  while (is_due && compute_cost(count + 1) <= mean_thread_count) ++count;
  if (is_in_burst_ && compute_cost(count) < mean_thread_count) ++count;
  // The share rises as the step becomes due, so the wait is bounded.
  const double missing_seconds = std::min(
      (kBurstThreadSeconds - credit_thread_seconds_) / mean_thread_count, kTargetStepSeconds);
  return RecordGrant(now,
                     {count, std::max(next_step_time_, now + RoundUpToDuration(missing_seconds)),
                      compute_cost(count)});
}

void DecodeThrottle::RecordCompletedStep(TimePoint now, Duration compute_time) {
  // A late step does not delay the next one, and an early step earns no pause.
  const Duration period = RoundUpToDuration(kTargetStepSeconds);
  const TimePoint latest_start = now - compute_time;
  next_step_time_ = std::clamp(next_step_time_ + period, latest_start, latest_start + period);
}

}  // namespace seqsplit
