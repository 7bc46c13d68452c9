#include "documents/converter/html/html_table.h"

#include <algorithm>
#include <map>
#include <memory>

#include "documents/converter/cell_lines.h"
#include "documents/converter/merged_cells.h"

namespace seqsplit {
namespace {

// A cell with a table and pages of text is the page's main column.
bool IsPageLayout(const HtmlRow& row) {
  constexpr size_t kMaxDataCellBytes = 4000;
  return row.has_nested_table && std::ranges::any_of(row.cells, [](const HtmlCell& cell) {
           return cell.text.size() > kMaxDataCellBytes;
         });
}

std::string RemoveEmptyCellLines(std::string_view text) {
  std::string result;
  for (const char code : text) {
    result += code;
    if (result.ends_with(kEmptyCellLine) &&
        (result.size() == 2 || result.end()[-3] == '\n' || result.end()[-3] == ' '))
      result.resize(result.size() - 2);
  }
  return result;
}

}  // namespace

std::string FormatHtmlTable(std::span<const HtmlRow> rows) {
  constexpr int kMaxColumnSpan = 1000;
  struct Column {
    std::shared_ptr<MergedCellText> text;
    int remaining_row_count = 0;
  };
  // Otherwise no row gives the columns a meaning.
  const auto has_columns = [](const HtmlRow& row) {
    return row.cells.size() > 1 && !IsPageLayout(row);
  };
  const bool has_data_row = std::ranges::count_if(rows, has_columns) > 1 ||
                            std::ranges::any_of(rows, [&](const HtmlRow& row) {
                              return has_columns(row) && !row.has_nested_table;
                            });
  std::map<const HtmlCell*, std::shared_ptr<MergedCellText>> texts_by_cell;
  ShadedCellFinder shaded_cells;
  for (const HtmlRow& row : rows) {
    shaded_cells.StartRow();
    for (const HtmlCell& cell : row.cells) {
      texts_by_cell[&cell] = std::make_shared<MergedCellText>(
          cell.text.substr(std::min(cell.text.find_first_not_of(" \n"), cell.text.size())));
      if (!cell.is_spacer) shaded_cells.AddCell(texts_by_cell[&cell], cell.fill);
    }
  }
  shaded_cells.MarkCells();
  std::string text;
  std::vector<Column> columns;
  for (const HtmlRow& row : rows) {
    const bool has_spanning_cell =
        std::ranges::any_of(columns, &Column::remaining_row_count) ||
        (has_data_row &&
         std::ranges::any_of(row.cells, [](const HtmlCell& cell) { return cell.row_span != 1; }));
    const bool is_single_cell = row.cells.size() <= 1 && !has_spanning_cell;
    if (row.is_caption || !has_data_row || (IsPageLayout(row) && !has_spanning_cell) ||
        (is_single_cell && (columns.empty() || row.has_nested_table))) {
      for (const HtmlCell& cell : row.cells) text += RemoveEmptyCellLines(cell.text) + "\n";
      continue;
    }
    size_t index = 0;
    for (const HtmlCell& cell : row.cells) {
      while (index < columns.size() && columns[index].remaining_row_count > 0) ++index;
      const size_t end = index + std::clamp(cell.column_span, 1, kMaxColumnSpan);
      columns.resize(std::max(columns.size(), end));
      const Column column{texts_by_cell.at(&cell), cell.row_span == 0
                                                       ? static_cast<int>(rows.size())
                                                       : std::max(cell.row_span, 1)};
      column.text->AddPositions((end - index) * column.remaining_row_count);
      while (index < end) columns[index++] = column;
    }
    std::vector<std::string> cells;
    for (Column& column : columns) {
      cells.push_back(column.text ? column.text->TakeCopy(&row - rows.data()) : "");
      if (--column.remaining_row_count <= 0 || row.ends_group) column = {};
    }
    text += FormatRowWithLines(cells);
  }
  return text;
}

}  // namespace seqsplit
