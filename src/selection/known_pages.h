#pragma once

#include <algorithm>
#include <string_view>

namespace seqsplit {

struct PageCapacity {
  size_t byte_count;
  int line_count;
};
inline constexpr PageCapacity kOrdinaryPage{4000, 60}, kSmallPrintPage{12'000, 100};

// A text without page breaks is one page only if it fits on one. A Word file from LibreOffice, a
// mail and a text file record none.
inline bool HasKnownPages(std::string_view text, PageCapacity capacity) {
  return text.contains('\f') || (text.size() <= capacity.byte_count &&
                                 std::ranges::count(text, '\n') <= capacity.line_count);
}

}  // namespace seqsplit
