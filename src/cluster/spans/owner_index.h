#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

namespace seqsplit {

// The names of spans or files by their owner, which is a protobuf message. An answer has a span for
// each 64 tokens, so an erasure tests each owner once instead of each span. See
// journal/bugs/deletions-stalled-full-caches.md.
template <typename Owner>
class OwnerIndex {
 public:
  void AddName(const Owner& owner, const std::string& name) {
    const auto [entry, is_new] = entries_.try_emplace(owner.SerializeAsString());
    if (is_new) entry->second.owner = owner;
    entry->second.names.insert(name);
  }

  // Requires an earlier AddName with equal arguments.
  void RemoveName(const Owner& owner, const std::string& name) {
    const std::string key = owner.SerializeAsString();
    std::set<std::string>& names = entries_.at(key).names;
    names.erase(name);
    if (names.empty()) entries_.erase(key);
  }

  // Returns the names that have an owner for which `predicate` is true.
  std::set<std::string> FindNames(const std::function<bool(const Owner&)>& predicate) const {
    std::set<std::string> names;
    for (const auto& [key, entry] : entries_) {
      if (predicate(entry.owner)) names.insert(entry.names.begin(), entry.names.end());
    }
    return names;
  }

 private:
  struct Entry {
    Owner owner;
    std::set<std::string> names;
  };

  std::map<std::string, Entry> entries_;  // By the serialized owner.
};

}  // namespace seqsplit
