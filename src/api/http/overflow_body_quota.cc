#include "api/http/overflow_body_quota.h"

#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace seqsplit {
namespace {

constexpr size_t kMaxUploadCount = 4;
constexpr auto kPollInterval = std::chrono::milliseconds(20);
// An upload is stalled if it receives less than kMinProgressByteCount in kStallTimeout.
constexpr size_t kMinProgressByteCount = size_t{16} << 10;
constexpr auto kStallTimeout = std::chrono::seconds(3);

}  // namespace

void OverflowBodyQuota::Upload::RecordProgress(size_t byte_count) {
  if (byte_count < recorded_byte_count_ + kMinProgressByteCount) return;
  recorded_byte_count_ = byte_count;
  progress_time_ = std::chrono::steady_clock::now();
}

bool OverflowBodyQuota::Upload::IsStalled() const {
  return progress_time_.load() < std::chrono::steady_clock::now() - kStallTimeout;
}

Awaitable<std::shared_ptr<OverflowBodyQuota::Upload>> OverflowBodyQuota::AcquirePermit(
    std::string principal_id) {
  const auto is_stalled = [](const auto& entry) {
    const std::shared_ptr<Upload> upload = entry.second.lock();
    return upload && upload->IsStalled();
  };
  const auto strand = co_await boost::asio::this_coro::executor;
  boost::asio::steady_timer timer(strand);
  while (true) {
    {
      const std::scoped_lock lock(mutex_);
      std::erase_if(uploads_, [](const auto& entry) { return entry.second.expired(); });
      if (const auto own = uploads_.find(principal_id); own != uploads_.end()) {
        if (is_stalled(*own)) co_return nullptr;
      } else if (uploads_.size() < kMaxUploadCount) {
        auto upload = std::make_shared<Upload>();
        uploads_[principal_id] = upload;
        co_return upload;
      } else if (std::ranges::all_of(uploads_, is_stalled)) {
        co_return nullptr;
      }
    }
    timer.expires_after(kPollInterval);
    co_await timer.async_wait(boost::asio::use_awaitable);
  }
}

}  // namespace seqsplit
