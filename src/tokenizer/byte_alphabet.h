#pragma once

// GPT-2's byte-level alphabet, which represents each byte as one printable character.

#include <optional>
#include <string>
#include <string_view>

namespace seqsplit {

std::string EncodeByteAlphabet(std::string_view bytes);

// Returns nothing if `text` has a character outside the alphabet.
std::optional<std::string> DecodeByteAlphabet(std::string_view text);

}  // namespace seqsplit
