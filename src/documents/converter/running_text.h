#pragma once

#include <span>
#include <string>
#include <vector>

#include "documents/converter/page_content.h"

namespace seqsplit {

// Returns a header or footer without "Page 3 of 9", or an empty string if it is only a number.
std::string RemovePageNumber(const std::string& text);

// Removes page numbers, and the headers and footers that repeat, from `pages`. Returns for each
// page those that first appear on it, as lines such as "[header: DRAFT]".
std::vector<std::vector<std::string>> ExtractRunningText(std::span<PageContent* const> pages);

}  // namespace seqsplit
