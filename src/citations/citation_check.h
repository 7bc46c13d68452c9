#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace seqsplit {

enum class CitationKind : uint8_t { kQuotation, kSection, kAmount };

struct Citation {
  CitationKind kind = CitationKind::kQuotation;
  std::string_view text;      // A view of the answer, without quotation marks.
  std::string_view match;     // A view of a document. Empty if no document has the citation.
  bool is_ambiguous = false;  // Several documents have it, and the answer names none of them.
};

// Looks up the quotations and section numbers of `answer` in `documents`, and returns them in the
// order of the answer. Their texts do not overlap.
//
// A quotation matches the same whole words in any case and punctuation, with the same signs of
// numbers, and no part of a compound. An ellipsis or a bracketed insertion stands for any nearby
// text. A section matches its heading, or else a reference to it; a suffix such as "(b)" is not
// checked. In a Markdown table, the numbers of a "Section" column are sections, and a cell that a
// document has word for word is a quotation. Any other amount of money matches the same value in
// the same currency.
std::vector<Citation> CheckCitations(std::string_view answer,
                                     std::span<const std::string_view> documents);

// Returns the match of the first of `quotations` that `document` has, or an empty view.
std::string_view FindFirstQuotation(std::string_view document,
                                    std::span<const std::string_view> quotations);

}  // namespace seqsplit
