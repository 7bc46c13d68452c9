#pragma once

#include <set>
#include <span>
#include <string>
#include <string_view>

namespace seqsplit {

struct Footnote {
  std::string line;            // The label and the text, with a line end.
  std::string reference_text;  // As in the body, such as "[1]".
  size_t block_offset;         // Of the body's paragraph or table that has the reference.
};

// Byte offsets in the body's text.
struct BodyBoundaries {
  std::set<size_t> block_offsets = {0};  // Of the paragraphs and tables.
  std::set<size_t> restart_offsets;      // Of those from which footnote numbers can repeat.
};

// Returns `body_text` with each of `footnotes`, which are in the order of their references, on the
// page of its reference and before its number repeats.
std::string InsertFootnotes(std::string_view body_text, std::span<const Footnote> footnotes,
                            const BodyBoundaries& boundaries);

}  // namespace seqsplit
