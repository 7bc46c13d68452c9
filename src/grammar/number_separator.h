#pragma once

#include <string_view>

namespace seqsplit {

inline bool StartsWithAsciiDigit(std::string_view text) {
  return !text.empty() && text[0] >= '0' && text[0] <= '9';
}

// A response ends with `digits`, and its grammar has rejected `token`. Returns whether a further
// digit would change the number that the model was writing: true for the "." of 975.50 and the "-"
// of 10-15, but false for the "," of 1,250 and for a magnitude such as " million". A "," or "." has
// the meaning that it has after the same digits in `prompt`, or else its English one. False
// inside an identifier of `prompt`, such as a telephone number; unless `is_in_string`, that needs
// nine digits. Stored responses depend on every result.
bool IsNumberTerminator(std::string_view digits, std::string_view token, std::string_view prompt,
                        bool is_in_string);

}  // namespace seqsplit
