#pragma once

#include <string_view>

namespace seqsplit {

// Returns whether `value` has a date that `passage` lacks, or a number that `passage` has only with
// the opposite sign. A search for each of its words misses both.
bool HasDateOrSignConflict(std::string_view passage, std::string_view value);

}  // namespace seqsplit
