#include "documents/converter/layout/table_columns.h"

#include <functional>
#include <regex>

#include "documents/converter/layout/narrow_cells.h"
#include "documents/converter/layout/paragraphs.h"

namespace seqsplit {
namespace {

struct Column {
  Rectangle box;
  bool has_heading = false;
  bool has_body = false;
};

// The texts of adjacent cells can touch.
Rectangle GetInnerBounds(const Cell& cell) {
  const Rectangle box = GetBounds(cell);
  const double inset = std::min(0.5, box.GetWidth() / 4);
  return {box.left + inset, box.top, box.right - inset, box.bottom};
}

// The first row has values if the headings are on an earlier page, or are not part of the table.
bool CanBeHeading(const Cell& cell) {
  static const std::regex kAmount(R"((?!(19|20)\d\d$)\D*\d+([,. ]\d{3})*([,.]\d\d?)?\D*)");
  constexpr size_t kMaxAmountBytes = 32;
  const std::string text = FormatCell(cell);
  return !IsNumber(cell[0]) || text.size() > kMaxAmountBytes || !std::regex_match(text, kAmount);
}

// The narrowest cells define the columns, so that a wider one can span several.
std::vector<Column> GroupCells(std::span<const CellRow> rows) {
  std::vector<Column> cells, columns;
  for (const CellRow& row : rows) {
    for (const Cell& cell : row) {
      const bool is_first_row = &row == rows.data();
      cells.push_back({GetInnerBounds(cell), is_first_row, !is_first_row || !CanBeHeading(cell)});
    }
  }
  std::ranges::stable_sort(cells, {}, [](const Column& cell) { return cell.box.GetWidth(); });
  for (const Column& cell : cells) {
    const auto overlaps_cell = [&](const Column& column) {
      return OverlapsHorizontally(column.box, cell.box);
    };
    const auto overlap_count = std::ranges::count_if(columns, overlaps_cell);
    if (overlap_count == 0) columns.push_back(cell);
    for (Column& column : columns) {
      if (!overlaps_cell(column)) continue;
      column.has_heading |= cell.has_heading;
      if (overlap_count > 1) continue;
      column.box = column.box.GetUnion(cell.box);
      column.has_body |= cell.has_body;
    }
  }
  std::ranges::sort(columns, {}, [](const Column& column) { return column.box.left; });
  return columns;
}

// A heading need not overlap its values. Where headings and values alternate, they are paired only
// if there is one way to pair all of them.
ColumnLayout FindColumns(std::span<const CellRow> rows) {
  const std::vector<Column> columns = GroupCells(rows);
  const auto can_pair = [&](size_t right_index) {
    const Column &left = columns[right_index - 1], &right = columns[right_index];
    if (left.has_heading == right.has_heading || left.has_body == right.has_body) return false;
    // Labels need no heading. One to their right is theirs only if it can be centered in their
    // cell.
    return right_index > 1 || left.has_heading ||
           (columns.size() > 2 &&
            2 * right.box.GetCenterX() - left.box.left < columns[2].box.left + 1);
  };
  ColumnLayout layout;
  for (size_t begin = 0, end = 1; begin < columns.size(); begin = end++) {
    while (end < columns.size() && can_pair(end)) ++end;
    if (begin == 0 && end % 2 == 1 && !columns[0].has_heading) end = 1;
    const size_t step = (end - begin) % 2 == 0 ? 2 : 1;
    layout.has_ambiguous_heading |= step == 1 && end - begin > 1 && columns[begin].has_heading;
    for (size_t index = begin; index < end; index += step)
      layout.columns.push_back(columns[index].box.GetUnion(columns[index + step - 1].box));
  }
  return layout;
}

// A short heading spans the columns that it overlaps. Other text only overflows the column that it
// overlaps most.
std::vector<size_t> ListSpannedColumns(const Cell& cell, bool is_heading,
                                       const std::vector<Rectangle>& columns) {
  const Rectangle box = GetInnerBounds(cell);
  std::vector<size_t> indexes;
  for (size_t index = 0; index < columns.size(); ++index) {
    if (OverlapsHorizontally(columns[index], box)) indexes.push_back(index);
  }
  constexpr size_t kMaxHeadingWordCount = 6;
  if (is_heading && cell.size() <= 2 && cell[0].size() <= kMaxHeadingWordCount) return indexes;
  return {std::ranges::max(
      indexes, {}, [&](size_t index) { return columns[index].GetIntersection(box).GetWidth(); })};
}

// Headings that almost touch are one cell, with a text object for each column that it spans.
CellRow SplitHeadings(const CellRow& row, const std::vector<Rectangle>& columns) {
  CellRow headings;
  for (const Cell& cell : row) {
    CellRow parts;
    std::vector<size_t> part_columns;
    for (const auto words : SplitTextObjects(cell[0])) {
      parts.push_back({{words.begin(), words.end()}});
      std::ranges::copy(ListSpannedColumns(parts.back(), /*is_heading=*/true, columns),
                        std::back_inserter(part_columns));
    }
    if (cell.size() > 1 || part_columns.size() != parts.size() ||
        std::ranges::adjacent_find(part_columns) != part_columns.end())
      parts = {cell};
    std::ranges::move(parts, std::back_inserter(headings));
  }
  return headings;
}

}  // namespace

bool FitColumns(std::vector<Rectangle>& columns, std::span<const CellRow> rows) {
  if (columns.empty() || rows.empty()) return false;
  const double offset = GetInnerBounds(rows[0][0]).left - columns[0].left;
  for (Rectangle& column : columns) {
    column.left += offset;
    column.right += offset;
  }
  const auto fits_one_column = [&](const Cell& cell) {
    return std::ranges::count_if(columns,
                                 std::bind_front(OverlapsHorizontally, GetInnerBounds(cell))) == 1;
  };
  return std::ranges::all_of(
      rows, [&](const CellRow& row) { return std::ranges::all_of(row, fits_one_column); });
}

ColumnLayout AssignColumns(std::span<const CellRow> rows, std::vector<Rectangle> columns) {
  const bool has_headings = columns.empty();
  ColumnLayout layout =
      has_headings ? FindColumns(rows) : ColumnLayout{.columns = std::move(columns)};
  for (const CellRow& row : rows) {
    std::vector<std::string>& texts = layout.cells.rows.emplace_back(layout.columns.size());
    const bool is_heading = has_headings && &row == rows.data();
    for (const Cell& cell : is_heading ? SplitHeadings(row, layout.columns) : row) {
      for (const size_t index : ListSpannedColumns(cell, is_heading, layout.columns))
        texts[index] += (texts[index].empty() ? "" : " ") + FormatCell(cell);
    }
  }
  return layout;
}

}  // namespace seqsplit
