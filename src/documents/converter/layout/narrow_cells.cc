#include "documents/converter/layout/narrow_cells.h"

#include <cctype>
#include <cmath>
#include <utility>

#include "documents/converter/layout/table_cells.h"

namespace seqsplit {
namespace {

constexpr double kAlignmentTolerance = 1, kMaxRowPitchEm = 3;
constexpr double kMinNumberGapEm = 0.35;  // A thousands separator is narrower.

using Phrase = std::span<const Word>;

double GetGapEm(const Word& left, const Word& right) {
  return (right.box.left - left.box.right) / right.font_size;
}

// Returns whether the page's word spaces are characters, so that a gap without one has another
// cause.
bool HasTypedSpaces(std::span<const Word> words) {
  int balance = 0;
  for (size_t index = 1; index < words.size(); ++index) {
    const Word &left = words[index - 1], &right = words[index];
    const double gap_em = GetGapEm(left, right);
    if (gap_em >= kMinSpaceEm && gap_em < 1 && left.text.size() > 1 &&
        std::isalpha(static_cast<unsigned char>(right.text[0])))
      balance += left.has_space_after ? 1 : -1;
  }
  return balance >= 0;
}

// A sign or a unit stays with its amount and a check box with its label, also where it has a cell
// of its own. A punctuation mark can follow the padding of an inline box.
bool CanSeparateCells(const Word& left, const Word& right) {
  constexpr std::array kPrefixes = {"$", "€", "£", "¥", "(", "($", "$(", "☐", "☒", "☐ ", "☒ "};
  return !std::ranges::any_of(kPrefixes, [&](const char* prefix) { return left.text == prefix; }) &&
         !std::string_view("%)").contains(right.text[0]) && right.text != "€" &&
         right.text.find_first_not_of(",.:;") != std::string::npos &&
         GetGapEm(left, right) >= kMinSpaceEm && !left.base_word_baseline &&
         !right.base_word_baseline;
}

// A space character after a gap is the content of another cell.
bool HasWordSpaceAfter(const Word& word) {
  return word.has_space_after && word.gap_before_space < kMinSpaceEm * word.font_size;
}

bool AreAdjacent(const TextRow& first, const TextRow& second) {
  return std::abs(first[0].box.bottom - second[0].box.bottom) <=
         kMaxRowPitchEm * second[0].font_size;
}

bool AreAligned(Phrase first, Phrase second) {
  const Rectangle upper = GetBounds(first), lower = GetBounds(second);
  return std::min({std::abs(upper.left - lower.left), std::abs(upper.right - lower.right),
                   std::abs(upper.GetCenterX() - lower.GetCenterX())}) < kAlignmentTolerance;
}

// Returns the strips between the columns of two rows, or none unless they have the same columns and
// a narrow gap. Two columns are also a label and its text, unless the second has numbers.
std::vector<Rectangle> FindNarrowGutters(const TextRow& upper_row, const TextRow& lower_row) {
  const std::vector<Phrase> upper = SplitTextObjects(upper_row),
                            lower = SplitTextObjects(lower_row);
  if (upper.size() != lower.size() || !AreAdjacent(upper_row, lower_row) ||
      (lower.size() == 2 && (lower[1].size() > 1 ||
                             lower[1][0].text.find_first_of("0123456789") == std::string::npos))) {
    return {};
  }
  std::vector<Rectangle> gutters;
  bool has_narrow_gap = false;
  for (size_t index = 1; index < upper.size(); ++index) {
    gutters.push_back(
        {.left = std::max(upper[index - 1].back().box.right, lower[index - 1].back().box.right),
         .right = std::min(upper[index][0].box.left, lower[index][0].box.left)});
    if (gutters.back().GetWidth() <= 0 || !AreAligned(upper[index], lower[index])) return {};
    has_narrow_gap |= gutters.back().GetWidth() < lower[index][0].font_size;
  }
  return has_narrow_gap ? gutters : std::vector<Rectangle>();
}

// Narrows each of `gutters` to a gap between two text objects of `row`, and returns the indexes of
// the words after those gaps. Returns nothing if the text of `row` covers a gutter.
std::optional<std::vector<size_t>> FitGutters(const TextRow& row, std::vector<Rectangle>& gutters) {
  std::vector<size_t> indexes;
  for (Rectangle& gutter : gutters) {
    Rectangle best_gap;
    size_t best_gap_index = 0;
    std::pair<bool, double> best_rank;  // A gap after a currency sign is the last choice.
    for (size_t index = 0; index <= row.size(); ++index) {
      const bool is_inner = index > 0 && index < row.size();
      if (is_inner && row[index - 1].text_object_index == row[index].text_object_index &&
          GetGapEm(row[index - 1], row[index]) < 1)
        continue;
      const Rectangle gap =
          gutter.GetIntersection({.left = index > 0 ? row[index - 1].box.right : -HUGE_VAL,
                                  .right = index < row.size() ? row[index].box.left : HUGE_VAL});
      const std::pair rank(!is_inner || CanSeparateCells(row[index - 1], row[index]),
                           gap.GetWidth());
      if (gap.GetWidth() < kMinSpaceEm * row[0].font_size || rank <= best_rank) continue;
      best_rank = rank;
      best_gap = gap;
      best_gap_index = is_inner ? index : 0;
    }
    if (best_rank.second == 0) return std::nullopt;
    gutter = best_gap;
    if (best_gap_index > 0) indexes.push_back(best_gap_index);
  }
  return indexes;
}

}  // namespace

std::vector<Phrase> SplitTextObjects(const TextRow& row) {
  std::vector<Phrase> phrases;
  for (size_t begin = 0, end = 1; end <= row.size(); ++end) {
    if (end == row.size() || GetGapEm(row[end - 1], row[end]) >= 1 ||
        (!HasWordSpaceAfter(row[end - 1]) &&
         row[end - 1].text_object_index != row[end].text_object_index &&
         CanSeparateCells(row[end - 1], row[end]))) {
      phrases.emplace_back(&row[begin], end - begin);
      begin = end;
    }
  }
  return phrases;
}

void MarkNarrowCells(std::vector<Word>& words, bool has_long_text_objects) {
  const std::vector<TextRow> rows = GroupRows(words);
  const auto mark_word = [&](const TextRow& row, size_t index) {
    const Word &left = row[index - 1], &right = row[index];
    const bool follows_label = index == 1 && IsListLabel(left.text) &&
                               !std::isdigit(static_cast<unsigned char>(left.text.back()));
    words[right.draw_index].starts_cell |=
        !follows_label && GetGapEm(left, right) < 1 && !AreInSameCell(left, right);
  };
  const bool can_text_objects_be_cells = has_long_text_objects && HasTypedSpaces(words);
  for (const TextRow& row : rows) {
    for (size_t index = 1; index < row.size(); ++index) {
      const Word &left = row[index - 1], &right = row[index];
      const bool are_separate_numbers = can_text_objects_be_cells && !HasWordSpaceAfter(left) &&
                                        left.text_object_index != right.text_object_index &&
                                        GetGapEm(left, right) >= kMinNumberGapEm &&
                                        IsNumber({&left, 1}) && IsNumber({&right, 1});
      if ((AreInDifferentCells(left, right) || are_separate_numbers) &&
          CanSeparateCells(left, right))
        mark_word(row, index);
    }
  }
  if (!can_text_objects_be_cells) return;
  // Two aligned rows establish the gutters of the rows around them, which can have empty cells.
  const auto mark_rows = [&](size_t row_index, int step, size_t end_index,
                             std::vector<Rectangle>& gutters) {
    for (; row_index != end_index && AreAdjacent(rows[row_index - step], rows[row_index]);
         row_index += step) {
      std::vector<Rectangle> fitted_gutters = gutters;
      const auto indexes = FitGutters(rows[row_index], fitted_gutters);
      if (!indexes) break;
      gutters = std::move(fitted_gutters);
      for (const size_t index : *indexes) mark_word(rows[row_index], index);
    }
    return row_index;
  };
  for (size_t row_index = 1, table_end = 0; row_index < rows.size(); ++row_index) {
    std::vector<Rectangle> gutters = FindNarrowGutters(rows[row_index - 1], rows[row_index]);
    if (gutters.empty()) continue;
    const size_t previous_table_end =
        std::exchange(table_end, mark_rows(row_index, 1, rows.size(), gutters));
    mark_rows(row_index - 1, -1, previous_table_end - 1, gutters);
    row_index = std::max(row_index, table_end);
  }
}

}  // namespace seqsplit
