#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <mutex>

#include "base/error.h"

namespace seqsplit {

// The one bound on the memory of a process's requests: bodies, replies and working memory. The
// first kAllowanceBytes are beside the memory budget, and the rest comes from it. Thread-safe. See
// journal/one-memory-bound.md.
class RequestMemory {
 public:
  // Holds its bytes until it is destroyed, which must precede the destruction of this object.
  using Reservation = std::shared_ptr<void>;

  // With the tokenizer's and the parser's buffers, this fits the 256 MB beside the budget.
  static constexpr int64_t kAllowanceBytes = int64_t{128} << 20;

  static RequestMemory& GetProcessMemory();

  // Fails with kBusy if CountBudgetBytes would exceed its limit, or would after a further
  // `headroom_bytes`, which stay free.
  Result<Reservation> TryReserveBytes(int64_t byte_count, int64_t headroom_bytes = 0);
  // Ignores the limit. For small amounts, which large requests must not crowd out.
  Reservation ReserveBytes(int64_t byte_count);

  // Returns the reserved bytes beyond kAllowanceBytes.
  int64_t CountBudgetBytes();
  // Initially there is no limit.
  void SetBudgetLimit(int64_t byte_count);

 private:
  Reservation AddReservation(int64_t byte_count);  // Requires `mutex_`.

  std::mutex mutex_;
  int64_t reserved_bytes_ = 0;
  int64_t budget_limit_bytes_ = std::numeric_limits<int64_t>::max();
};

}  // namespace seqsplit
