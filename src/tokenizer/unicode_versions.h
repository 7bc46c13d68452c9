#pragma once

// The `tokenizers` library, which defines a model's token IDs, splits text by Unicode 16 and
// normalises it by Unicode 9. PCRE2 10.42 has Unicode 14, and utf8proc 2.8 has Unicode 15.
// test_every_code_point_matches_tokenizers compares the results.

#include <cstdint>
#include <string>
#include <string_view>

namespace seqsplit {

// Replaces each character of Unicode 15 to 16 in the valid UTF-8 `text` with an older one of the
// same general category and number of bytes.
std::string ReplaceRecentCharacters(std::string_view text);

// Returns whether NFC can move or compose `code_point` now, but could not in Unicode 9.
bool HasRecentNormalization(int32_t code_point);

}  // namespace seqsplit
