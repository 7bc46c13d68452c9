#pragma once

// Turns a minimal diff into the edits that an author would have made.

#include <vector>

#include "comparison/document_words.h"
#include "comparison/sequence_diff.h"

namespace seqsplit {

std::vector<uint32_t> ListKeys(WordSpan words);

// Returns the edits in order, with their ends at section and sentence boundaries where possible.
// Between them, each pair of words has equal keys or is a pair of labels. Two edits are joined
// across up to `max_joined_word_count` common words, if each edit is longer than those.
std::vector<RangePair> FindWordEdits(WordSpan old_words, WordSpan new_words,
                                     size_t max_joined_word_count, SequenceDiffer& differ);

// Returns whether `edit` only hyphenates a word at a line end, or turns text into a table row.
bool IsLayoutEdit(WordSpan old_words, WordSpan new_words, const RangePair& edit);

// Pairs the words of the sides of `edit` in order, without cell borders. Returns the new word of
// the first pair that MayChangeHeadingColumn accepts, or null.
const ComparedWord* FindValueInOtherColumn(WordSpan old_words, WordSpan new_words,
                                           const RangePair& edit);

}  // namespace seqsplit
