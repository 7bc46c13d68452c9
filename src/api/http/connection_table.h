#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <string>

namespace seqsplit {

// The open connections of a server. It keeps a machine without a key from taking all of them.
// Thread-safe.
class ConnectionTable {
 public:
  struct Entry {
    std::string address;
    std::function<void()> close;
    std::atomic<bool> is_authenticated = false;  // One of its requests had a valid key.
  };

  explicit ConnectionTable(size_t max_count) : max_count_(max_count) {}

  // If the table is full, closes the oldest unauthenticated connection of the address with the most
  // of those. Returns false, and adds nothing, if the address of `entry` would then have as many.
  // `refused_count` connections, which are still open, count towards the limit too.
  bool AddConnection(const std::shared_ptr<Entry>& entry, size_t refused_count);
  void RemoveConnection(const std::shared_ptr<Entry>& entry);

 private:
  const size_t max_count_;
  std::mutex mutex_;
  std::list<std::shared_ptr<Entry>> entries_;  // The oldest first.
};

}  // namespace seqsplit
