#include "documents/converter/layout/aligned_tables.h"

#include <cctype>
#include <climits>
#include <cmath>
#include <functional>
#include <utility>

#include "documents/converter/layout/paragraphs.h"
#include "documents/converter/markup.h"
#include "documents/converter/merged_cells.h"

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

struct Column {
  Rectangle box;
  bool has_heading = false;
  bool has_body = false;
};

using Cell = std::vector<TextRow>;

bool OverlapsHorizontally(const Rectangle& first, const Rectangle& second) {
  return first.GetIntersection(second).GetWidth() >= 0;
}

bool AreDisjoint(std::span<const Rectangle> columns) {
  return std::ranges::adjacent_find(columns, [](const Rectangle& left, const Rectangle& right) {
           return left.right >= right.left;
         }) == columns.end();
}

// If each row has as many segments as the first, their order gives their columns. Returns none
// otherwise.
std::vector<Rectangle> FindCompleteColumns(std::span<const Segment> segments) {
  const size_t column_count = std::ranges::count(segments, 0, &Segment::row_index);
  if (segments.size() % column_count != 0) return {};
  std::vector<Rectangle> columns;
  for (size_t index = 0; index < segments.size(); ++index) {
    if (segments[index].row_index != index / column_count) return {};
    if (index < column_count) columns.push_back(segments[index].box);
    columns[index % column_count] = columns[index % column_count].GetUnion(segments[index].box);
  }
  return AreDisjoint(columns) ? columns : std::vector<Rectangle>();
}

// Returns the columns that result if each of `headings` is centered in its cell, and `anchor_edge`
// is the edge after the first `anchor` of them. Returns none unless each of `bodies` is then
// aligned in a cell of its own, or is a column of labels before them.
std::vector<Rectangle> FitCenteredHeadings(std::vector<Rectangle> headings,
                                           std::span<const Column> bodies, size_t anchor,
                                           double anchor_edge, double font_size) {
  const double tolerance = 2.5 * font_size;  // Twice the padding of a cell.
  std::vector<double> edges = {anchor_edge};
  for (size_t index = anchor; index-- > 0;) edges[0] = 2 * headings[index].GetCenterX() - edges[0];
  for (const Rectangle& heading : headings) {
    if (edges.back() > std::min(heading.left + tolerance, heading.GetCenterX())) return {};
    edges.push_back(2 * heading.GetCenterX() - edges.back());
  }
  std::vector<Rectangle> columns = std::move(headings);
  const bool has_labels = bodies[0].box.GetCenterX() < edges[0];
  // With both labels and an empty column, headings of another alignment fit by chance.
  if (has_labels && bodies.size() <= columns.size()) return {};
  size_t next_index = 0;
  for (const Column& body : bodies.subspan(has_labels ? 1 : 0)) {
    const Rectangle& box = body.box;
    const size_t index = std::ranges::upper_bound(edges, box.GetCenterX()) - edges.begin() - 1;
    if (index >= columns.size() || index < next_index ||
        (std::min(std::abs(box.left - edges[index]), std::abs(box.right - edges[index + 1])) >
             tolerance &&
         std::abs(box.GetCenterX() - columns[index].GetCenterX()) > kAlignmentTolerance)) {
      return {};
    }
    // A heading at the edge of values of another width is not centered.
    if (std::min(std::abs(box.left - columns[index].left),
                 std::abs(box.right - columns[index].right)) < 0.1 &&
        std::abs(box.GetWidth() - columns[index].GetWidth()) > 2 * kAlignmentTolerance) {
      return {};
    }
    next_index = index + 1;
    columns[index] = columns[index].GetUnion(box);
  }
  if (has_labels) columns.insert(columns.begin(), bodies[0].box);
  return AreDisjoint(columns) ? columns : std::vector<Rectangle>();
}

// The narrowest segments define the columns, so that a wider one can span several.
std::vector<Column> GroupSegments(std::vector<Segment> segments) {
  std::ranges::stable_sort(segments, {},
                           [](const Segment& segment) { return segment.box.GetWidth(); });
  std::vector<Column> columns;
  for (const Segment& segment : segments) {
    const auto overlaps = [&](const Column& column) {
      return OverlapsHorizontally(column.box, segment.box);
    };
    const auto overlap_count = std::ranges::count_if(columns, overlaps);
    if (overlap_count == 0) columns.push_back({segment.box});
    for (Column& column : columns) {
      if (!overlaps(column)) continue;
      if (overlap_count <= 1) column.box = column.box.GetUnion(segment.box);
      (segment.row_index == 0 ? column.has_heading : column.has_body) = true;
    }
  }
  std::ranges::sort(columns, {}, [](const Column& column) { return column.box.left; });
  return columns;
}

// A centered heading need not overlap its left-aligned or right-aligned values. The outer edge of
// one column of values and the centers of the headings then determine all cells.
std::vector<Rectangle> FindCenteredColumns(std::span<const Segment> segments) {
  std::vector<Rectangle> headings;
  for (const Segment& segment : segments) {
    if (segment.row_index == 0) headings.push_back(segment.box);
  }
  const std::vector<Column> bodies =
      GroupSegments({segments.begin() + std::ssize(headings), segments.end()});
  for (const Column& body : bodies) {
    if (std::ranges::any_of(headings, [&](const Rectangle& heading) {
          return std::abs(heading.GetCenterX() - body.box.GetCenterX()) < kAlignmentTolerance;
        }))
      continue;
    const size_t anchor =
        std::ranges::lower_bound(headings, body.box.GetCenterX(), {}, &Rectangle::GetCenterX) -
        headings.begin();
    for (const double edge : {body.box.left, body.box.right}) {
      std::vector<Rectangle> columns =
          FitCenteredHeadings(headings, bodies, anchor, edge, segments[0].words[0].font_size);
      if (!columns.empty()) return columns;
    }
  }
  return {};
}

std::vector<Rectangle> FindColumns(const std::vector<Segment>& segments) {
  std::vector<Column> columns = GroupSegments(segments);
  if (!std::ranges::all_of(columns, &Column::has_heading)) {
    // Without a heading above the labels, an empty column would make the rows seem complete.
    if (auto complete_columns = FindCompleteColumns(segments);
        !complete_columns.empty() && columns[0].has_heading && columns[0].has_body)
      return complete_columns;
    std::vector<Rectangle> centered_columns = FindCenteredColumns(segments);
    if (!centered_columns.empty() && centered_columns.size() < columns.size())
      return centered_columns;
  }
  // A left-aligned heading need not overlap its right-aligned or centered values.
  for (auto column = columns.begin(); column + 1 < columns.end(); ++column) {
    if (!column->has_body && !column[1].has_heading) {
      column->box = column->box.GetUnion(column[1].box);
      columns.erase(column + 1);
    }
  }
  std::vector<Rectangle> boxes(columns.size());
  std::ranges::transform(columns, boxes.begin(), &Column::box);
  return boxes;
}

// Moves `columns` to the first segment. Returns whether each segment then lies in exactly one.
bool FitColumns(std::vector<Rectangle>& columns, const std::vector<Segment>& segments) {
  if (columns.empty() || segments.empty()) return false;
  const double offset = segments[0].box.left - columns[0].left;
  for (Rectangle& column : columns) {
    column.left += offset;
    column.right += offset;
  }
  return std::ranges::all_of(segments, [&](const Segment& segment) {
    return std::ranges::count_if(columns, std::bind_front(OverlapsHorizontally, segment.box)) == 1;
  });
}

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

// A segment spans the columns that it overlaps if it is a heading or is centered on them. Otherwise
// it only overflows the column that it overlaps most.
std::vector<size_t> ListSpannedColumns(const Segment& segment,
                                       const std::vector<Rectangle>& columns) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < columns.size(); ++index) {
    if (OverlapsHorizontally(columns[index], segment.box)) indexes.push_back(index);
  }
  const Rectangle span = columns[indexes.front()].GetUnion(columns[indexes.back()]);
  const bool is_centered =
      segment.box.GetWidth() < 0.9 * span.GetWidth() &&
      std::abs(span.GetCenterX() - segment.box.GetCenterX()) < segment.words[0].font_size;
  if (segment.row_index == 0 || is_centered) {
    return indexes;
  }
  return {std::ranges::max(indexes, {}, [&](size_t index) {
    return columns[index].GetIntersection(segment.box).GetWidth();
  })};
}

// Returns whether two adjacent columns are drawn a row at a time. A table beside them is drawn
// later, as if it were a further cell.
bool HasRowwiseColumns(const std::vector<Cell>& cells, const std::vector<Cell>& next) {
  std::vector<std::pair<int, int>> draw_indexes;  // Of the upper and the lower line.
  for (size_t column = 0; column < cells.size(); ++column) {
    if (!cells[column].empty() && !next[column].empty())
      draw_indexes.emplace_back(cells[column].back()[0].draw_index, next[column][0][0].draw_index);
  }
  return std::ranges::adjacent_find(draw_indexes, [](const auto& left, const auto& right) {
           return left.first < right.first && right.first < left.second &&
                  left.second < right.second;
         }) != draw_indexes.end();
}

// Returns whether `next` holds further lines of the cells of `cells`.
bool ContinuesCells(const std::vector<Cell>& cells, const std::vector<Cell>& next) {
  int last_draw_index = 0, next_draw_index = INT_MAX;
  bool has_finished_cell = false, has_lower_case = false, has_other_start = false;
  for (size_t column = 0; column < cells.size(); ++column) {
    if (!cells[column].empty())
      last_draw_index = std::max(last_draw_index, cells[column].back()[0].draw_index);
    has_finished_cell |= next[column].empty() && !cells[column].empty();
    if (next[column].empty()) continue;
    const Word& word = next[column][0][0];
    if (!cells[column].empty() &&
        word.box.bottom - cells[column].back()[0].box.bottom > 1.6 * word.font_size) {
      return false;
    }
    if (cells[column].empty()) return false;
    next_draw_index = std::min(next_draw_index, word.draw_index);
    (std::islower(static_cast<unsigned char>(word.text[0])) ? has_lower_case : has_other_start) =
        true;
  }
  if (next_draw_index < last_draw_index && !HasRowwiseColumns(cells, next))
    return has_finished_cell || has_lower_case;
  return has_finished_cell && !has_other_start;
}

std::vector<std::string> FormatCells(const std::vector<Cell>& cells) {
  std::vector<std::string> texts;
  texts.reserve(cells.size());
  for (const Cell& cell : cells) texts.push_back(JoinParagraphs(FormatLines(cell)));
  return texts;
}

}  // namespace

AlignedTable FormatAlignedTable(std::span<const TextRow> rows,
                                std::vector<Rectangle> continued_columns) {
  std::vector<Segment> segments;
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
    if ((parts.size() > 1 && !is_clause) || extends_table) row_count = index + 1;
  }
  std::erase_if(segments, [&](const Segment& segment) { return segment.row_index >= row_count; });
  std::vector<Rectangle> columns = std::move(continued_columns);
  if (!FitColumns(columns, segments)) {
    // A table's first row can end a page.
    const bool is_lone_row = row_count == 1 && SplitRow(rows[0], 3).size() >= 3 &&
                             segments[0].words.back().typed_space_width < rows[0][0].font_size;
    if (!is_lone_row && (row_count < 2 || !AreSegmentsAligned(segments))) return {};
    columns = FindColumns(segments);
  }
  std::vector<std::vector<Cell>> grid(row_count, std::vector<Cell>(columns.size()));
  for (const Segment& segment : segments) {
    for (const size_t column : ListSpannedColumns(segment, columns)) {
      Cell& cell = grid[segment.row_index][column];
      cell.resize(1);
      cell[0].insert(cell[0].end(), segment.words.begin(), segment.words.end());
    }
  }
  TableCells table;
  std::vector<Cell> cells = grid[0];
  for (size_t index = 1; index < row_count; ++index) {
    if (!ContinuesCells(cells, grid[index])) {
      table.rows.push_back(FormatCells(std::exchange(cells, grid[index])));
      continue;
    }
    for (size_t column = 0; column < columns.size(); ++column) {
      std::ranges::move(grid[index][column], std::back_inserter(cells[column]));
    }
  }
  table.rows.push_back(FormatCells(cells));
  std::string text;
  for (const auto& row : table.rows) text += FormatTableRow(row);
  text.pop_back();
  return {std::move(text), row_count, std::move(columns), HasAmbiguousEmptyCell(table)};
}

}  // namespace seqsplit
