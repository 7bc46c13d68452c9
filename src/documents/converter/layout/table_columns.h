#pragma once

#include "documents/converter/layout/table_cells.h"
#include "documents/converter/merged_cells.h"

namespace seqsplit {

struct ColumnLayout {
  TableCells cells;
  std::vector<Rectangle> columns;
  // Values lie between two headings, and have a column of their own.
  bool has_ambiguous_heading = false;
};

// Moves `columns` to the first cell of `rows`. Returns whether each cell then lies in exactly one.
bool FitColumns(std::vector<Rectangle>& columns, std::span<const CellRow> rows);

// Assigns the cells of `rows` to `columns` by position. Finds the columns if `columns` is empty.
ColumnLayout AssignColumns(std::span<const CellRow> rows, std::vector<Rectangle> columns = {});

}  // namespace seqsplit
