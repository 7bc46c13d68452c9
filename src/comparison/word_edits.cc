#include "comparison/word_edits.h"

#include <algorithm>
#include <functional>
#include <ranges>

namespace seqsplit {
namespace {

bool AreAlignable(const ComparedWord& old_word, const ComparedWord& new_word) {
  return old_word.key == new_word.key || (old_word.is_label && new_word.is_label) ||
         (old_word.is_choice_mark && new_word.is_choice_mark);
}

size_t CountWords(WordSpan words) {
  return std::ranges::count_if(words,
                               [](const ComparedWord& word) { return !word.is_punctuation; });
}

constexpr int kClauseScore = 4;

// Returns how likely an edit starts or ends before the word at `index`.
int ScoreBoundary(WordSpan words, size_t index) {
  if (index == 0 || index == words.size()) return kClauseScore + 2;
  const ComparedWord& word = words[index];
  if (!word.starts_clause) return word.separator == Separator::kNone ? 0 : 1;
  return kClauseScore + (word.is_label ? 1 : 0) + (word.separator == Separator::kParagraph ? 1 : 0);
}

class EditAligner {
 public:
  EditAligner(WordSpan old_words, WordSpan new_words)
      : old_words_(old_words), new_words_(new_words) {}

  // Removes the alignable words at both ends of each edit, and the edits that have no others.
  void TrimEdits(std::vector<RangePair>& edits) const {
    for (RangePair& edit : edits) {
      const auto has_both_sides = [&] { return edit.GetOldSize() > 0 && edit.GetNewSize() > 0; };
      while (has_both_sides() &&
             AreAlignable(old_words_[edit.old_begin], new_words_[edit.new_begin])) {
        ++edit.old_begin;
        ++edit.new_begin;
      }
      while (has_both_sides() &&
             AreAlignable(old_words_[edit.old_end - 1], new_words_[edit.new_end - 1])) {
        --edit.old_end;
        --edit.new_end;
      }
    }
    std::erase_if(edits,
                  [](const RangePair& edit) { return edit.GetOldSize() + edit.GetNewSize() == 0; });
  }

  // An insertion or deletion between repeated words has several equivalent positions. Each goes to
  // the one with the best boundaries. Unless those are of whole clauses, it joins a neighbour that
  // it can reach.
  std::vector<RangePair> ShiftEdits(std::vector<RangePair> edits) const {
    std::vector<RangePair> result;
    for (size_t index = 0; index < edits.size(); ++index) {
      const bool has_next = index + 1 < edits.size();
      const size_t min_begin = result.empty() ? 0 : result.back().old_end;
      const size_t max_end = has_next ? edits[index + 1].old_begin : old_words_.size();
      const auto [first, best, last] = FindPositions(edits[index], min_begin, max_end);
      const bool is_whole_clause = ScoreEdit(best) >= 2 * kClauseScore;
      if (!result.empty() && (is_whole_clause ? best : first).old_begin == min_begin) {
        result.back().old_end = first.old_end;
        result.back().new_end = first.new_end;
      } else if (has_next && (is_whole_clause ? best : last).old_end == max_end) {
        edits[index + 1].old_begin = last.old_begin;
        edits[index + 1].new_begin = last.new_begin;
      } else {
        result.push_back(best);
      }
    }
    return result;
  }

  // Joins edits across common words that are probably coincidental, such as "of the".
  std::vector<RangePair> JoinEdits(std::span<const RangePair> edits, size_t max_word_count) const {
    std::vector<RangePair> result;
    for (RangePair edit : edits) {
      while (!result.empty() && AreJoinable(result.back(), edit, max_word_count)) {
        edit.old_begin = result.back().old_begin;
        edit.new_begin = result.back().new_begin;
        result.pop_back();
      }
      result.push_back(edit);
    }
    return result;
  }

 private:
  struct Positions {
    RangePair first;
    RangePair best;
    RangePair last;
  };

  int ScoreEdit(const RangePair& edit) const {
    return edit.GetOldSize() > 0
               ? ScoreBoundary(old_words_, edit.old_begin) + ScoreBoundary(old_words_, edit.old_end)
               : ScoreBoundary(new_words_, edit.new_begin) +
                     ScoreBoundary(new_words_, edit.new_end);
  }

  // Such an insertion or deletion belongs to a value that changes its column in that row.
  bool IsLastBorderOfRow(const RangePair& edit) const {
    const WordSpan rest = edit.GetOldSize() > 0 ? old_words_.subspan(edit.old_begin)
                                                : new_words_.subspan(edit.new_begin);
    const size_t word_count = edit.GetOldSize() + edit.GetNewSize();
    return word_count < rest.size() && rest[word_count].separator == Separator::kParagraph &&
           std::ranges::all_of(
               rest.first(word_count),
               [](const ComparedWord& word) {
                 return word.text == "|" && word.separator != Separator::kParagraph;
               });
  }

  // `min_begin` and `max_end` bound the old range. Of equal scores, the fewest renumberings win.
  Positions FindPositions(RangePair edit, size_t min_begin, size_t max_end) const {
    if (edit.GetOldSize() > 0 && edit.GetNewSize() > 0) return {edit, edit, edit};
    while (edit.old_begin > min_begin &&
           AreAlignable(old_words_[edit.old_end - 1], new_words_[edit.new_end - 1]))
      edit = {edit.old_begin - 1, edit.old_end - 1, edit.new_begin - 1, edit.new_end - 1};
    Positions positions{edit, edit, edit};
    std::pair best_rank(ScoreEdit(edit), 0);
    int gained_match_count = 0;
    while (edit.old_end < max_end &&
           AreAlignable(old_words_[edit.old_begin], new_words_[edit.new_begin]) &&
           !IsLastBorderOfRow(edit)) {
      if (old_words_[edit.old_begin].key == new_words_[edit.new_begin].key) ++gained_match_count;
      if (old_words_[edit.old_end].key == new_words_[edit.new_end].key) --gained_match_count;
      edit = {edit.old_begin + 1, edit.old_end + 1, edit.new_begin + 1, edit.new_end + 1};
      if (const std::pair rank(ScoreEdit(edit), gained_match_count); rank >= best_rank) {
        best_rank = rank;
        positions.best = edit;
      }
    }
    positions.last = edit;
    return positions;
  }

  // The shortest diff of a value that changes its column has only cell borders.
  bool MovesToAnotherColumn(const RangePair& first, const RangePair& second,
                            WordSpan common) const {
    const auto is_border = [](const ComparedWord& word) { return word.text == "|"; };
    const auto has_only_borders = [&](const RangePair& edit) {
      return std::ranges::all_of(old_words_.subspan(edit.old_begin, edit.GetOldSize()),
                                 is_border) &&
             std::ranges::all_of(new_words_.subspan(edit.new_begin, edit.GetNewSize()), is_border);
    };
    return first.GetOldSize() == second.GetNewSize() && first.GetNewSize() == second.GetOldSize() &&
           has_only_borders(first) && has_only_borders(second) &&
           std::ranges::count(common, Separator::kParagraph, &ComparedWord::separator) == 0;
  }

  bool AreJoinable(const RangePair& first, const RangePair& second, size_t max_word_count) const {
    const WordSpan common = new_words_.subspan(first.new_end, second.new_begin - first.new_end);
    if (MovesToAnotherColumn(first, second, common)) return true;
    if (common.size() > 2 * max_word_count) return false;
    const auto get_size = [](const RangePair& edit) {
      return std::max(edit.GetOldSize(), edit.GetNewSize());
    };
    const size_t smaller_size = std::min(get_size(first), get_size(second));
    const size_t word_count = CountWords(common);
    // Small edits in different sentences or cells stay separate.
    const auto is_boundary = [](const ComparedWord& word) {
      return word.starts_clause || word.text == "|";
    };
    const bool crosses_boundary = std::ranges::any_of(common, is_boundary) ||
                                  ScoreBoundary(new_words_, second.new_begin) >= kClauseScore;
    return word_count <= max_word_count &&
           (crosses_boundary ? 3 * common.size() : word_count) < smaller_size;
  }

  WordSpan old_words_;
  WordSpan new_words_;
};

// Returns the words in [begin, end) with a space before each, except inside a hyphenated word.
std::string FormatWithoutLayout(WordSpan words, size_t begin, size_t end, bool omits_cell_borders) {
  std::string text;
  bool continues_word = false;
  for (size_t index = begin; index < end; ++index) {
    std::string_view word = words[index].text;
    if (omits_cell_borders && word == "|") continue;
    const bool precedes_wrap = index + 1 < end &&
                               words[index + 1].separator >= Separator::kWrappedLine &&
                               static_cast<unsigned char>(words[index + 1].text[0]) >= 'A';
    if (precedes_wrap && word == "-" && index > begin &&
        words[index].separator == Separator::kNone) {
      continues_word = true;
      continue;
    }
    if (!continues_word) text += ' ';
    constexpr std::string_view kSoftHyphen = "\u00AD";
    continues_word = precedes_wrap && word.ends_with(kSoftHyphen);
    if (continues_word) word.remove_suffix(kSoftHyphen.size());
    text += word;
  }
  return text;
}

// For an empty range, both of its neighbours decide.
bool IsInTable(WordSpan words, size_t begin, size_t end) {
  if (begin < end) return words[begin].is_in_table || words[end - 1].is_in_table;
  return (begin > 0 && words[begin - 1].is_in_table) ||
         (end < words.size() && words[end].is_in_table);
}

// Returns whether `edit` has only the markers of a line break inside a mail's quoted text.
bool WrapsQuotedLine(WordSpan old_words, WordSpan new_words, const RangePair& edit) {
  const auto is_marker = [](const ComparedWord& word) { return word.is_quote_marker; };
  return edit.old_end < old_words.size() && edit.new_end < new_words.size() &&
         old_words[edit.old_end].quote_depth > 0 &&
         old_words[edit.old_end].quote_depth == new_words[edit.new_end].quote_depth &&
         std::ranges::all_of(old_words.subspan(edit.old_begin, edit.GetOldSize()), is_marker) &&
         std::ranges::all_of(new_words.subspan(edit.new_begin, edit.GetNewSize()), is_marker);
}

}  // namespace

std::vector<uint32_t> ListKeys(WordSpan words) {
  std::vector<uint32_t> keys(words.size());
  // With distinct keys, two swapped marks would be aligned in place of their options' words.
  std::ranges::transform(words, keys.begin(), [](const ComparedWord& word) {
    return word.is_choice_mark ? UINT32_MAX : word.key;
  });
  return keys;
}

std::vector<RangePair> FindWordEdits(WordSpan old_words, WordSpan new_words,
                                     size_t max_joined_word_count, SequenceDiffer& differ) {
  const EditAligner aligner(old_words, new_words);
  std::vector<RangePair> edits = differ.FindEdits(ListKeys(old_words), ListKeys(new_words));
  // The second pass positions the edits that the first has joined.
  for (int pass = 0; pass < 2; ++pass) {
    aligner.TrimEdits(edits);
    edits = aligner.JoinEdits(aligner.ShiftEdits(std::move(edits)), max_joined_word_count);
  }
  aligner.TrimEdits(edits);
  return edits;
}

const ComparedWord* FindValueInOtherColumn(WordSpan old_words, WordSpan new_words,
                                           const RangePair& edit) {
  const auto remove_borders =
      std::views::filter([](const ComparedWord& word) { return word.text != "|"; });
  auto old_values = old_words.subspan(edit.old_begin, edit.GetOldSize()) | remove_borders;
  auto new_values = new_words.subspan(edit.new_begin, edit.GetNewSize()) | remove_borders;
  const auto [old_value, new_value] =
      std::ranges::mismatch(old_values, new_values, std::not_fn(MayChangeHeadingColumn));
  return old_value != old_values.end() && new_value != new_values.end() ? &*new_value : nullptr;
}

bool IsLayoutEdit(WordSpan old_words, WordSpan new_words, const RangePair& edit) {
  if (WrapsQuotedLine(old_words, new_words, edit)) return true;
  const bool omits_cell_borders = IsInTable(old_words, edit.old_begin, edit.old_end) !=
                                  IsInTable(new_words, edit.new_begin, edit.new_end);
  return FormatWithoutLayout(old_words, edit.old_begin, edit.old_end, omits_cell_borders) ==
         FormatWithoutLayout(new_words, edit.new_begin, edit.new_end, omits_cell_borders);
}

}  // namespace seqsplit
