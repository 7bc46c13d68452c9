#include "comparison/cell_line_rows.h"

#include <algorithm>
#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// These bound the time for each row.
constexpr size_t kMaxLineCount = 12, kMaxRowByteCount = 400;

using CellKey = std::tuple<size_t, size_t, std::string_view>;  // Column count, index and text.

struct Row {
  std::string_view text;
  std::vector<std::string_view> cells;
};

std::vector<std::string_view> ListRowTexts(std::string_view text) {
  static const TextPattern kRow(R"((?<![^\n\f])\| [^\n\f]*+(?<= \|)(?![^\n]))");
  std::vector<std::string_view> rows;
  for (size_t offset = 0; const auto row = kRow.FindFirstMatch(text, offset);) {
    rows.push_back((*row)[0]);
    offset = rows.back().end() - text.begin();
  }
  return rows;
}

// Returns the `rows` that `other_rows` lack, of at most `max_byte_count` bytes.
std::vector<Row> ParseEditedRows(std::span<const std::string_view> rows,
                                 std::span<const std::string_view> other_rows,
                                 size_t max_byte_count) {
  static const TextPattern kBorder(R"( ?\| ?)");
  const std::set<std::string_view> unedited_rows(other_rows.begin(), other_rows.end());
  std::vector<Row> edited_rows;
  for (const std::string_view text : rows) {
    if (text.size() > max_byte_count || unedited_rows.contains(text)) continue;
    Row row{text, kBorder.SplitText(text)};
    // In a joined row, no word would show which line of a cell is empty.
    const bool has_empty_cell = std::ssize(row.cells) + 1 != std::ranges::count(text, '|');
    if (!has_empty_cell && row.cells.size() > 1) edited_rows.push_back(std::move(row));
  }
  return edited_rows;
}

bool HasDigit(std::string_view text) {
  return text.find_first_of("0123456789") != std::string_view::npos;
}

struct JoinedRow {
  std::string text;
  size_t row_count = 0;
};

// Returns the longest join of the first `rows` that has a column of numbers, and another column
// that is one of `other_cells`. Its `row_count` is 0 if there is none.
JoinedRow JoinFirstRows(std::span<const Row> rows, const std::set<CellKey>& other_cells) {
  JoinedRow result;
  std::vector<std::string> columns(rows[0].cells.begin(), rows[0].cells.end());
  std::vector<bool> has_numbers;
  has_numbers.reserve(columns.size());
  for (const std::string& column : columns) has_numbers.push_back(HasDigit(column));
  for (size_t row_index = 1; row_index < std::min(rows.size(), kMaxLineCount); ++row_index) {
    const Row& row = rows[row_index];
    if (row.text.begin() != rows[row_index - 1].text.end() + 1 ||
        row.cells.size() != columns.size())
      break;
    size_t number_column_count = 0;
    for (size_t index = 0; index < columns.size(); ++index) {
      columns[index].append(" ").append(row.cells[index]);
      has_numbers[index] = has_numbers[index] && HasDigit(row.cells[index]);
      number_column_count += has_numbers[index] ? 1 : 0;
    }
    for (size_t index = 0; index < columns.size(); ++index) {
      if (number_column_count == (has_numbers[index] ? 1 : 0) ||
          !other_cells.contains({columns.size(), index, columns[index]}))
        continue;
      result = {"|", row_index + 1};
      for (const std::string& column : columns) result.text.append(" ").append(column).append(" |");
      break;
    }
  }
  return result;
}

}  // namespace

std::string JoinCellLineRows(std::string_view text, std::string_view other_text) {
  const std::vector<std::string_view> row_texts = ListRowTexts(text);
  const std::vector<std::string_view> other_row_texts = ListRowTexts(other_text);
  std::set<CellKey> other_cells;
  std::set<std::string_view> other_edited_rows;
  for (const Row& row :
       ParseEditedRows(other_row_texts, row_texts, kMaxLineCount * kMaxRowByteCount)) {
    other_edited_rows.insert(row.text);
    for (size_t index = 0; index < row.cells.size(); ++index) {
      if (row.cells[index].contains(' '))
        other_cells.emplace(row.cells.size(), index, row.cells[index]);
    }
  }
  const std::vector<Row> rows = ParseEditedRows(row_texts, other_row_texts, kMaxRowByteCount);
  std::string result;
  const char* copied_end = text.begin();
  for (size_t index = 0; index < rows.size();) {
    const JoinedRow joined = JoinFirstRows(std::span(rows).subspan(index), other_cells);
    // If the words are equal, the division into rows is itself the change.
    if (joined.row_count > 0 && !other_edited_rows.contains(joined.text)) {
      result.append(copied_end, rows[index].text.begin()).append(joined.text);
      copied_end = rows[index + joined.row_count - 1].text.end();
    }
    index += std::max<size_t>(joined.row_count, 1);
  }
  return result.append(copied_end, text.end());
}

}  // namespace seqsplit
