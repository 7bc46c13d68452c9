#pragma once

#include "documents/converter/layout/page_content.h"

namespace seqsplit {

// Replaces the words of each table in `content.tagged_rows` by one word that holds the formatted
// table. Skips a table whose tags contradict the positions of its words.
void FormatTaggedTables(PageContent& content);

}  // namespace seqsplit
