#include "documents/converter/layout/line_direction.h"

#include <ranges>
#include <set>

#include "documents/converter/layout/text_rows.h"

namespace seqsplit {
namespace {

constexpr double kMinPhraseGapEm = 1;  // A wider gap can separate a text from its translation.

bool HasDirection(const Word& word) { return ComputeDirectionBalance(word.text) != 0; }

// A word processor draws the runs of a line in logical order. A browser draws them from left to
// right in a paragraph of either direction, so that order is no evidence.
bool AreRunsDrawnFromRight(std::span<const Word> phrase) {
  // A form's values are drawn apart from their labels.
  const auto [first, last] = std::ranges::minmax_element(phrase, {}, &Word::draw_index);
  if (last->draw_index - first->draw_index >= std::ssize(phrase)) return false;
  const Word* previous = nullptr;
  bool has_run_boundary = false;
  for (const Word& word : phrase | std::views::filter(HasDirection)) {
    if (previous && IsRightToLeft(previous->text) != IsRightToLeft(word.text)) {
      if (word.draw_index > previous->draw_index) return false;
      has_run_boundary = true;
    }
    previous = &word;
  }
  return has_run_boundary;
}

}  // namespace

void MarkRightToLeftPhrases(PageContent& content) {
  if (std::ranges::none_of(content.words, IsRightToLeft, &Word::text)) return;
  std::set<int> draw_indexes;
  for (const TextRow& row : GroupRows(content.words)) {
    for (const auto phrase : SplitRow(row, kMinPhraseGapEm)) {
      if (!AreRunsDrawnFromRight(phrase)) continue;
      for (const Word& word : phrase) draw_indexes.insert(word.draw_index);
    }
  }
  for (Word& word : content.words)
    word.is_in_right_to_left_phrase = draw_indexes.contains(word.draw_index);
}

}  // namespace seqsplit
