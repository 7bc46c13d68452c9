#pragma once

#include <span>
#include <vector>

#include "documents/converter/layout/page_content.h"

namespace seqsplit {

// Splits `row` between text objects that no word space separates.
std::vector<std::span<const Word>> SplitTextObjects(const std::vector<Word>& row);

// Sets `starts_cell` of each word that a table cell's edge separates from the previous word,
// although the gap is as narrow as a word space. `words` is in the order of drawing, with ascending
// draw indexes from 0. `has_long_text_objects` is false if each glyph is a text object.
void MarkNarrowCells(std::vector<Word>& words, bool has_long_text_objects);

}  // namespace seqsplit
