#pragma once

// Prepares the bytes of a mail file for the MIME parser.

#include <array>
#include <optional>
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

// Returns whether the body of `message` has fewer bytes than `content_length`, the value of its
// Content-Length field, with the line ends of either the file or the transport.
bool IsShorterThanContentLength(std::string_view message, size_t content_length);

// Returns whether the last line of the plain `text` is prose without a closing punctuation mark,
// has the length of a wrapped line or is the only one, and is not part of a signature or below one.
bool EndsInsideSentence(std::string_view text);

// Returns `text` with "\n" line ends, and without white space before them.
std::string RemoveLinePadding(std::string_view text);

// Returns whether a line of `text` is the header field of a Base64 or quoted-printable part.
bool HasEncodedMailPart(std::string_view text);

// Returns the offset of a mail's header after a few lines of other text, such as a gateway's
// banner.
std::optional<size_t> FindMailAfterBanner(std::string_view text);

}  // namespace seqsplit
