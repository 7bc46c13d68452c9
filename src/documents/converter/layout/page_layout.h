#pragma once

#include <vector>

#include "documents/converter/layout/paragraphs.h"

namespace seqsplit {

// Returns the lines of `words` in reading order. Where consecutive rows share a vertical strip of
// white space, they are either columns of prose, which follow each other, or a table without rules.
// `open_table_columns` has the columns of such a table if it ends the text so far, and is updated.
std::vector<TextLine> OrderLines(std::vector<Word> words,
                                 std::vector<Rectangle>& open_table_columns);

}  // namespace seqsplit
