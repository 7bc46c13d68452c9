#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "api/http/awaitable.h"

namespace seqsplit {

// Limits the bodies that are read beyond their quota, because only a body tells a request's tier:
// one for each principal, and four in all. Thread-safe.
class OverflowBodyQuota {
 public:
  // Holds a permit until it is destroyed.
  class Upload {
   public:
    // `byte_count` is the size of the body so far.
    void RecordProgress(size_t byte_count);
    void RecordCompletion() { progress_time_ = std::chrono::steady_clock::time_point::max(); }
    bool IsStalled() const;

   private:
    size_t recorded_byte_count_ = 0;
    std::atomic<std::chrono::steady_clock::time_point> progress_time_ =
        std::chrono::steady_clock::now();
  };

  // Waits for a permit. Returns null as soon as it waits only for stalled uploads.
  Awaitable<std::shared_ptr<Upload>> AcquirePermit(std::string principal_id);

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<Upload>> uploads_;  // By principal.
};

}  // namespace seqsplit
