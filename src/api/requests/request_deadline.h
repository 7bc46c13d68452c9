#pragma once

#include <atomic>
#include <chrono>
#include <stop_token>

#include "api/http/api_error.h"
#include "selection/embedding_limits.h"

namespace seqsplit {

// The deadline of a request that generates, from its last byte until the gateway takes it over.
// Thread-safe.
class RequestDeadline {
 public:
  using Clock = std::chrono::steady_clock;

  // Only the first call counts.
  void StartTimer(Clock::time_point last_byte_time, std::chrono::milliseconds deadline);
  void CancelTimer() { refusal_time_ = Clock::time_point::max(); }
  // Returns false if the deadline has passed.
  bool StopTimer();
  Clock::time_point GetRefusalTime() const { return refusal_time_; }

  // Returns the limits of an embedding that is queued now.
  EmbeddingLimits BuildEmbeddingLimits() const;
  void StopEmbeddings() { stop_source_.request_stop(); }

 private:
  std::atomic<Clock::time_point> refusal_time_ = Clock::time_point::max();
  std::atomic<std::chrono::milliseconds> deadline_{};
  std::stop_source stop_source_;
};

// Returns the 503 `busy` of a request that has not reached the gateway in time.
std::unexpected<ApiError> MakePreparationRefusal();

}  // namespace seqsplit
