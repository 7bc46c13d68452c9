#include "directory/attempt_limiter.h"

namespace seqsplit {

AttemptLimiter::Clock::duration AttemptLimiter::StartAttempt(const std::string& key,
                                                             Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(full_times_, [&](const auto& entry) { return entry.second <= now; });
  Clock::time_point& full_time = full_times_.try_emplace(key, now).first->second;
  const Clock::duration delay = full_time - now - (burst_count_ - 1) * refill_interval_;
  if (delay > Clock::duration::zero()) return delay;
  full_time += refill_interval_;
  return Clock::duration::zero();
}

void AttemptLimiter::RefundAttempt(const std::string& key) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = full_times_.find(key); entry != full_times_.end())
    entry->second -= refill_interval_;
}

}  // namespace seqsplit
