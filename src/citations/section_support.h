#pragma once

#include <deque>
#include <span>
#include <string_view>

#include "citations/citation_check.h"

namespace seqsplit {

// Sets the `support` of each section among `citations`, which are in the order of `answer`.
//
// A section's subjects are the quoted wordings, amounts, periods, percentages and dates of its
// sentence or table row, except those that only `questions` have. They are present if the cited
// sections together have all of them and this one has any. They are absent if none of those
// sections has any, and the whole text of each is known. Every other section is unchecked.
void CheckSectionSupport(std::string_view answer, std::span<Citation> citations,
                         std::deque<CitedDocument>& documents,
                         std::deque<CitedDocument>& questions);

}  // namespace seqsplit
