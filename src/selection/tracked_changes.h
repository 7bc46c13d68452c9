#pragma once

// Reads the converter's notation "[deleted: a] [inserted: b]".

#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

// Returns each deletion with its brackets, in order, as views of `text`.
std::vector<std::string_view> ListDeletions(std::string_view text);

// Returns `text` with spaces in place of its deletions and of the brackets and labels of its
// insertions. All other bytes keep their offsets.
std::string AcceptChanges(std::string_view text);

// Replaces each "[comment by NAME: …]" in `text` with spaces. Returns the comments at their
// offsets, with spaces between them.
std::string ExtractComments(std::string& text);

}  // namespace seqsplit
