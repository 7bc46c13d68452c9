#pragma once

// Prepares the bytes of a mail file for the MIME parser.

#include <array>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

inline constexpr std::array<std::string_view, 6> kDisplayedMailFields = {"From", "To",   "Cc",
                                                                         "Bcc",  "Date", "Subject"};

// The name that SplitMailMessages gives to a header line that belongs to no field.
inline constexpr std::string_view kInvalidLineField = "X-Invalid-Line";

// Returns each message of an mbox, or the only message, with a syntactically valid header.
std::vector<std::string> SplitMailMessages(std::string_view bytes);

// Returns `text` with "\n" line ends, and without white space before them.
std::string RemoveLinePadding(std::string_view text);

}  // namespace seqsplit
