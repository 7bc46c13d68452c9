#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "selection/sentence_splitter.h"

namespace seqsplit {

// An attachment, a numbered section or a lettered paragraph. In a document without numbers, it is a
// line that has the form of a title.
struct OutlineHeading {
  std::string_view source;  // Its number, and its title if it has one.
  bool has_title = false;
  std::optional<size_t> parent_index;
  int depth = 0;  // The number of its ancestors.
};

// Returns the headings of one document in reading order. Text belongs to the last heading before
// it and to that heading's ancestors, which together give its citation, such as "Exhibit A, 4(c)".
// `sentences` is a result of SplitIntoSentences.
std::vector<OutlineHeading> BuildOutline(std::span<const Sentence> sentences);

}  // namespace seqsplit
