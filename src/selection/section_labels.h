#pragma once

// A section's label is its normalised number, such as "4.2" or "8" for Article VIII, or the kind
// and number of an attachment, such as "exhibit A".

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

// `numeral` has only the letters I, V and X.
int ParseRomanNumeral(std::string_view numeral);

// Returns 4 and 2 for "4.2". A component that does not start with a digit is 0.
std::vector<int> ParseLabelComponents(std::string_view label);

// Returns the label of the heading that `text` starts with.
std::optional<std::string> ParseHeading(std::string_view text);

// Returns whether a number after `word` continues a citation, as after "Section" or "and".
bool ContinuesCitation(std::string_view word);

std::set<std::string> ListCitedLabels(std::string_view text);

struct SectionReference {
  std::string label;
  std::string_view text;
};

// Unlike ListCitedLabels, returns numbers of any length, and each number of "Sections 4 and 5"
// or "Section 4(a) or 5".
std::vector<SectionReference> ListSectionReferences(std::string_view text);

// Returns the labels that a user's request names, as in "explain exhibit b" or "what does 7.2 say".
std::set<std::string> ListNamedLabels(std::string_view request);

// Returns the numbers that `text` starts with, as in "4.2(a), 7 and 9.1".
std::vector<SectionReference> ListBareSectionNumbers(std::string_view text);

// Returns the numbers that start a line or a table row, whether or not a heading follows.
std::vector<SectionReference> ListLineNumbers(std::string_view text);

bool IsAttachmentLabel(std::string_view label);

// Returns "4.2" and "4" for "4.2", and nothing for a label of over 40 bytes.
std::vector<std::string> ListLabelAndParents(const std::string& label);

// Returns whether `labels` has the number before or after `label`, as "4.1" or "4.3" for "4.2".
bool HasSibling(const std::string& label, const std::set<std::string>& labels);

// Returns whether `next_label` is a subsection that can directly follow `label`, as "4.2.1", "4.3"
// and "5.1" can follow "4.2". An empty `label` is the start of a document.
bool IsNextSubsection(std::string_view label, std::string_view next_label);

// Returns whether a heading with `next_label` leaves the section of `label` open.
bool ContinuesSection(const std::string& label, const std::string& next_label);

}  // namespace seqsplit
