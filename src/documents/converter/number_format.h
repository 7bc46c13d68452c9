#pragma once

#include <string>
#include <string_view>

namespace seqsplit {

// Returns `number` in `format`, a value of ST_NumberFormat (ECMA-376, Part 1, 17.18.59) such as
// "lowerRoman". Formats of other scripts, and numbers outside a format's range, give decimal.
std::string FormatListNumber(int number, std::string_view format);

}  // namespace seqsplit
