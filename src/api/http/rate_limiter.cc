#include "api/http/rate_limiter.h"

#include <algorithm>

namespace seqsplit {

ApiResult<RateLimiter::Permit> RateLimiter::AcquirePermit(const std::string& principal_id,
                                                          Clock::time_point now) {
  using Seconds = std::chrono::duration<double>;
  const double rate = limits_.requests_per_second_per_key;
  const double burst = limits_.request_burst_per_key;

  const std::scoped_lock lock(mutex_);
  Bucket& bucket = buckets_.try_emplace(principal_id, Bucket{burst, now}).first->second;
  bucket.available_request_count = std::min(
      burst, bucket.available_request_count + rate * Seconds(now - bucket.refill_time).count());
  bucket.refill_time = now;

  if (bucket.open_request_count >= limits_.max_open_requests_per_key) {
    return MakeApiError(429, "too_many_open_requests",
                        fmt::format("This API key has reached the limit of {} open requests.",
                                    limits_.max_open_requests_per_key));
  }
  if (bucket.available_request_count < 1) {
    ApiError error(429, "rate_limit_exceeded",
                   fmt::format("This API key exceeds the limit of {} requests a second.", rate));
    error.retry_after = std::chrono::ceil<std::chrono::milliseconds>(
        Seconds((1 - bucket.available_request_count) / rate));
    return std::unexpected(std::move(error));
  }
  bucket.available_request_count -= 1;
  ++bucket.open_request_count;
  return Permit(&bucket, [this](Bucket* released) {
    const std::scoped_lock release_lock(mutex_);
    --released->open_request_count;
  });
}

}  // namespace seqsplit
