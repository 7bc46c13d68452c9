#include "search/context_selection.h"

namespace seqsplit {

ContextSelection SelectContexts(std::span<const ContextCandidate> candidates, int64_t limit_bytes) {
  ContextSelection selection;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const ContextCandidate& candidate = candidates[index];
    if (candidate.byte_count > limit_bytes) continue;
    if (!candidate.is_stored) {
      if (selection.next_index || !candidate.can_be_computed) continue;
      selection.next_index = index;
    }
    selection.kept_keys.insert(candidate.key);
    limit_bytes -= candidate.byte_count;
  }
  return selection;
}

}  // namespace seqsplit
