#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "selection/request_expander.h"

namespace seqsplit {

// The expansions of recent requests, by scope and hash of the request, so that a follow-up and the
// sources of an answer do not repeat them. Evicts the least recently used. Thread-safe.
class ExpansionCache {
 public:
  using Clock = std::chrono::steady_clock;

  // Calls `expand_request` unless the headings are cached or being computed. Returns nothing if
  // that function is empty or returns nothing, and does not cache this.
  std::optional<ClauseHeadings> GetHeadings(
      const std::string& scope, std::string_view request,
      const std::function<std::optional<ClauseHeadings>()>& expand_request);

  // These also erase the entries that running calls are computing.
  void EraseScope(const std::string& scope);
  void EraseEntriesUnusedSince(Clock::time_point time);

 private:
  struct Entry {
    Clock::time_point last_use_time;
    std::shared_future<std::optional<ClauseHeadings>> headings;
  };

  std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, Entry> entries_;
};

}  // namespace seqsplit
