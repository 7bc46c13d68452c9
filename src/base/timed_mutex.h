#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>

namespace seqsplit {

// A std::timed_mutex that ThreadSanitizer can check. Its runtime in GCC 12 does not intercept
// pthread_mutex_clocklock, on which the standard one is built.
class TimedMutex {
 public:
  // NOLINTBEGIN(readability-identifier-naming): std::unique_lock requires these names.
  bool try_lock_for(std::chrono::steady_clock::duration timeout) {
    std::unique_lock lock(mutex_);
    if (!unlocked_.wait_for(lock, timeout, [this] { return !is_locked_; })) return false;
    is_locked_ = true;
    return true;
  }

  void unlock() {
    const std::scoped_lock lock(mutex_);
    is_locked_ = false;
    unlocked_.notify_one();
  }
  // NOLINTEND(readability-identifier-naming)

 private:
  std::mutex mutex_;
  std::condition_variable unlocked_;
  bool is_locked_ = false;
};

}  // namespace seqsplit
