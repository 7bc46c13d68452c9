#include "documents/converter/merged_cells.h"

#include <algorithm>
#include <string_view>

namespace seqsplit {
namespace {

constexpr size_t kMaxShortCellBytes = 80;
constexpr size_t kMaxValueBytes = 30;
constexpr size_t kMaxRepeatedBytes = 2000;

// An empty cell in a column of check marks means "no".
bool HasCheckMarks(const TableCells& table, size_t column) {
  static const std::set<std::string_view> kMarks = {"x", "X", "✓", "✔", "√", "•", "●", "☒", "☑"};
  return std::ranges::any_of(table.rows,
                             [&](const auto& row) { return kMarks.contains(row[column]); });
}

}  // namespace

std::string MergedCellText::TakeCopy() {
  const size_t repeated_bytes = copy_count_++ * text_.size();
  return text_.size() <= kMaxShortCellBytes || repeated_bytes <= kMaxRepeatedBytes
             ? text_
             : "[see merged cell]";
}

bool HasAmbiguousEmptyCell(const TableCells& table) {
  const auto& rows = table.rows;
  // A list of definitions has two columns and no values, and a signature block has no two complete
  // rows.
  const auto is_complete = [](const std::vector<std::string>& row) {
    return std::none_of(row.begin() + 1, row.end(), [](const auto& cell) { return cell.empty(); });
  };
  const auto has_value = [](const std::vector<std::string>& row) {
    return row[1].empty() || (row[1].size() <= kMaxValueBytes &&
                              row[1].find_first_of("0123456789") != std::string::npos);
  };
  if (rows.size() < 3 || rows[0].size() < 2 ||
      (rows[0].size() == 2 && !std::all_of(rows.begin() + 1, rows.end(), has_value)) ||
      std::ranges::count_if(rows, is_complete) < 2)
    return false;
  for (size_t column = 0; column < rows[0].size(); ++column) {
    const auto is_empty = [&](const auto& row) { return row[column].empty(); };
    // The first column needs no heading.
    if (std::any_of(rows.begin() + (column == 0), rows.end(), is_empty) &&
        !HasCheckMarks(table, column))
      return true;
  }
  return false;
}

bool ContinueMergedCells(const TableCells& previous, TableCells& table) {
  // Skips the repeated headings.
  const auto first_row = std::ranges::mismatch(table.rows, previous.rows).in1;
  if (first_row == table.rows.end()) return false;
  bool is_ambiguous = false;
  for (size_t column = 0; column < first_row->size(); ++column) {
    const std::string& previous_text = previous.rows.back()[column];
    if (previous_text.empty() == (*first_row)[column].empty() || HasCheckMarks(previous, column) ||
        HasCheckMarks(table, column)) {
      continue;
    }
    is_ambiguous = true;
    const auto is_empty = [&](const auto& row) { return row[column].empty(); };
    const auto end_row = std::find_if_not(first_row, table.rows.end(), is_empty);
    if ((previous.merged_column_indexes.contains(column) ||
         table.merged_column_indexes.contains(column)) &&
        std::none_of(previous.rows.begin() + 1, previous.rows.end(), is_empty) &&
        std::none_of(end_row, table.rows.end(), is_empty)) {
      for (auto row = first_row; row != end_row; ++row) (*row)[column] = previous_text;
    }
  }
  return is_ambiguous;
}

}  // namespace seqsplit
