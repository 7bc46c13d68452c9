#include "documents/converter/layout/unruled_rows.h"

#include <numeric>
#include <set>

#include "documents/converter/layout/table_cells.h"

namespace seqsplit {
namespace {

std::set<size_t> ListFilledCells(const CellLine& line) {
  std::set<size_t> indexes;
  for (size_t index = 0; index < line.size(); ++index) {
    if (!line[index].empty()) indexes.insert(index);
  }
  return indexes;
}

bool HasLabeledNumber(const CellLine& line) {
  return !line[0].empty() && std::any_of(line.begin() + 1, line.end(), [](const TextRow& cell) {
    return cell.size() == 1 && cell[0].text.find_first_of("0123456789") != std::string::npos;
  });
}

// Returns the lines of each column, which can be none.
CellRow StackLines(std::span<const CellLine> lines) {
  CellRow cells(lines[0].size());
  for (const CellLine& line : lines) {
    for (const size_t index : ListFilledCells(line)) cells[index].push_back(line[index]);
  }
  return cells;
}

// Returns whether the tags, or sentences that run through its cells, make `lines` one row.
bool IsOneRow(std::span<const CellLine> lines) {
  const CellRow cells = StackLines(lines);
  const auto is_one_cell = [](const Cell& cell) {
    return cell.size() < 2 || AreInSameCell(cell[0][0], cell.back()[0]);
  };
  return IsSpannedByParagraph(cells) ||
         (std::ranges::none_of(cells, HasSeveralValues) && std::ranges::all_of(cells, is_one_cell));
}

// Returns whether the first column starts below a value, but all columns are drawn one after
// another, as the cells of a row with a label at the middle or bottom are.
bool HasLoweredLabel(std::span<const CellLine> lines) {
  constexpr size_t kMaxLabelLineCount = 2;
  CellRow cells = StackLines(lines);
  const auto is_amount = [](const TextRow& cell) { return !cell.empty() && ParseAmountUnit(cell); };
  if (!lines[0][0].empty() || cells[0].empty() || cells[0].size() > kMaxLabelLineCount)
    return false;
  // A label's colon, or a column's later amount, shows that the first line can be a heading.
  bool can_start_with_heading = cells[0][0].back().text.ends_with(':');
  for (size_t index = 1; index < cells.size(); ++index)
    can_start_with_heading |=
        !lines[0][index].empty() && std::ranges::any_of(cells[index], is_amount);
  if (can_start_with_heading && std::ranges::none_of(lines[0], is_amount)) return false;
  std::erase_if(cells, [](const Cell& cell) { return cell.empty(); });
  return std::ranges::adjacent_find(cells, [](const Cell& left, const Cell& right) {
           return GetDrawRange(left).second >= GetDrawRange(right).first;
         }) == cells.end();
}

// Returns whether the text of `cell` can continue that of `previous`, the line above it.
bool CanContinueCell(const TextRow& previous, const TextRow& cell, double cell_width) {
  if (previous.empty() || cell.empty()) return false;
  const double padding = 1.5 * cell[0].font_size;
  return StartsInLowerCase(cell) ||
         GetBounds(previous).GetWidth() + cell[0].box.GetWidth() + padding > cell_width;
}

}  // namespace

std::vector<size_t> FindRowStarts(std::span<const CellLine> lines,
                                  std::span<const double> cell_widths, bool is_only_body) {
  std::vector<size_t> starts = {0};
  if (cell_widths.size() < 2 || lines.size() < 2 || IsOneRow(lines) || HasLoweredLabel(lines))
    return starts;
  if (is_only_body && std::ranges::count_if(lines, HasLabeledNumber) >= 2) {
    starts.resize(lines.size());
    std::iota(starts.begin(), starts.end(), 0);
    return starts;
  }
  std::vector<std::set<size_t>> filled_cells_by_row = {ListFilledCells(lines[0])};
  int last_draw_index = 0;
  for (size_t index = 1; index < lines.size(); ++index) {
    const CellLine &line = lines[index], &previous = lines[index - 1],
                   &first = lines[starts.back()];
    last_draw_index = std::max(last_draw_index, GetDrawRange(previous).second);
    const auto [first_draw_index, line_draw_index] = GetDrawRange(line);
    size_t continued_count = 0;
    for (size_t cell = 0; cell < line.size(); ++cell)
      continued_count += CanContinueCell(previous[cell], line[cell], cell_widths[cell]);
    const std::set<size_t> filled_cells = ListFilledCells(line);
    const size_t filled_count = filled_cells.size();
    // A producer draws all lines of a cell before the next cell, so a line that is drawn after the
    // cells to its right is another row.
    const std::set<size_t>& row_cells = filled_cells_by_row.back();
    // A cell that is aligned at the bottom starts beside the last line of the cell to its left.
    const bool completes_row =
        row_cells.size() >= 2 && *filled_cells.rbegin() > *row_cells.rbegin();
    const bool is_drawn_as_row =
        first_draw_index > last_draw_index &&
        ((continued_count == 0 && !completes_row) || *filled_cells.begin() < *row_cells.rbegin()) &&
        !(std::ranges::any_of(line, StartsInLowerCase) && continued_count == filled_count &&
          !std::ranges::any_of(first, StartsInLowerCase));
    const bool is_draw_order_unknown = line_draw_index == 0 && last_draw_index == 0;
    const bool resembles_row =
        continued_count == 0 && ((HasLabeledNumber(line) && HasLabeledNumber(first)) ||
                                 (filled_count == line.size() && lines.size() >= 3 &&
                                  (filled_count >= 3 || is_draw_order_unknown)));
    if (is_drawn_as_row || (resembles_row && filled_cells_by_row.back().size() >= 2)) {
      starts.push_back(index);
      filled_cells_by_row.emplace_back();
    }
    filled_cells_by_row.back().insert(filled_cells.begin(), filled_cells.end());
  }
  const auto has_several_cells = [](const std::set<size_t>& cells) { return cells.size() >= 2; };
  if (std::ranges::count_if(filled_cells_by_row, has_several_cells) < 2) starts.resize(1);
  return starts;
}

}  // namespace seqsplit
