#pragma once

#include <vector>

#include "comparison/alignment.h"
#include "exports/docx_writer.h"

namespace seqsplit {

// Returns the paragraphs of both versions, with each difference as a revision.
std::vector<ExportBlock> BuildRedline(WordSpan old_words, WordSpan new_words,
                                      const Alignment& alignment);

}  // namespace seqsplit
