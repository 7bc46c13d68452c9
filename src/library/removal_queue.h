#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <utility>

namespace seqsplit {

// The matters and people that have lost a file or a table's row through this node, until
// RunStepCleanup takes them. Thread-safe.
class RemovalQueue {
 public:
  using Rows = std::set<std::pair<std::string, std::string>>;  // Review and document IDs.

  void AddOwner(const std::string& owner_id, Rows removed_rows = {}) {
    const std::scoped_lock lock(mutex_);
    owners_[owner_id].merge(removed_rows);
  }

  std::map<std::string, Rows> TakeOwners() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(owners_, {});
  }

 private:
  std::mutex mutex_;
  std::map<std::string, Rows> owners_;
};

}  // namespace seqsplit
