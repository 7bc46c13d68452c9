#pragma once

#include "documents/converter/layout/table_cells.h"

namespace seqsplit {

// Returns the rows of a table without rules or tags. Each of its printed `lines` is a row, unless
// the order of drawing, the spacing or a wrapped sentence shows that several form one.
std::vector<CellRow> JoinWrappedRows(std::span<const CellRow> lines);

}  // namespace seqsplit
