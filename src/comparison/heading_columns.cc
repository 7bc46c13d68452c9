#include "comparison/heading_columns.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

namespace seqsplit {
namespace {

constexpr int kMinColumnCount = 3, kMaxColumnCount = INT8_MAX;

struct Cell {
  ComparedWord* first_word;
  int column;  // From 1.
};

struct Row {
  std::vector<Cell> cells;  // Those with text. Not empty.
  int column_count = 0;
  size_t hash = 0;  // Of the words, and of where each cell starts.
  bool has_borders = false;
};

Row ParseRow(std::span<ComparedWord> line) {
  Row row{.has_borders = line[0].is_in_table};
  int border_count = 0;
  for (ComparedWord& word : line) {
    if (row.has_borders && word.text == "|") {
      ++border_count;
      continue;
    }
    const int column = row.has_borders ? border_count : word.tab_column;
    if (column > 0 && (row.cells.empty() || row.cells.back().column != column))
      row.cells.push_back({&word, column});
    boost::hash_combine(row.hash, std::pair(word.key, row.cells.size()));
  }
  if (!row.cells.empty())
    row.column_count = row.has_borders ? border_count - 1 : row.cells.back().column;
  return row;
}

// Only its first cell can be empty. Several tabs between headings are padding.
bool CanBeHeading(const Row& row) {
  return row.column_count >= kMinColumnCount && row.column_count <= kMaxColumnCount &&
         row.cells.size() > 1 && row.cells.back().column == row.column_count &&
         row.cells[0].column + std::ssize(row.cells) - 1 == row.column_count;
}

void MarkTable(std::span<const Row> rows) {
  const auto heading = std::ranges::find_if(rows, CanBeHeading);
  if (heading == rows.end()) return;
  rows = {heading + 1, rows.end()};
  // More tabs than the heading has are padding too.
  if (std::ranges::any_of(rows,
                          [&](const Row& row) { return row.column_count > heading->column_count; }))
    return;
  const int first_column = heading->cells[0].column;
  for (const Row& row : rows) {
    // A tab before a label can be its indentation.
    if (row.cells[0].column > first_column ||
        (row.has_borders && row.column_count != heading->column_count))
      continue;
    for (size_t index = 1; index < row.cells.size(); ++index) {
      const auto [word, column] = row.cells[index];
      word->heading_hash = heading->hash % UINT16_MAX + 1;
      word->heading_column = static_cast<int8_t>(column - first_column);
    }
  }
}

}  // namespace

void MarkHeadingColumns(std::span<ComparedWord> words) {
  std::vector<Row> table;
  for (size_t begin = 0, end = 1; begin < words.size(); begin = end++) {
    while (end < words.size() && words[end].separator < Separator::kWrappedLine) ++end;
    Row row = ParseRow(words.subspan(begin, end - begin));
    if (!table.empty() &&
        (row.has_borders != table[0].has_borders || (!row.has_borders && row.cells.empty()))) {
      MarkTable(table);
      table.clear();
    }
    if (!row.cells.empty()) table.push_back(std::move(row));
  }
  MarkTable(table);
}

}  // namespace seqsplit
