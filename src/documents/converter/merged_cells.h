#pragma once

// Only borders show the extent of a merged cell. Without them, it reads as one cell with its text
// and further empty ones.

#include <memory>
#include <optional>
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

  bool IsBlank() const;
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

// Finds the empty cells of a table that only their fill marks, as in a schedule. A fill that
// continues that of the row's label, or that all empty cells have, is a style.
class ShadedCellFinder {
 public:
  void StartRow() { has_label_ = false; }

  // `fill` identifies the color of `cell`, and has no value if that is not shaded.
  void AddCell(std::shared_ptr<MergedCellText> cell, const std::optional<std::string>& fill);

  // Marks the cells that were found. Call it after all calls of AddCell.
  void MarkCells() const;

 private:
  std::vector<std::shared_ptr<MergedCellText>> shaded_cells_;
  std::optional<std::string> label_fill_;  // No value once a later cell of the row has another.
  bool has_label_ = false, has_blank_cell_ = false;
};

// Returns whether `table`, which has no borders, has an empty cell that can be part of a merged
// one.
bool HasAmbiguousEmptyCell(const TableCells& table);

// `table` continues `previous` after a page break. Returns whether a cell can cross that break. In
// a column of merged cells, repeats the text of such a cell.
bool ContinueMergedCells(const TableCells& previous, TableCells& table);

}  // namespace seqsplit
