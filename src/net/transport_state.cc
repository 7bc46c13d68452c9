#include "net/transport_state.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/crypto.h"

namespace seqsplit {
namespace {

using std::chrono::steady_clock;

constexpr std::chrono::milliseconds kMaxBusyPeriod(60);
constexpr std::chrono::milliseconds kMaxYieldTime(100);
constexpr std::chrono::milliseconds kMaxRetryDelay(300);
constexpr std::chrono::milliseconds kMaxWorkerRetryDelay(10'000);
constexpr std::chrono::minutes kRejectionLogInterval(1);
constexpr size_t kMaxLoggedRejectionCount = 32;

}  // namespace

void BackgroundGate::NoteBulkBytes(size_t byte_count) {
  const auto now = steady_clock::now();
  const std::chrono::duration<double> transmission_time(8.0 * byte_count / bits_per_second_);
  busy_until_ = std::min<steady_clock::time_point>(
      std::max(busy_until_, now) + duration_cast<steady_clock::duration>(3 * transmission_time),
      now + kMaxBusyPeriod);
}

asio::awaitable<void> BackgroundGate::WaitForTurn() const {
  const auto deadline = steady_clock::now() + kMaxYieldTime;
  while (steady_clock::now() < std::min(busy_until_, deadline)) {
    co_await SleepFor(std::min(busy_until_, deadline) - steady_clock::now());
  }
}

std::chrono::milliseconds TransportState::IncreaseRetryDelay(
    std::chrono::milliseconds delay) const {
  if (credentials.enrolment_id.empty()) return std::min(2 * delay, kMaxRetryDelay);
  const std::chrono::milliseconds limit = std::min(3 * delay, kMaxWorkerRetryDelay);
  return limit - std::chrono::milliseconds(GenerateRandomNumber() % (limit.count() / 2));
}

void TransportState::LogRejection(const std::string& reason) {
  const auto now = steady_clock::now();
  std::erase_if(rejection_log_times,
                [&](const auto& entry) { return now - entry.second > kRejectionLogInterval; });
  if (rejection_log_times.size() < kMaxLoggedRejectionCount &&
      rejection_log_times.emplace(reason, now).second) {
    spdlog::error("{}", reason);
  }
}

}  // namespace seqsplit
