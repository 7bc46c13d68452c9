#pragma once

// Case-insensitive keywords of mail, HTML and CSS.

#include <algorithm>
#include <string>
#include <string_view>

namespace seqsplit {

inline constexpr std::string_view kAsciiWhiteSpace = " \t\n\r\f";

inline std::string ConvertToLowerCase(std::string_view text) {
  std::string lower_case(text);
  for (char& code : lower_case) code = code >= 'A' && code <= 'Z' ? code - 'A' + 'a' : code;
  return lower_case;
}

inline std::string_view TrimWhiteSpace(std::string_view text) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kAsciiWhiteSpace)));
  return text.substr(0, text.find_last_not_of(kAsciiWhiteSpace) + 1);
}

// Removes the first line from `text`, and returns it with its line end.
inline std::string_view TakeLine(std::string_view& text) {
  const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size()) + 1);
  text.remove_prefix(line.size());
  return line;
}

}  // namespace seqsplit
