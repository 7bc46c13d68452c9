#pragma once

#include <functional>
#include <pugixml.hpp>
#include <string>

namespace seqsplit {

// Returns the rows of the "tbl" element `table`, with its page breaks. `extract_cell` returns the
// text of a "tc" element. A merged cell is repeated in each row and column that it spans.
std::string FormatDocxTable(pugi::xml_node table,
                            const std::function<std::string(pugi::xml_node)>& extract_cell);

}  // namespace seqsplit
