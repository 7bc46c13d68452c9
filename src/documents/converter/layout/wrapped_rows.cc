#include "documents/converter/layout/wrapped_rows.h"

#include <climits>
#include <cmath>

#include "documents/converter/layout/paragraphs.h"

namespace seqsplit {
namespace {

constexpr double kMaxLinePitchEm = 1.6;
constexpr size_t kMinProseWordCount = 8;

// Returns the cells that result from joining those of `rows` that lie above each other.
CellRow StackCells(std::span<const CellRow> rows) {
  std::vector<const TextRow*> phrases;
  for (const CellRow& row : rows) {
    for (const Cell& cell : row) {
      for (const TextRow& line : cell) phrases.push_back(&line);
    }
  }
  std::ranges::stable_sort(phrases, {}, [](const TextRow* line) { return line->front().box.left; });
  std::vector<TextRow> columns;
  double right = -HUGE_VAL;
  for (const TextRow* phrase : phrases) {
    if (phrase->front().box.left > right) columns.emplace_back();
    right = std::max(right, phrase->back().box.right);
    columns.back().insert(columns.back().end(), phrase->begin(), phrase->end());
  }
  CellRow cells;
  for (size_t index = 0; index < columns.size();) {
    const auto [first_index, last_index] = GetDrawRange({&columns[index], 1});
    TextRow words = std::move(columns[index]);
    // Text that is drawn between the lines of a cell is the rest of a justified line.
    for (++index; index < columns.size() && !IsNumber(columns[index]); ++index) {
      const auto range = GetDrawRange({&columns[index], 1});
      if (range.first <= first_index || range.second >= last_index) break;
      words.insert(words.end(), columns[index].begin(), columns[index].end());
    }
    cells.push_back(GroupRows(std::move(words)));
  }
  return cells;
}

// Returns false if `cells` have the values of several rows, or are not drawn one after another.
bool CanBeOneRow(const CellRow& cells) {
  return std::ranges::none_of(cells, HasSeveralValues) &&
         std::ranges::adjacent_find(cells, [](const Cell& left, const Cell& right) {
           const auto first = GetDrawRange(left), second = GetDrawRange(right);
           return first.first < second.second && second.first < first.second;
         }) == cells.end();
}

// Returns whether `cell` can be the wrapped text of one row.
bool CanBeWrappedText(const Cell& cell) {
  constexpr size_t kMaxTermLineCount = 4;
  return IsWrappedParagraph(cell) || (cell.size() <= kMaxTermLineCount && !CanBeList(cell));
}

// Returns the distance from the last baseline of `upper` to the first of `lower`, in em.
double GetPitchEm(const CellRow& upper, const CellRow& lower) {
  double last_baseline = -HUGE_VAL, first_baseline = HUGE_VAL;
  for (const Cell& cell : upper)
    last_baseline = std::max(last_baseline, cell.back()[0].GetLineBaseline());
  for (const Cell& cell : lower)
    first_baseline = std::min(first_baseline, cell[0][0].GetLineBaseline());
  return (first_baseline - last_baseline) / GetLargestWord(lower[0][0]).font_size;
}

// Splits `rows` before each index for which `starts_group` is true.
std::vector<std::span<const CellRow>> SplitRows(std::span<const CellRow> rows,
                                                const auto& starts_group) {
  std::vector<std::span<const CellRow>> groups;
  for (size_t begin = 0, end = 1; begin < rows.size(); begin = end++) {
    while (end < rows.size() && !starts_group(end)) ++end;
    groups.push_back(rows.subspan(begin, end - begin));
  }
  return groups;
}

// Joins each of `groups` whose stacked cells satisfy `is_one_row`.
std::vector<CellRow> JoinGroups(const std::vector<std::span<const CellRow>>& groups,
                                const auto& is_one_row) {
  std::vector<CellRow> rows;
  for (const std::span<const CellRow> group : groups) {
    if (group.size() > 1) {
      if (CellRow cells = StackCells(group); is_one_row(cells)) {
        rows.push_back(std::move(cells));
        continue;
      }
    }
    rows.insert(rows.end(), group.begin(), group.end());
  }
  return rows;
}

std::vector<CellRow> JoinByRowId(std::span<const CellRow> lines) {
  const auto get_id = [&](size_t index) { return lines[index][0][0][0].joined_row_id; };
  const auto groups = SplitRows(lines, [&](size_t index) {
    return get_id(index) == 0 || get_id(index) != get_id(index - 1);
  });
  return JoinGroups(groups, [](const CellRow&) { return true; });
}

// Most producers draw a cell at a time, so the lines of a row interleave in the order of drawing.
// So do all lines of a table that is drawn a column at a time, apart from its headings.
std::vector<CellRow> JoinByDrawOrder(std::span<const CellRow> lines) {
  std::vector<int> min_index_from(lines.size() + 1, INT_MAX), max_index_before(lines.size() + 1);
  for (size_t index = 0; index < lines.size(); ++index) {
    max_index_before[index + 1] = max_index_before[index];
    for (const Cell& cell : lines[index]) {
      const auto [first_index, last_index] = GetDrawRange(cell);
      min_index_from[index] = std::min(min_index_from[index], first_index);
      max_index_before[index + 1] = std::max(max_index_before[index + 1], last_index);
    }
  }
  for (size_t index = lines.size(); index-- > 0;)
    min_index_from[index] = std::min(min_index_from[index], min_index_from[index + 1]);
  const auto groups = SplitRows(
      lines, [&](size_t index) { return max_index_before[index] <= min_index_from[index]; });
  return JoinGroups(groups, [&](const CellRow& cells) {
    const bool has_one_wrapped_cell =
        std::ranges::count(cells, 1U, &Cell::size) + 1 >= std::ssize(cells);
    return CanBeOneRow(cells) &&
           (has_one_wrapped_cell || IsSpannedByParagraph(cells) ||
            (groups.size() > 3 && std::ranges::all_of(cells, CanBeWrappedText)));
  });
}

// The lines of a row are closer to each other than to the adjacent rows.
std::vector<CellRow> JoinBySpacing(std::span<const CellRow> rows) {
  double line_pitch_em = kMaxLinePitchEm;
  for (size_t index = 1; index < rows.size(); ++index) {
    // A smaller pitch is that of a vertically centered cell.
    if (const double pitch_em = GetPitchEm(rows[index - 1], rows[index]); pitch_em > 0.9)
      line_pitch_em = std::min(line_pitch_em, pitch_em);
  }
  const auto groups = SplitRows(rows, [&](size_t index) {
    return GetPitchEm(rows[index - 1], rows[index]) > 1.1 * line_pitch_em;
  });
  return JoinGroups(groups, [&](const CellRow& cells) {
    return groups.size() > 1 && cells.size() > 1 && IsSpannedByParagraph(cells);
  });
}

// Appends the cells of `next` to those of `row`, and returns true, if `next` has one cell or fewer
// than `row`, and each continues the text above it.
bool AppendContinuation(CellRow& row, const CellRow& next) {
  if (next.size() > 1 && next.size() >= row.size()) return false;
  CellRow extended = row;
  for (const Cell& cell : next) {
    const auto is_above = [&](const Cell& upper) {
      return OverlapsHorizontally(GetBounds(upper), GetBounds(cell));
    };
    if (std::ranges::count_if(extended, is_above) != 1) return false;
    Cell& upper = *std::ranges::find_if(extended, is_above);
    const Word& word = cell[0][0];
    if (word.box.bottom - upper.back()[0].box.bottom > kMaxLinePitchEm * word.font_size)
      return false;
    // A line that has only a first cell can be the heading of further rows.
    const bool follows_prose =
        upper.back().size() >= kMinProseWordCount && (row.size() == 1 || &upper != extended.data());
    if (row.size() == 1 && !follows_prose) return false;
    upper.insert(upper.end(), cell.begin(), cell.end());
    if (!follows_prose && !StartsInLowerCase(cell[0]) && !IsWrappedParagraph(upper)) return false;
  }
  row = std::move(extended);
  return true;
}

}  // namespace

std::vector<CellRow> JoinWrappedRows(std::span<const CellRow> lines) {
  std::vector<CellRow> rows;
  for (CellRow& row : JoinBySpacing(JoinByDrawOrder(JoinByRowId(lines)))) {
    if (rows.empty() || !AppendContinuation(rows.back(), row)) rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace seqsplit
