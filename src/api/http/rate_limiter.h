#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "api/http/api_error.h"
#include "api/http/http_server.h"

namespace seqsplit {

// Limits each principal's request rate and open requests. Holds one entry for each principal that
// has authenticated. Thread-safe.
class RateLimiter {
 public:
  using Clock = std::chrono::steady_clock;

  // Counts as an open request until it is destroyed, which must precede the limiter's destruction.
  using Permit = std::shared_ptr<void>;

  explicit RateLimiter(const HttpLimits& limits) : limits_(limits) {}

  // Fails with status 429.
  ApiResult<Permit> AcquirePermit(const std::string& principal_id, Clock::time_point now);

 private:
  struct Bucket {
    double available_request_count = 0;
    Clock::time_point refill_time;
    int open_request_count = 0;
  };

  const HttpLimits limits_;
  std::mutex mutex_;
  std::map<std::string, Bucket> buckets_;
};

}  // namespace seqsplit
