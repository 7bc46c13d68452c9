#pragma once

#include <chrono>

namespace seqsplit {

// Turns decode's share of the CPU, from plan/decode_share.h, into threads. A fraction of a thread
// is granted in bursts. It reads no clock. Not thread-safe.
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

  // Returns the threads of decode until the next call. An interleaved step also runs in the
  // prefill's threads, so its first thread counts as `first_thread_cost` threads.
  Grant GrantThreads(TimePoint now, double share, double first_thread_cost = 1);

  // The same with all threads or none. Only a step on all threads can draft tokens.
  Grant GrantTimeSlice(TimePoint now, double share);

  // Ends the grant. The time until the next one is not counted, since nothing competes in it.
  void EndGrant() { has_grant_ = false; }

  // For the first token of a batch that was empty.
  void RecordFirstToken(TimePoint now) { next_step_time_ = now; }

  void RecordCompletedStep(TimePoint now, Duration compute_time);

 private:
  // Returns the thread time that decode has earned and not used since the previous grant.
  double MeasureUnusedSeconds(TimePoint now, double share) const;
  Grant RecordGrant(TimePoint now, Grant grant);

  const int thread_count_;
  bool has_grant_ = false;
  TimePoint grant_time_;
  double granted_thread_cost_ = 0;
  double credit_thread_seconds_ = 0;
  bool is_in_burst_ = false;
  TimePoint next_step_time_;
};

}  // namespace seqsplit
