#include "engine/decode_throttle.h"

#include <algorithm>
#include <cmath>

#include "plan/decode_share.h"

namespace seqsplit {
namespace {

using Seconds = std::chrono::duration<double>;

// A burst starts at this credit, so that the prefill is rarely interrupted.
constexpr double kBurstThreadSeconds = 0.007;
// The share rises to kMaxSlowDecodeShare as the slack of a step falls from this time to 0.
constexpr double kUrgentSlackSeconds = 0.03;
constexpr double kInitialSlackSeconds = 0.06;
// The credit of up to one burst is still unspent when a step ends.
constexpr double kStepDeadlineSeconds = kMaxStepIntervalSeconds - kBurstThreadSeconds;

DecodeThrottle::Duration RoundUpToDuration(double seconds) {
  return std::chrono::ceil<DecodeThrottle::Duration>(Seconds(seconds));
}

}  // namespace

// It follows the step's progress and not an estimate of its time, which depends on the thread count
// and on other programs.
double DecodeThrottle::ComputeShare(TimePoint now, double step_progress, double max_share) const {
  const double due_seconds = std::max(0.0, Seconds(step_due_time_ - last_token_time_).count());
  const double slack_seconds =
      std::lerp(due_seconds + kInitialSlackSeconds, kStepDeadlineSeconds, step_progress) -
      Seconds(now - last_token_time_).count();
  return std::clamp(kMaxSlowDecodeShare * (1 - slack_seconds / kUrgentSlackSeconds), max_share,
                    kMaxSlowDecodeShare);
}

DecodeThrottle::Grant DecodeThrottle::GrantThreads(TimePoint now, double step_progress,
                                                   double max_share, double first_thread_cost) {
  const auto compute_cost = [&](int count) {
    return count == 0 || count == thread_count_
               ? count
               : std::min<double>(thread_count_, first_thread_cost + count - 1);
  };
  const double mean_thread_count = ComputeShare(now, step_progress, max_share) * thread_count_;
  const bool is_due = now >= step_due_time_;
  const double elapsed_seconds = has_grant_ ? Seconds(now - grant_time_).count() : 0;
  credit_thread_seconds_ = std::clamp(
      credit_thread_seconds_ + (mean_thread_count - granted_thread_cost_) * elapsed_seconds,
      -kTargetStepSeconds, is_due ? kTargetStepSeconds : kBurstThreadSeconds);
  is_in_burst_ = is_due && credit_thread_seconds_ >= (is_in_burst_ ? 0 : kBurstThreadSeconds);
  int count = 0;
  while (is_due && compute_cost(count + 1) <= mean_thread_count) ++count;
  if (is_in_burst_) ++count;
  granted_thread_cost_ = compute_cost(count);
  has_grant_ = true;
  grant_time_ = now;
  const double missing_seconds = (kBurstThreadSeconds - credit_thread_seconds_) / mean_thread_count;
  return {count, std::max(step_due_time_, now + RoundUpToDuration(missing_seconds)),
          granted_thread_cost_};
}

void DecodeThrottle::RecordCompletedStep(TimePoint now, Duration compute_time) {
  // A late step does not delay the next one, and an early step earns no pause.
  const Duration period = RoundUpToDuration(kTargetStepSeconds);
  const TimePoint latest_start = now - compute_time;
  step_due_time_ = std::clamp(step_due_time_ + period, latest_start, latest_start + period);
  last_token_time_ = now;
}

}  // namespace seqsplit
