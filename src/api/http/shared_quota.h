#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "api/http/api_error.h"
#include "api/http/awaitable.h"

namespace seqsplit {

// What each unit of a SharedQuota takes of the process's RequestMemory.
struct QuotaMemory {
  size_t unit_bytes = 0;
  bool ignores_limit = false;  // As RequestMemory::ReserveBytes.
};

// A limited resource of one node, of which each principal can hold only a part. Thread-safe.
class SharedQuota {
 public:
  // Holds its amount until it is destroyed, which must precede the quota's destruction.
  using Permit = std::shared_ptr<void>;

  // `unit_name`, such as "open file conversions", appears in refusals. The last `reserved_amount`
  // of `total_limit` is only for principals that hold nothing.
  SharedQuota(std::string unit_name, size_t total_limit, size_t principal_limit,
              size_t reserved_amount = 0, QuotaMemory memory = {})
      : unit_name_(std::move(unit_name)),
        total_limit_(total_limit),
        principal_limit_(principal_limit),
        reserved_amount_(reserved_amount),
        memory_(memory) {}

  // Waits for `amount` to be free until `deadline`, and for at least 2 s, so that a burst is not
  // refused. Then fails as busy.
  Awaitable<ApiResult<Permit>> AcquirePermit(
      std::string principal_id, size_t amount,
      std::optional<std::chrono::steady_clock::time_point> deadline = std::nullopt);

  // Fails as busy if `amount` is not free.
  ApiResult<Permit> TryAcquirePermit(const std::string& principal_id, size_t amount);

 private:
  const std::string unit_name_;
  const size_t total_limit_;
  const size_t principal_limit_;
  const size_t reserved_amount_;
  const QuotaMemory memory_;
  std::mutex mutex_;
  size_t total_amount_ = 0;
  std::map<std::string, size_t> principal_amounts_;
};

}  // namespace seqsplit
