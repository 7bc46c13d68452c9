#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "selection/section_labels.h"

namespace seqsplit {

// Returns each heading's label with the sentence or the line that has it, or once with each.
std::vector<SectionReference> ListSectionHeadings(std::string_view document);

// The sections and attachments of one document, as views of it.
class SectionIndex {
 public:
  explicit SectionIndex(std::string_view document);

  // Returns the best evidence of the section with this label, or an empty view: its heading, the
  // number that starts it, a reference to it, or its line in the table of contents.
  std::string_view FindSection(const std::string& label) const;

  // Returns the text from each heading with this label to the end of its last subsection. Several
  // headings can have one label, as those of a contract and of its exhibit.
  std::vector<std::string_view> ListSectionTexts(const std::string& label) const;

  // Returns the label of the last heading at or before the byte `offset`, or an empty string.
  std::string FindEnclosingLabel(size_t offset) const;

 private:
  std::string_view document_;
  std::vector<SectionReference> headings_;  // In text order. Each text starts at its heading.
  std::map<std::string, std::string_view> sections_;
};

}  // namespace seqsplit
