#pragma once

#include <span>
#include <string>
#include <vector>

#include "documents/converter/layout/page_content.h"

namespace seqsplit {

// The pages of a file by number, in ascending order.
struct LineNumberPages {
  std::vector<int> removed;
  std::vector<int> ambiguous;  // Their numbers stay, because they can also be a column of a list.
};

// Removes the line numbers in the left or right margin of each of `pages`, as on a court's paper.
LineNumberPages RemoveLineNumbers(std::span<PageContent* const> pages);

struct MarginLines {
  std::vector<std::string> before_body, after_body;
};

// Removes page numbers, and the headers and footers that repeat, from `pages`. Returns for each
// page those that first appear on it, as lines such as "[header: DRAFT]". A line that can also be
// body text is returned for every page that has it, without a label.
std::vector<MarginLines> ExtractRunningText(std::span<PageContent* const> pages);

}  // namespace seqsplit
