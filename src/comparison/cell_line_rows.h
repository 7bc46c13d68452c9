#pragma once

#include <string>
#include <string_view>

namespace seqsplit {

// The converter writes the lines of a row's cells as rows only if one cell lists amounts, so an
// edit of one amount can change the order of all words of that row. Returns `text` with each such
// run of rows joined by columns, if `other_text` has an edited copy of it as one row.
std::string JoinCellLineRows(std::string_view text, std::string_view other_text);

}  // namespace seqsplit
