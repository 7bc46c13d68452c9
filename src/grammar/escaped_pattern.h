#pragma once

// Parts of patterns that XGrammar matches against a string's JSON text, escapes included. It
// matches other patterns against the string's value, and then allows no escape.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace seqsplit {

// The library converts the members of a class to text and parses their concatenation, in which
// "\xe9" absorbs a following hexadecimal digit and a leading caret negates. This surrogate, which
// no valid text has, separates them.
inline constexpr std::string_view kMemberSeparator = "\\udfff";

// Makes the library match `pattern` against the JSON text.
std::string MarkAsEscapedPattern(std::string_view pattern);

struct EscapedCharacter {
  std::string pattern;  // One atom.
  bool has_escape = false;
};

// `atom` is a character, an escape sequence, or a class with kMemberSeparator before each member.
// If JSON writers escape any of its characters, the result is a placeholder class, which
// ExpandPlaceholderClass replaces during the compilation. Call it inside CallGrammarLibrary: it
// throws if `atom` is malformed.
EscapedCharacter TranslateCharacter(const std::string& atom);

// `expression` is the library's encoding of a class. If that is a placeholder, returns a pattern
// for the JSON spellings of its characters.
std::optional<std::string> ExpandPlaceholderClass(std::span<const int32_t> expression);

// Returns `atom{min_count,max_count}` in a form whose parser states do not grow with the counts.
std::string BuildRepetition(const std::string& atom, int64_t min_count,
                            std::optional<int64_t> max_count);

}  // namespace seqsplit
