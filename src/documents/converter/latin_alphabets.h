#pragma once

#include <string_view>

namespace seqsplit {

// Returns a measure of the characters in the UTF-8 `text` that result from a wrong Latin code page:
// 2 for each symbol inside a word, and 1 for each letter that the best-fitting alphabet lacks.
// Capitalized words can be foreign names, and their letters do not count.
size_t CountMisplacedCharacters(std::string_view text);

}  // namespace seqsplit
