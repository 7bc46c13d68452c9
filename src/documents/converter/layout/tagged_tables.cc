#include "documents/converter/layout/tagged_tables.h"

#include <cmath>
#include <map>
#include <ranges>

#include "documents/converter/layout/paragraphs.h"
#include "documents/converter/layout/table_columns.h"

namespace seqsplit {
namespace {

using CellsById = std::map<int, Cell>;

// Returns the first of the `span` adjacent `columns`, from `min_index` on, that fit `box` best.
size_t FindFirstColumn(std::span<const Rectangle> columns, const Rectangle& box, size_t span,
                       size_t min_index) {
  if (min_index + span > columns.size()) return min_index;
  return std::ranges::max(
      std::views::iota(min_index, columns.size() - span + 1), {}, [&](size_t index) {
        const Rectangle area = columns[index].GetUnion(columns[index + span - 1]);
        return std::pair(area.GetIntersection(box).GetWidth(),
                         -std::abs(area.GetCenterX() - box.GetCenterX()));
      });
}

// Chromium omits empty cells, so the others need the positions of `columns`. If that is empty,
// returns nothing unless the spans fill `column_count` columns in each row.
std::optional<TableCells> ApplySpans(std::span<const TaggedRow* const> rows, const CellsById& cells,
                                     size_t column_count, std::span<const Rectangle> columns = {}) {
  constexpr size_t kMaxColumnCount = 200;
  if (column_count > kMaxColumnCount) return std::nullopt;
  std::vector<std::map<size_t, int>> ids_by_column(rows.size());
  std::map<int, MergedCellText> texts_by_id;
  for (size_t row = 0; row < rows.size(); ++row) {
    size_t column = 0;
    for (const TaggedCell& cell : rows[row]->cells) {
      if (cells.contains(cell.id))
        column = FindFirstColumn(columns, GetBounds(cells.at(cell.id)), cell.column_span, column);
      while (ids_by_column[row].contains(column)) ++column;
      if (column + cell.column_span > column_count) return std::nullopt;
      if (cells.contains(cell.id)) texts_by_id.emplace(cell.id, FormatCell(cells.at(cell.id)));
      for (size_t index = row; index < std::min(row + cell.row_span, rows.size()); ++index) {
        for (size_t offset = 0; offset < cell.column_span; ++offset)
          ids_by_column[index][column + offset] = cell.id;
        texts_by_id[cell.id].AddPositions(cell.column_span);
      }
      column += cell.column_span;
    }
  }
  TableCells table;
  for (std::map<size_t, int>& ids : ids_by_column) {
    if (columns.empty() && ids.size() != column_count) return std::nullopt;
    std::vector<std::string>& texts = table.rows.emplace_back();
    for (size_t column = 0; column < column_count; ++column)
      texts.push_back(texts_by_id[ids[column]].TakeCopy(table.rows.size()));
  }
  // Spacer columns have no text.
  for (size_t column = table.rows[0].size(); column-- > 0;) {
    if (std::ranges::all_of(table.rows, [&](const auto& texts) { return texts[column].empty(); })) {
      for (auto& texts : table.rows) texts.erase(texts.begin() + column);
    }
  }
  return table;
}

std::vector<Rectangle> FindColumnsWithoutSpans(std::span<const TaggedRow* const> tags,
                                               const CellsById& cells) {
  std::vector<CellRow> rows;
  for (const TaggedRow* tag : tags) {
    CellRow row;
    for (const TaggedCell& cell : tag->cells) {
      if (cell.column_span == 1 && cells.contains(cell.id)) row.push_back(cells.at(cell.id));
    }
    if (!row.empty()) rows.push_back(std::move(row));
  }
  return AssignColumns(rows).columns;
}

// Labels and their values can be typed as the lines of two cells.
bool HasSeveralRows(const CellRow& row) {
  return std::ranges::any_of(row, [&](const Cell& cell) {
    return std::ranges::any_of(row, [&](const Cell& other) {
      return &other != &cell && other.size() > 1 && !IsWrappedParagraph(other) &&
             (HasSeveralValues(cell) || (cell.size() == other.size() && CanBeList(cell)));
    });
  });
}

void FormatTaggedTable(std::span<const TaggedRow* const> tags, const CellsById& cells,
                       std::vector<Word>& words) {
  std::map<long, std::pair<const TaggedRow*, CellRow>> rows_by_top;
  size_t column_count = 0;
  std::set<int> cell_ids;
  std::optional<Rectangle> bounds;
  for (const TaggedRow* tag : tags) {
    CellRow row;
    size_t span_sum = 0;
    double top = HUGE_VAL;
    for (const TaggedCell& cell : tag->cells) {
      span_sum += cell.column_span;
      if (!cells.contains(cell.id)) continue;
      if (!cell_ids.insert(cell.id).second) return;
      const Rectangle box = GetBounds(row.emplace_back(cells.at(cell.id)));
      bounds = bounds.value_or(box).GetUnion(box);
      top = std::min(top, box.top);
    }
    if (row.empty()) continue;
    column_count = std::max(column_count, span_sum);
    // Rows can lie side by side.
    if (HasSeveralRows(row) ||
        !rows_by_top.try_emplace(std::lround(top), tag, std::move(row)).second)
      return;
  }
  const auto is_in_table = [&](const Word& word) { return cell_ids.contains(word.table_cell_id); };
  if (!bounds || cell_ids.size() == rows_by_top.size() ||
      std::ranges::any_of(words, [&](const Word& word) {
        return !is_in_table(word) && bounds->ContainsCenter(word.box);
      })) {
    return;
  }
  std::vector<const TaggedRow*> sorted_tags;
  std::vector<CellRow> rows;
  for (auto& [top, row] : rows_by_top) {
    sorted_tags.push_back(row.first);
    rows.push_back(std::move(row.second));
  }
  std::optional<TableCells> table = ApplySpans(sorted_tags, cells, column_count);
  if (!table) {
    const std::vector<Rectangle> columns = FindColumnsWithoutSpans(sorted_tags, cells);
    if (columns.size() >= column_count)
      table = ApplySpans(sorted_tags, cells, columns.size(), columns);
  }
  if (!table) table = AssignColumns(rows).cells;
  const Word& first_word = rows[0][0][0][0];
  std::erase_if(words, is_in_table);
  words.push_back({.text = FormatTableCells(*table),
                   .box = {bounds->left, bounds->top, bounds->right, first_word.box.bottom},
                   .font_size = first_word.font_size,
                   .draw_index = first_word.draw_index,
                   .is_table = true});
}

}  // namespace

void FormatTaggedTables(PageContent& content) {
  std::map<int, std::vector<Word>> words_by_cell;
  for (const Word& word : content.words) {
    if (word.table_cell_id != 0) words_by_cell[word.table_cell_id].push_back(word);
  }
  CellsById cells;
  for (auto& [id, words] : words_by_cell) cells[id] = GroupRows(std::move(words));
  std::map<int, std::vector<const TaggedRow*>> rows_by_table;
  for (const TaggedRow& row : content.tagged_rows) rows_by_table[row.table_id].push_back(&row);
  for (const auto& [id, rows] : rows_by_table) FormatTaggedTable(rows, cells, content.words);
}

}  // namespace seqsplit
