#include "selection/expansion_cache.h"

#include <algorithm>

#include "base/crypto.h"

namespace seqsplit {

std::optional<ClauseHeadings> ExpansionCache::GetHeadings(
    const std::string& scope, std::string_view request,
    const std::function<std::optional<ClauseHeadings>()>& expand_request) {
  constexpr size_t kMaxEntryCount = 4096;
  const std::pair key(scope, ComputeSha256(request));
  std::unique_lock lock(mutex_);
  if (const auto found = entries_.find(key); found != entries_.end()) {
    found->second.last_use_time = Clock::now();
    const auto headings = found->second.headings;
    lock.unlock();
    return headings.get();
  }
  if (!expand_request) return {};
  if (entries_.size() == kMaxEntryCount) {
    entries_.erase(std::ranges::min_element(
        entries_, {}, [](const auto& entry) { return entry.second.last_use_time; }));
  }
  std::promise<std::optional<ClauseHeadings>> promise;
  entries_[key] = {Clock::now(), promise.get_future()};
  lock.unlock();
  std::optional<ClauseHeadings> headings = expand_request();
  promise.set_value(headings);
  if (!headings) {
    lock.lock();
    entries_.erase(key);
  }
  return headings;
}

void ExpansionCache::EraseScope(const std::string& scope) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(entries_, [&](const auto& entry) { return entry.first.first == scope; });
}

void ExpansionCache::EraseEntriesUnusedSince(Clock::time_point time) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.last_use_time <= time; });
}

}  // namespace seqsplit
