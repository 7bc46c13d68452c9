#include "library/replacement_cycles.h"

#include <algorithm>
#include <vector>

#include "cluster/library_keys.h"
#include "library/backup_hold.h"

namespace seqsplit {
namespace {

// Removes each key that no cycle leads to, and returns the remaining edges in reverse.
SuccessorGraph TrimAndReverse(SuccessorGraph graph) {
  SuccessorGraph reversed;
  for (const auto& [key, successors] : graph) {
    for (const std::string& successor : successors) {
      if (successor != key) reversed[successor].insert(key);
    }
  }
  std::vector<std::string> source_keys;
  for (const auto& [key, successors] : graph) {
    if (!reversed.contains(key)) source_keys.push_back(key);
  }
  while (!source_keys.empty()) {
    const std::string key = std::move(source_keys.back());
    source_keys.pop_back();
    for (const std::string& successor : graph[key]) {
      const auto predecessors = reversed.find(successor);
      if (predecessors == reversed.end()) continue;
      predecessors->second.erase(key);
      if (!predecessors->second.empty()) continue;
      reversed.erase(predecessors);
      source_keys.push_back(successor);
    }
  }
  return reversed;
}

// Returns the marker key of the blob that has replaced that of `key`, also during a backup's hold.
std::optional<std::string> FindSuccessorKey(const Catalog& catalog, const std::string& key) {
  const auto [principal, hash] = ParseConversationKey(key).value();
  const std::string deferred_key = FormatConversationKey(
      GetPrincipalOwner(principal) + std::string(kDeferredMarkerPrincipalSuffix), hash);
  for (const std::string& marker_key : {key, deferred_key}) {
    const wire::CatalogEntry* marker = catalog.Find(wire::CatalogEntry::DELETION, marker_key);
    if (marker == nullptr) continue;
    const std::optional<std::string> successor_key = ParseSuccessorKey(*marker);
    if (!successor_key) return std::nullopt;
    return FormatConversationKey(principal, ParseConversationKey(*successor_key).value().second);
  }
  return std::nullopt;
}

}  // namespace

std::set<std::string> FindCyclicKeys(const SuccessorGraph& graph) {
  std::set<std::string> keys;
  for (const auto& [key, successors] : TrimAndReverse(TrimAndReverse(graph))) keys.insert(key);
  return keys;
}

void RemoveCyclicReplacements(const Catalog& catalog, Catalog::Entries& entries) {
  SuccessorGraph graph;
  std::set<std::string> visited_keys;
  for (const wire::CatalogEntry& entry : entries) {
    std::optional<std::string> key = ParseSuccessorKey(entry);
    if (!key || FindSuccessorKey(catalog, entry.key())) continue;
    graph[entry.key()].insert(*key);
    while (key && visited_keys.insert(*key).second) {
      const std::optional<std::string> successor_key = FindSuccessorKey(catalog, *key);
      if (successor_key) graph[*key].insert(*successor_key);
      key = successor_key;
    }
  }
  const std::set<std::string> cyclic_keys = FindCyclicKeys(graph);
  const auto is_cyclic = [&](const wire::CatalogEntry& entry) {
    return cyclic_keys.contains(entry.key()) && ParseSuccessorKey(entry);
  };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_cyclic), entries.end());
}

}  // namespace seqsplit
