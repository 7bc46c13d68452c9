#include "api/http/connection_table.h"

#include <algorithm>
#include <map>
#include <string_view>

namespace seqsplit {

bool ConnectionTable::AddConnection(const std::shared_ptr<Entry>& entry, size_t refused_count) {
  const std::scoped_lock lock(mutex_);
  if (entries_.size() + refused_count >= max_count_) {
    std::map<std::string_view, size_t> counts;
    for (const auto& other : entries_) counts[other->address] += !other->is_authenticated;
    const auto oldest = std::ranges::max_element(entries_, {}, [&](const auto& other) {
      return other->is_authenticated ? 0 : counts[other->address];
    });
    if (oldest == entries_.end() || (*oldest)->is_authenticated ||
        counts[(*oldest)->address] <= counts[entry->address] + 2) {
      return false;
    }
    (*oldest)->close();
    entries_.erase(oldest);
  }
  entries_.push_back(entry);
  return true;
}

void ConnectionTable::RemoveConnection(const std::shared_ptr<Entry>& entry) {
  const std::scoped_lock lock(mutex_);
  entries_.remove(entry);
}

}  // namespace seqsplit
