#pragma once

#include <span>
#include <string>

#include "documents/converter/layout/text_rows.h"

namespace seqsplit {

struct AlignedTable {
  std::string text;
  size_t row_count = 0;  // Of the input. 0 if it does not start with a table.
  std::vector<Rectangle> columns;
  bool has_ambiguous_cell = false;     // See merged_cells.h.
  bool has_ambiguous_heading = false;  // See table_columns.h.
  bool has_ambiguous_label = false;    // A scan's line without a label can belong to the next one.
};

// Returns whether the gaps of `rows[index]` are equal spaces that stretch it to both edges of
// the prose around it.
bool IsJustifiedLine(std::span<const TextRow> rows, size_t index);

// Formats the table at the start of `rows`, whose columns only white space separates. If it
// continues a table of the previous page or column, `continued_columns` has the columns of that.
AlignedTable FormatAlignedTable(std::span<const TextRow> rows,
                                std::vector<Rectangle> continued_columns);

}  // namespace seqsplit
