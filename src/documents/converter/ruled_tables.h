#pragma once

#include "documents/converter/page_content.h"

namespace seqsplit {

// Replaces the words inside each grid of rules by one word that holds the formatted table. A merged
// cell is repeated in each row and column that it spans.
void FormatRuledTables(PageContent& content);

}  // namespace seqsplit
