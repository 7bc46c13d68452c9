#pragma once

#include <span>

#include "comparison/document_words.h"

namespace seqsplit {

// Sets `heading_hash` and `heading_column` of the first word of each cell below a
// table's heading, whether tabs or borders separate its cells. `words` are in text order, and have
// their separators and tab columns.
void MarkHeadingColumns(std::span<ComparedWord> words);

}  // namespace seqsplit
