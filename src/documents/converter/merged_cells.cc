#include "documents/converter/merged_cells.h"

#include <algorithm>
#include <boost/algorithm/string/erase.hpp>
#include <ranges>
#include <regex>
#include <string_view>
#include <utility>

#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxShortCellBytes = 80;
constexpr size_t kMaxValueBytes = 40;
// A cell that exceeds both is the text box of a form or a page layout, and no value of its rows.
constexpr size_t kMaxDataCellBytes = 400, kMaxDataCellPositionCount = 20;
constexpr size_t kMaxRepeatedDataBytes = 100'000, kMaxRepeatedLayoutBytes = 2000;

// An empty cell in a column of check marks means "no".
bool HasCheckMarks(const TableCells& table, size_t column) {
  static const std::set<std::string_view> kMarks = {"x", "X", "✓", "✔", "√", "•", "●", "☒", "☑"};
  return std::ranges::any_of(table.rows,
                             [&](const auto& row) { return kMarks.contains(row[column]); });
}

}  // namespace

std::string FormatTableCells(const TableCells& table) {
  std::string text;
  for (const auto& row : table.rows) text += FormatTableRow(row);
  text.pop_back();
  return text;
}

std::string MergedCellText::TakeCopy(size_t row_index) {
  if (std::exchange(last_row_index_, row_index) != row_index) row_bytes_ = 0;
  const bool is_data =
      text_.size() <= kMaxDataCellBytes || position_count_ <= kMaxDataCellPositionCount;
  if (text_.size() > kMaxShortCellBytes &&
      (row_bytes_ > kMaxRepeatedLayoutBytes ||
       total_bytes_ > (is_data ? kMaxRepeatedDataBytes : kMaxRepeatedLayoutBytes))) {
    return "[see merged cell]";
  }
  row_bytes_ += text_.size();
  total_bytes_ += text_.size();
  return text_;
}

bool MergedCellText::IsBlank() const {
  return boost::erase_all_copy(text_, "\u00A0").find_first_not_of(" \t\n\f") == std::string::npos;
}

void ShadedCellFinder::AddCell(std::shared_ptr<MergedCellText> cell,
                               const std::optional<std::string>& fill) {
  if (fill != label_fill_) label_fill_.reset();
  if (!has_label_) {
    has_label_ = !cell->IsBlank();
    label_fill_ = fill;
  } else if (!label_fill_ && cell->IsBlank()) {
    has_blank_cell_ |= !fill;
    if (fill) shaded_cells_.push_back(std::move(cell));
  }
}

void ShadedCellFinder::MarkCells() const {
  if (has_blank_cell_) std::ranges::for_each(shaded_cells_, &MergedCellText::MarkShaded);
}

bool HasAmbiguousEmptyCell(const TableCells& table) {
  const auto& rows = table.rows;
  // A list of definitions has two columns and long texts.
  const auto has_value = [](const std::vector<std::string>& row) {
    return row[1].size() <= kMaxValueBytes;
  };
  if (rows.size() < 3 || rows[0].size() < 2 ||
      (rows[0].size() == 2 && 3 * std::ranges::count_if(rows, has_value) < 2 * std::ssize(rows)))
    return false;
  // Addresses and fields that are only aligned have no row of headings. The first column needs
  // none.
  if (std::count(rows[0].begin() + 1, rows[0].end(), "") > 0) return false;
  static const std::regex kTotal("total|balance", std::regex::icase);
  int complete_count = 0, ambiguous_count = 0;
  for (const std::vector<std::string>& row : rows | std::views::drop(1)) {
    const size_t empty_count = std::ranges::count(row, "");
    complete_count += empty_count == 0;
    // A subheading, the rest of a wrapped cell and a total are merged with nothing.
    if ((row.size() > 2 && empty_count + 1 == row.size()) ||
        std::ranges::any_of(row, [](const std::string& text) {
          return text.size() <= kMaxValueBytes && std::regex_search(text, kTotal);
        }))
      continue;
    ambiguous_count += std::ranges::any_of(
        std::views::iota(size_t{0}, row.size()),
        [&](size_t column) { return row[column].empty() && !HasCheckMarks(table, column); });
  }
  return complete_count > 0 && ambiguous_count > 0;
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
