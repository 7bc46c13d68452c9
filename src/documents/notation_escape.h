#pragma once

// A file's own text can look like the notation of a change or a comment. The converter writes
// U+2060, which is invisible, after its bracket.

#include <string>
#include <string_view>

namespace seqsplit {

inline constexpr std::string_view kNotationEscape = "\u2060";

// Returns whether `prefix` ends with a bracket, and `suffix` starts with a label after any number
// of escapes.
inline bool IsEscapePosition(std::string_view prefix, std::string_view suffix) {
  if (!prefix.ends_with('[') && !prefix.ends_with("［")) return false;
  while (suffix.starts_with(kNotationEscape)) suffix.remove_prefix(kNotationEscape.size());
  return suffix.starts_with("deleted:") || suffix.starts_with("inserted:") ||
         suffix.starts_with("comment:") || suffix.starts_with("comment by");
}

inline std::string EscapeNotation(std::string_view text) {
  std::string result;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    if (IsEscapePosition(result, text.substr(offset))) result += kNotationEscape;
    result += text[offset];
  }
  return result;
}

inline std::string UnescapeNotation(std::string_view text) {
  std::string result;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const std::string_view suffix = text.substr(offset);
    if (suffix.starts_with(kNotationEscape) && IsEscapePosition(result, suffix))
      offset += kNotationEscape.size();
    result += text[offset];
  }
  return result;
}

}  // namespace seqsplit
