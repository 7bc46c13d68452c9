#pragma once

#include <algorithm>
#include <list>
#include <map>
#include <string>

#include "cluster/types.h"

namespace seqsplit {

// Limits how many lists and large copies this node receives at once for one principal, so that
// nobody's requests fill its link or its event loop. The others wait in order of arrival.
class TransferQueue {
 public:
  static constexpr int kMaxActiveCount = 2;  // By default.
  // A transfer that has waited this long fails.
  static constexpr Duration kWaitTimeout = std::chrono::seconds(30);

  explicit TransferQueue(int max_active_count = kMaxActiveCount)
      : max_active_count_(max_active_count) {}

  // A position in the queue, until it is destroyed. The queue must outlive it.
  class Entry {
   public:
    Entry(TransferQueue& queue, const std::string& principal)
        : queue_(queue), entries_(queue.entries_.try_emplace(principal).first) {
      entries_->second.push_back(this);
    }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() {
      entries_->second.remove(this);
      if (entries_->second.empty()) queue_.entries_.erase(entries_);
    }

    bool IsActive() const {
      const std::list<const Entry*>& entries = entries_->second;
      const auto end = std::ranges::next(entries.begin(), queue_.max_active_count_, entries.end());
      return std::find(entries.begin(), end, this) != end;
    }

   private:
    TransferQueue& queue_;
    std::map<std::string, std::list<const Entry*>>::iterator entries_;
  };

 private:
  int max_active_count_;
  std::map<std::string, std::list<const Entry*>> entries_;  // By principal.
};

}  // namespace seqsplit
