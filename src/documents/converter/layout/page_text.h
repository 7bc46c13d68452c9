#pragma once

#include <string>
#include <vector>

#include "documents/converter/layout/page_content.h"
#include "documents/document.h"

namespace seqsplit {

// Returns the text of `pages`, with page breaks and the marks of markup.h. Each page lists the
// content of its text directions, the main one first. Adds warnings about the layout to `document`.
std::string FormatPages(std::vector<std::vector<PageContent>> pages, Document& document);

// Adds the warning "`sentence`: 1-3, 7." unless `page_numbers`, which ascend, is empty.
void AddPageWarning(Document& document, std::string_view sentence,
                    const std::vector<int>& page_numbers);

}  // namespace seqsplit
