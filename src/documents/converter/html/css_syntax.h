#pragma once

// Tokens and values of CSS.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

inline constexpr double kDefaultFontPixels = 16;

std::string RemoveCssComments(std::string_view css);

// Returns the index of the first of `delimiters` outside strings and brackets, or the size of
// `css`.
size_t FindCssDelimiter(std::string_view css, std::string_view delimiters);

// Returns the trimmed, non-empty parts of `css` between such delimiters.
std::vector<std::string_view> SplitCss(std::string_view css, std::string_view delimiters);

// Returns the text between the first "(" of `function` and its ")".
std::string_view GetCssArguments(std::string_view function);

// Returns `value` in lower case, unless it contains a string.
std::string NormalizeCssValue(std::string_view value);

bool IsCssString(std::string_view token);

// Resolves the escapes of a string or identifier, and removes the quotation marks of a string.
std::string DecodeCssToken(std::string_view token);

// Returns the length `value` in pixels. An em is `font_pixels`, and 100% is `reference_pixels`.
std::optional<double> ParseCssLength(std::string_view value, double font_pixels,
                                     double reference_pixels);

// Returns "#rrggbb" or "transparent" where `value` gives that, and otherwise `value` in lower case.
std::string NormalizeCssColor(std::string_view value);

}  // namespace seqsplit
