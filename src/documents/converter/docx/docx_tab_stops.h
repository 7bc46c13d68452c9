#pragma once

#include <map>
#include <pugixml.hpp>

#include "documents/converter/docx/docx_styles.h"

namespace seqsplit {

// Returns the number of columns that each "tab" element of `body` skips, unless that is 0. In a run
// of paragraphs with tabs, the first one's stops are the columns, up to a paragraph with another
// stop. A paragraph skips the columns for which it has no stop.
std::map<pugi::xml_node, size_t> CountSkippedTabColumns(pugi::xml_node body,
                                                        const DocxStyles& styles);

}  // namespace seqsplit
