#pragma once

#include <string>
#include <string_view>

namespace seqsplit {

inline constexpr char32_t kUnknownCharacter = U'\uFFFD';

std::string ConvertToUtf8(std::u32string_view text);
std::u32string ConvertToUtf32(std::string_view text);

// Returns whether the codes of the font `font_name`, such as "Wingdings 2", are not Unicode.
bool IsSymbolFont(std::string_view font_name);

// Returns the character that `font_name` shows for `code`, or kUnknownCharacter. The code is one
// byte, or that byte plus 0xF000.
char32_t MapSymbolCode(std::string_view font_name, char32_t code);

// Applies MapSymbolCode to the UTF-8 `text` if `font_name` is a symbol font.
std::string MapSymbolText(std::string_view font_name, std::string text);

}  // namespace seqsplit
