#pragma once

// Some tables have rules between their columns, but none between the rows of their body.

#include <span>
#include <vector>

#include "documents/converter/layout/text_rows.h"

namespace seqsplit {

// The words of one line of text in each cell. An element can be empty.
using CellLine = std::vector<TextRow>;

// `lines` lie between two horizontal rules, in cells of `cell_widths`. Returns the indexes of the
// lines that start a row of the table: only 0 if they are the wrapped lines of one row.
// `is_only_body` is whether the table has no other rows than a heading and a total.
std::vector<size_t> FindRowStarts(std::span<const CellLine> lines,
                                  std::span<const double> cell_widths, bool is_only_body);

}  // namespace seqsplit
