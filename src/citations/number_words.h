#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "citations/word_search.h"

namespace seqsplit {

// Like ListTextWords, but each spelling of a number has one key: "03", "3.0", "3rd", "three",
// "third" and "March" have "3", and "forty-five" is one word.
std::vector<TextWord> ListNormalizedWords(std::string_view text);

inline bool IsNumber(const TextWord& word) { return word.key[0] >= '0' && word.key[0] <= '9'; }

bool IsMonthName(const TextWord& word);

// Returns the alternatives "one|two|..." or "first|second|...", up to 19.
std::string BuildNumberWordPattern(bool is_ordinal);

}  // namespace seqsplit
