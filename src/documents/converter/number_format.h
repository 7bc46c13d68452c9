#pragma once

#include <string>
#include <string_view>

namespace seqsplit {

// Returns `number` in `format`, a value of ST_NumberFormat (ECMA-376, Part 1, 17.18.59) such as
// "lowerRoman". An unknown format, and numbers outside a format's range, give decimal.
std::string FormatListNumber(int number, std::string_view format);

// Returns the format whose first number is `first_number`: 'a', 'A', 'i', 'I', or else decimal.
const char* GetFormatOfFirstNumber(char first_number);

}  // namespace seqsplit
