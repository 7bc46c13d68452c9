#pragma once

#include <vector>

#include "comparison/document_words.h"
#include "comparison/sequence_diff.h"

namespace seqsplit {

// Returns the clauses that one edit deletes and another inserts with mostly the same words. The
// results are disjoint on each side, and in their new order.
std::vector<RangePair> FindMoves(WordSpan old_words, WordSpan new_words);

}  // namespace seqsplit
