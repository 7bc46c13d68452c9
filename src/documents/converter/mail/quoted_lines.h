#pragma once

#include <string>
#include <string_view>

namespace seqsplit {

// Divides each line of `body` that starts with ">" and is longer than a passage can be into lines
// with that marker, so that no passage of it reads as the sender's own words.
std::string WrapQuotedLines(std::string_view body);

}  // namespace seqsplit
