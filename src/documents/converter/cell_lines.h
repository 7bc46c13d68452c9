#pragma once

#include <span>
#include <string>

namespace seqsplit {

// As FormatTableRow, for cells whose line breaks and empty lines are the author's. If a cell lists
// amounts, each line becomes a row, provided that the cells have equally many short lines.
// Otherwise semicolons separate the amounts, if spaces would be ambiguous.
std::string FormatRowWithLines(std::span<const std::string> cells);

}  // namespace seqsplit
