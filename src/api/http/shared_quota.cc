#include "api/http/shared_quota.h"

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/request_memory.h"

namespace seqsplit {
namespace {

constexpr auto kAcquireTimeout = std::chrono::seconds(2);
constexpr auto kPollInterval = std::chrono::milliseconds(20);

}  // namespace

Awaitable<ApiResult<SharedQuota::Permit>> SharedQuota::AcquirePermit(
    std::string principal_id, size_t amount,
    std::optional<std::chrono::steady_clock::time_point> deadline) {
  const auto strand = co_await boost::asio::this_coro::executor;
  boost::asio::steady_timer timer(strand);
  for (int attempt = 0;; ++attempt) {
    ApiResult<Permit> permit = TryAcquirePermit(principal_id, amount);
    const bool has_time =
        attempt < kAcquireTimeout / kPollInterval || std::chrono::steady_clock::now() < deadline;
    if (permit || !has_time) co_return permit;
    timer.expires_after(kPollInterval);
    co_await timer.async_wait(boost::asio::use_awaitable);
  }
}

ApiResult<SharedQuota::Permit> SharedQuota::TryAcquirePermit(const std::string& principal_id,
                                                             size_t amount) {
  const std::scoped_lock lock(mutex_);
  size_t& principal_amount = principal_amounts_[principal_id];
  const size_t usable_amount = total_limit_ - (principal_amount > 0 ? reserved_amount_ : 0);
  if (total_amount_ + amount > usable_amount || principal_amount + amount > principal_limit_) {
    return MakeError(ErrorCode::kBusy,
                     "This node has reached its limit of {} {}, or of {} for one person.",
                     total_limit_, unit_name_, principal_limit_);
  }
  RequestMemory& memory = RequestMemory::GetProcessMemory();
  const auto byte_count = static_cast<int64_t>(amount * memory_.unit_bytes);
  const Result<RequestMemory::Reservation> reservation = byte_count == 0 || memory_.ignores_limit
                                                             ? memory.ReserveBytes(byte_count)
                                                             : memory.TryReserveBytes(byte_count);
  if (!reservation) return std::unexpected(reservation.error());
  total_amount_ += amount;
  principal_amount += amount;
  return Permit(&principal_amount, [this, amount, held_memory = *reservation](size_t* held_amount) {
    const std::scoped_lock release_lock(mutex_);
    total_amount_ -= amount;
    *held_amount -= amount;
  });
}

}  // namespace seqsplit
