#include "documents/converter/layout/aligned_tables.h"

#include <cctype>
#include <cmath>
#include <utility>

#include "documents/converter/layout/table_columns.h"
#include "documents/converter/layout/wrapped_rows.h"

namespace seqsplit {
namespace {

constexpr double kMinCellGapEm = 0.8;
constexpr double kAlignmentTolerance = 1.5;
constexpr double kMaxRowPitchEm = 4;

struct Segment {
  std::span<const Word> words;
  Rectangle box;
  size_t row_index;
};

bool IsNear(double first, double second) { return std::abs(first - second) < kAlignmentTolerance; }

// A justified line has equal gaps between its words, however wide they are, and stays whole.
std::vector<std::span<const Word>> SplitCells(const TextRow& row) {
  auto parts = SplitRow(row, kMinCellGapEm);
  const auto get_gap = [&](size_t index) {
    return parts[index][0].box.left - parts[index - 1].back().box.right;
  };
  size_t stretched_count = 0;
  for (size_t index = 2; index < parts.size(); ++index) {
    stretched_count += !parts[index][0].starts_cell && IsNear(get_gap(index), get_gap(index - 1)) &&
                       std::islower(static_cast<unsigned char>(parts[index][0].text[0]));
  }
  if (stretched_count >= 2) parts = {row};
  for (size_t index = 1; index < parts.size(); ++index) {
    // A check box stays with its label, and a currency sign with its amount.
    const Word& prefix = parts[index - 1][0];
    const bool is_check_box = parts[index - 1].size() == 1 &&
                              (prefix.text.starts_with("☐") || prefix.text.starts_with("☒")) &&
                              get_gap(index) < 2 * prefix.font_size &&
                              !IsListLabel(parts[index][0].text);
    if (!is_check_box && !(IsCurrencySign(parts[index - 1]) && IsNumber(parts[index]))) continue;
    parts[index - 1] = {parts[index - 1].data(), parts[index - 1].size() + parts[index].size()};
    parts.erase(parts.begin() + index);
  }
  return parts;
}

// Stretched or repeated spaces in prose also leave gaps, but the text after them is not aligned.
bool AreSegmentsAligned(const std::vector<Segment>& segments) {
  size_t aligned_count = 0, body_count = 0;
  for (size_t index = 1; index < segments.size(); ++index) {
    const Segment& segment = segments[index];
    const Word &previous_word = segments[index - 1].words.back(), &first_word = segment.words[0];
    if (segment.row_index != segments[index - 1].row_index) continue;
    const double gap = segment.box.left - previous_word.box.right;
    // Typed spaces align text by chance, above all in a fixed-width font, so they need more
    // evidence.
    const bool is_typed = previous_word.typed_space_width > 0.9 * gap;
    if (segment.row_index == 0 && !is_typed) continue;
    ++body_count;
    if (is_typed && std::islower(static_cast<unsigned char>(first_word.text[0]))) continue;
    const bool is_lone_value = segment.words.size() == 1 && gap > 3 * first_word.font_size;
    aligned_count +=
        (is_lone_value && !is_typed) || std::ranges::any_of(segments, [&](const Segment& other) {
          return &other != &segment &&
                 (IsNear(other.box.left, segment.box.left) ||
                  (IsNear(other.box.right, segment.box.right) &&
                   (!is_typed || segment.words.size() <= 2)) ||
                  (IsNear(other.box.GetCenterX(), segment.box.GetCenterX()) && !is_typed));
        });
  }
  return 2 * aligned_count > body_count;
}

// Returns whether a scan's `rows` have a line without a label that is as near to the label below it
// as to the line above it, and that continues no sentence.
bool HasAmbiguousLabel(std::span<const TextRow> rows, const Rectangle& first_column) {
  constexpr double kMaxPitchRatio = 1.15;
  const auto has_label = [&](size_t index) { return rows[index][0].box.left < first_column.right; };
  const auto get_pitch = [&](size_t index) {
    return rows[index][0].box.bottom - rows[index - 1][0].box.bottom;
  };
  for (size_t index = 1; index < rows.size() && GetDrawRange(rows).second == 0; ++index) {
    if (!has_label(index) || has_label(index - 1)) continue;
    const bool continues_sentence = StartsInLowerCase(rows[index - 1]) &&
                                    !std::ranges::any_of(SplitCells(rows[index]), [](auto cell) {
                                      return StartsInLowerCase(TextRow(cell.begin(), cell.end()));
                                    });
    if (index == 1 ||
        (!continues_sentence && get_pitch(index) < kMaxPitchRatio * get_pitch(index - 1)))
      return true;
  }
  return false;
}

// Returns the number of the first `rows` that are two headings and then only amounts, as under
// "Debit" and "Credit", if several rows have just one. Otherwise returns 0.
size_t CountAmountTableRows(std::span<const TextRow> rows) {
  constexpr double kMaxPitchEm = 2.5;
  constexpr size_t kMaxHeadingWordCount = 4;
  const auto headings = SplitCells(rows[0]);
  if (headings.size() != 2 || std::ranges::any_of(headings, [](std::span<const Word> heading) {
        return heading.size() > kMaxHeadingWordCount || IsValue(heading) ||
               IsListLabel(heading[0].text);
      }))
    return 0;
  size_t row_count = 1, single_count = 0;
  for (; row_count < rows.size() && !rows[row_count][0].is_table; ++row_count) {
    const TextRow& row = rows[row_count];
    const auto cells = SplitCells(row);
    if (cells.size() > 2 || !std::ranges::all_of(cells, IsValue) || !ParseAmountUnit(row) ||
        row[0].box.bottom - rows[row_count - 1][0].box.bottom > kMaxPitchEm * row[0].font_size)
      break;
    single_count += cells.size() == 1;
  }
  return single_count > 1 ? row_count : 0;
}

// Returns whether the gaps of `row` are single spaces, stretched equally because the first word of
// `next_row` did not fit.
bool IsStretched(const TextRow& row, const TextRow& next_row) {
  constexpr double kMaxLinePitchEm = 1.7, kMaxSpaceEm = 0.65, kMaxGapDifference = 0.5;
  const double font_size = row.back().font_size;
  const auto words = SplitRow(row, kMinSpaceEm);
  if (words.size() < 2 || next_row[0].box.bottom - row[0].box.bottom > kMaxLinePitchEm * font_size)
    return false;
  // A tab can follow the label of a clause.
  const size_t first_index = words.size() > 2 && IsListLabel(row[0].text) ? 2 : 1;
  const auto get_gap = [&](size_t index) {
    return words[index][0].box.left - words[index - 1].back().box.right;
  };
  double stretch = 0;
  for (size_t index = first_index; index < words.size(); ++index) {
    const Word& previous = words[index - 1].back();
    if (previous.typed_space_width == 0 || previous.typed_space_width > kMaxSpaceEm * font_size ||
        AreInDifferentCells(previous, words[index][0]) ||
        std::abs(get_gap(index) - get_gap(first_index)) > kMaxGapDifference)
      return false;
    stretch += get_gap(index) - previous.typed_space_width;
  }
  return stretch <= GetBounds(SplitRow(next_row, kMinSpaceEm)[0]).GetWidth() + font_size;
}

}  // namespace

bool IsJustifiedLine(std::span<const TextRow> rows, size_t index) {
  constexpr size_t kMaxProseDistance = 12, kMinProseWordCount = 3;
  if (index + 1 >= rows.size() || !IsStretched(rows[index], rows[index + 1])) return false;
  // A table's row with a long label has little stretch too, but its next row has more.
  if (index + 2 < rows.size() && SplitRow(rows[index + 1], kMinCellGapEm).size() > 1 &&
      !IsStretched(rows[index + 1], rows[index + 2]))
    return false;
  const TextRow& row = rows[index];
  const size_t begin = index - std::min(index, kMaxProseDistance);
  const size_t end = std::min(rows.size(), index + kMaxProseDistance + 1);
  return std::ranges::any_of(rows.subspan(begin, end - begin), [&](const TextRow& other) {
    return other.size() >= kMinProseWordCount && SplitRow(other, kMinCellGapEm).size() == 1 &&
           IsNear(other.back().box.right, row.back().box.right) &&
           IsNear(other[0].box.left, rows[index + 1][0].box.left) &&
           row[0].box.left < other[0].box.left + kAlignmentTolerance;
  });
}

AlignedTable FormatAlignedTable(std::span<const TextRow> rows,
                                std::vector<Rectangle> continued_columns) {
  std::vector<Segment> segments;
  const size_t amount_row_count = CountAmountTableRows(rows);
  size_t row_count = 0;
  for (size_t index = 0; index < rows.size() && !rows[index][0].is_table; ++index) {
    const Word& first_word = rows[index][0];
    const auto parts = SplitCells(rows[index]);
    const bool is_clause = parts.size() == 2 && parts[0].size() == 1 &&
                           IsListLabel(first_word.text) &&
                           FormatWords(parts[1]).find_first_of("0123456789$€£") != 0;
    if (index == 0 ? parts.size() < 2 || is_clause
                   : first_word.box.bottom - rows[index - 1][0].box.bottom >
                         kMaxRowPitchEm * first_word.font_size) {
      break;
    }
    // A line of prose that crosses the first gutter ends the table.
    if (index > 0 && parts.size() == 1 && first_word.box.left < segments[0].box.right &&
        parts[0].back().box.right > segments[1].box.left) {
      break;
    }
    for (const auto part : parts) segments.push_back({part, GetBounds(part), index});
    // A line in the first column belongs to the table only if it continues a cell.
    const bool extends_table =
        index > 0 && row_count == index &&
        (first_word.box.left > segments[0].box.right ||
         first_word.draw_index < rows[index - 1].back().draw_index ||
         (!is_clause && std::islower(static_cast<unsigned char>(first_word.text[0]))));
    if ((parts.size() > 1 && !is_clause) || extends_table || index < amount_row_count)
      row_count = index + 1;
  }
  std::erase_if(segments, [&](const Segment& segment) { return segment.row_index >= row_count; });
  std::vector<CellRow> lines(row_count);
  for (const Segment& segment : segments)
    lines[segment.row_index].push_back({TextRow(segment.words.begin(), segment.words.end())});
  if (!FitColumns(continued_columns, lines)) {
    // A table's first row can end a page.
    const bool is_lone_row = row_count == 1 && SplitRow(rows[0], 3).size() >= 3 &&
                             segments[0].words.back().typed_space_width < rows[0][0].font_size;
    if (!is_lone_row &&
        (row_count < 2 || (row_count != amount_row_count && !AreSegmentsAligned(segments))))
      return {};
    continued_columns.clear();
  }
  ColumnLayout layout = AssignColumns(JoinWrappedRows(lines), std::move(continued_columns));
  const bool has_ambiguous_label = HasAmbiguousLabel(rows.first(row_count), layout.columns[0]);
  return {FormatTableCells(layout.cells), row_count,
          std::move(layout.columns),      HasAmbiguousEmptyCell(layout.cells),
          layout.has_ambiguous_heading,   has_ambiguous_label};
}

}  // namespace seqsplit
