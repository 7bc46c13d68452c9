#pragma once

// A stored context is the set of span files of a filed document, on one node's disk. It lasts until
// that node's shell stops selecting it. See docs/internals/stored-contexts.md.

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

namespace seqsplit {

// A PrefillCall with a context tag that has this prefix runs behind flex requests, and its gateway
// stores the context. The whole tag is the context's key.
inline constexpr std::string_view kStoredContextKeyPrefix = "stored/";

// Returns an empty string if `context_tags` have no such key.
std::string FindStoredContextKey(const auto& context_tags) {
  for (const std::string& tag : context_tags) {
    if (tag.starts_with(kStoredContextKeyPrefix)) return tag;
  }
  return "";
}

// Erases this node's stored contexts other than `keys`, and those whose plans the planner no longer
// permits. Offers the others to new requests. Without `keys`, it changes nothing. Event:
// StoredContextsListed.
struct SelectStoredContextsCall {
  std::optional<std::set<std::string>> keys;
};

struct StoredContext {
  int64_t byte_count = 0;
  bool is_complete = false;  // Each of its spans has a synced file.
};

struct StoredContextsListed {
  std::map<std::string, StoredContext> contexts;  // By key.
  bool is_writing = false;                        // A context's spans still wait for the disk.
};

}  // namespace seqsplit
