#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>

namespace seqsplit {

struct ContextCandidate {
  std::string key;
  int64_t byte_count = 0;  // An upper bound, unless the context is stored.
  bool is_stored = false;
  bool can_be_computed = true;
};

struct ContextSelection {
  std::set<std::string> kept_keys;   // Stored contexts with other keys are erased.
  std::optional<size_t> next_index;  // Of the candidate to compute. Its key is kept too.
};

// Fills `limit_bytes` with `candidates`, which are in order of priority. Only the next context to
// compute displaces stored ones, because its real size can leave room for the others.
ContextSelection SelectContexts(std::span<const ContextCandidate> candidates, int64_t limit_bytes);

}  // namespace seqsplit
