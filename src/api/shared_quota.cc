#include "api/shared_quota.h"

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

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
  for (int attempt = 0;
       attempt < kAcquireTimeout / kPollInterval || std::chrono::steady_clock::now() < deadline;
       ++attempt) {
    Permit permit = TryAcquirePermit(principal_id, amount);
    if (permit) co_return permit;
    timer.expires_after(kPollInterval);
    co_await timer.async_wait(boost::asio::use_awaitable);
  }
  co_return MakeError(ErrorCode::kBusy,
                      "This node has reached its limit of {} {}, or of {} for one person.",
                      total_limit_, unit_name_, principal_limit_);
}

SharedQuota::Permit SharedQuota::TryAcquirePermit(const std::string& principal_id, size_t amount) {
  const std::scoped_lock lock(mutex_);
  size_t& principal_amount = principal_amounts_[principal_id];
  if (total_amount_ + amount > total_limit_ || principal_amount + amount > principal_limit_) {
    return nullptr;
  }
  total_amount_ += amount;
  principal_amount += amount;
  return Permit(&principal_amount, [this, amount](size_t* held_amount) {
    const std::scoped_lock release_lock(mutex_);
    total_amount_ -= amount;
    *held_amount -= amount;
  });
}

}  // namespace seqsplit
