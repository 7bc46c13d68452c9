#pragma once

#include <span>
#include <string>
#include <vector>

#include "documents/converter/page_content.h"

namespace seqsplit {

// Removes the line numbers in the left or right margin of `page`, as on a court's paper.
// Returns whether `page` had any. `follows_numbered_page` is that result for the previous page.
bool RemoveLineNumbers(PageContent& page, bool follows_numbered_page);

// Removes page numbers, and the headers and footers that repeat, from `pages`. Returns for each
// page those that first appear on it, as lines such as "[header: DRAFT]".
std::vector<std::vector<std::string>> ExtractRunningText(std::span<PageContent* const> pages);

}  // namespace seqsplit
