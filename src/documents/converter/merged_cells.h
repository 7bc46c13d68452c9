#pragma once

// Only borders show the extent of a merged cell. Without them, it reads as one cell with its text
// and further empty ones.

#include <set>
#include <string>
#include <vector>

namespace seqsplit {

// The text of an empty cell that only its fill marks.
inline constexpr char kShadedCellText[] = "[shaded]";

struct TableCells {
  std::vector<std::vector<std::string>> rows;  // Of equal size.
  std::set<size_t> merged_column_indexes;      // Where borders show a cell that spans rows.
};

// Returns one line for each row, without a final line break.
std::string FormatTableCells(const TableCells& table);

// The text of a merged cell, for each row and column that it spans. Repetition is bounded, because
// a form's box of terms can span hundreds of grid positions.
class MergedCellText {
 public:
  explicit MergedCellText(std::string text = {}) : text_(std::move(text)) {}

  bool IsBlank() const { return text_.find_first_not_of(" \t\n\f") == std::string::npos; }
  void MarkShaded() { text_ = kShadedCellText; }

  // Counts grid positions that the cell spans. All calls precede TakeCopy.
  void AddPositions(size_t count) { position_count_ += count; }

  // Returns the text, or "[see merged cell]" once the copies of a long text exceed the bound
  // of the table, or that of the row `row_index`.
  std::string TakeCopy(size_t row_index);

 private:
  std::string text_;
  size_t position_count_ = 0;
  size_t last_row_index_ = 0;
  size_t row_bytes_ = 0, total_bytes_ = 0;  // Of the copies so far.
};

// Returns whether `table`, which has no borders, has an empty cell that can be part of a merged
// one.
bool HasAmbiguousEmptyCell(const TableCells& table);

// `table` continues `previous` after a page break. Returns whether a cell can cross that break. In
// a column of merged cells, repeats the text of such a cell.
bool ContinueMergedCells(const TableCells& previous, TableCells& table);

}  // namespace seqsplit
