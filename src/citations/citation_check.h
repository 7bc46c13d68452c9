#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "citations/cited_document.h"

namespace seqsplit {

enum class CitationKind : uint8_t { kQuotation, kSection, kAmount, kPage };

// Whether a cited section has the quotations and numbers that its sentence states.
struct SectionSupport {
  enum class Verdict : uint8_t { kUnchecked, kPresent, kAbsent };

  Verdict verdict = Verdict::kUnchecked;
  std::string_view subject;  // A view of the answer: the first text that is present or absent.
  std::vector<std::string> other_labels;  // Of the first sections that have an absent subject.
};

struct Citation {
  CitationKind kind = CitationKind::kQuotation;
  std::string_view text;  // A view of the answer, without quotation marks.
  // Where the text is, whichever document the answer names. For a page, where its subject is.
  std::vector<TextLocation> locations = {};
  // The text of the first location that confirms the citation, or empty. A comment and deleted text
  // confirm nothing, unless a quotation has current text and marks the deletions as the document
  // does. A question confirms only an amount.
  std::string_view match = {};
  bool is_ambiguous = false;       // Several documents confirm it.
  MatchFinder find_matches = {};   // Of a quotation or an amount.
  std::string section_label = {};  // Empty for the section of a statute.
  SectionSupport support = {};     // Of a section, whose `match` shows only that it exists.
};

struct CitationContext {
  std::span<const std::string_view> questions;  // The user's text outside the documents.
  std::string_view
      best_passage;  // For the last question. A view of the documents' string, or empty.
  // The part of that string with a search's excerpts, and their pages.
  std::string_view excerpts = {};
  std::span<const PageStart> excerpt_pages = {};
};

// Looks up the quotations, sections, amounts and pages of `answer` in `documents`, and returns them
// in the order of the answer. Their texts do not overlap.
//
// A quotation matches the same whole words in any case and punctuation, with the same signs of
// numbers, and no part of a compound. An ellipsis or a bracketed insertion stands for any nearby
// text. A section matches its heading, or else a reference to it; a suffix such as "(b)" is not
// checked. In a Markdown table, the numbers of a "Section" column are sections, and a cell that a
// document has word for word is a quotation. Any other amount of money matches the same value in
// the same currency. See also CheckPageReferences and CheckSectionSupport.
std::vector<Citation> CheckCitations(std::string_view answer,
                                     std::span<const std::string_view> documents,
                                     const CitationContext& context = {});

}  // namespace seqsplit
