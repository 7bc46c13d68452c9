#pragma once

#include <chrono>

namespace seqsplit {

// Divides the threads between decode and a runnable prefill, by the shares in plan/decode_share.h.
// A fraction of a thread is granted in bursts. It reads no clock. Not thread-safe.
class DecodeThrottle {
 public:
  using Duration = std::chrono::steady_clock::duration;
  using TimePoint = std::chrono::steady_clock::time_point;

  struct Grant {
    int thread_count = 0;
    TimePoint retry_time;    // When to ask again, if thread_count is 0.
    double thread_cost = 0;  // The threads that the prefill loses.
  };

  explicit DecodeThrottle(int thread_count) : thread_count_(thread_count) {}

  // Returns the threads of decode until the next call. `step_progress` is the completed fraction of
  // the next step, and `max_share` is that of GetMaxDecodeShare.
  // An interleaved step also runs in the prefill's threads, so its first thread counts as
  // `first_thread_cost` threads.
  Grant GrantThreads(TimePoint now, double step_progress, double max_share,
                     double first_thread_cost = 1);

  // Ends the grant. The time until the next one is not counted, since nothing competes in it.
  void EndGrant() { has_grant_ = false; }

  // For the first token of a batch that was empty.
  void RecordFirstToken(TimePoint now) { last_token_time_ = step_due_time_ = now; }

  void RecordCompletedStep(TimePoint now, Duration compute_time);

 private:
  double ComputeShare(TimePoint now, double step_progress, double max_share) const;

  const int thread_count_;
  bool has_grant_ = false;
  TimePoint grant_time_;
  double granted_thread_cost_ = 0;
  double credit_thread_seconds_ = 0;
  bool is_in_burst_ = false;
  TimePoint last_token_time_;
  TimePoint step_due_time_;
};

}  // namespace seqsplit
