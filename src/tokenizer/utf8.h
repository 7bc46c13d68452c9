#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace seqsplit {

bool IsValidUtf8(std::string_view bytes);

// Returns the size of the suffix of `bytes` that further bytes could complete to a character.
size_t MeasurePartialCharacter(std::string_view bytes);

// Replaces each maximal invalid subsequence with U+FFFD, as Python's errors="replace" does.
std::string ReplaceInvalidUtf8(std::string_view bytes);

struct Character {
  int32_t code_point = 0;
  size_t byte_count = 0;
};

// Returns the first character of non-empty `text`. An invalid byte decodes as U+FFFD.
Character DecodeCharacter(std::string_view text);

std::string EncodeCharacter(int32_t code_point);

// Returns Unicode 9's Normalization Form C of `text`, which must be valid UTF-8.
std::string NormalizeToNfc(std::string_view text);

}  // namespace seqsplit
