#include "search/context_selection.h"

#include <gmock/gmock.h>

namespace seqsplit {
namespace {

using testing::ElementsAre;

TEST(ContextSelectionTest, OnlyTheNextContextDisplacesStoredOnes) {
  const std::vector<ContextCandidate> candidates = {
      {"too large", 101}, {"failed", 10, false, false}, {"next", 40},
      {"later", 40},      {"recent", 50, true},         {"old", 50, true}};
  const ContextSelection selection = SelectContexts(candidates, 100);
  EXPECT_EQ(selection.next_index, 2);
  EXPECT_THAT(selection.kept_keys, ElementsAre("next", "recent"));
}

TEST(ContextSelectionTest, EndsWithTheFirstCandidatesWhenContextsAreSmallerThanTheirBound) {
  std::vector<ContextCandidate> candidates;
  for (char name = 'a'; name < 'k'; ++name) candidates.push_back({{name}, 30, name > 'f'});
  ContextSelection selection = SelectContexts(candidates, 70);
  for (int count = 0; selection.next_index; ++count) {
    ASSERT_LT(count, 10);
    candidates[*selection.next_index].is_stored = true;
    for (ContextCandidate& candidate : candidates) {
      candidate.is_stored &= selection.kept_keys.contains(candidate.key);
      candidate.byte_count = candidate.is_stored ? 10 : 30;
    }
    selection = SelectContexts(candidates, 70);
  }
  EXPECT_THAT(selection.kept_keys, ElementsAre("a", "b", "c", "d", "e"));
}

}  // namespace
}  // namespace seqsplit
