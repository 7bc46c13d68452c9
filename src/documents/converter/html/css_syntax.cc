#include "documents/converter/html/css_syntax.h"

#include <fmt/core.h>

#include <charconv>
#include <map>

#include "documents/converter/ascii_text.h"
#include "documents/converter/markup.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

// Returns the size of the string, escape or character at the start of `css`.
size_t GetTokenSize(std::string_view css) {
  size_t size = css[0] == '\\' ? 2 : 1;
  if (IsCssString(css)) {
    while (size < css.size() && css[size] != css[0] && css[size] != '\n') {
      size += css[size] == '\\' ? 2 : 1;
    }
    ++size;
  }
  return std::min(size, css.size());
}

}  // namespace

std::string RemoveCssComments(std::string_view css) {
  std::string result;
  while (!css.empty()) {
    size_t size = GetTokenSize(css);
    if (css.starts_with("/*")) {
      size = std::min(css.find("*/", 2), css.size() - 2) + 2;
    } else if (css.starts_with("<!--") || css.starts_with("-->")) {
      size = css[0] == '<' ? 4 : 3;
    } else {
      result += css.substr(0, size);
    }
    css.remove_prefix(size);
  }
  return result;
}

size_t FindCssDelimiter(std::string_view css, std::string_view delimiters) {
  int depth = 0;
  for (size_t index = 0; index < css.size(); index += GetTokenSize(css.substr(index))) {
    if (depth == 0 && delimiters.contains(css[index])) return index;
    if (std::string_view("([{").contains(css[index])) ++depth;
    if (std::string_view(")]}").contains(css[index]) && depth > 0) --depth;
  }
  return css.size();
}

std::vector<std::string_view> SplitCss(std::string_view css, std::string_view delimiters) {
  std::vector<std::string_view> parts;
  while (!css.empty()) {
    const size_t end = FindCssDelimiter(css, delimiters);
    if (const auto part = TrimWhiteSpace(css.substr(0, end)); !part.empty()) parts.push_back(part);
    css.remove_prefix(std::min(css.size(), end + 1));
  }
  return parts;
}

std::string_view GetCssArguments(std::string_view function) {
  function.remove_prefix(function.find('(') + 1);
  return TrimWhiteSpace(function.substr(0, FindCssDelimiter(function, ")")));
}

std::string NormalizeCssValue(std::string_view value) {
  return value.contains('"') || value.contains('\'') ? std::string(value)
                                                     : ConvertToLowerCase(value);
}

bool IsCssString(std::string_view token) {
  return token.starts_with('"') || token.starts_with('\'');
}

std::string DecodeCssToken(std::string_view token) {
  constexpr size_t kMaxEscapeDigitCount = 6;
  if (IsCssString(token)) token = token.substr(1, token.size() - 2);
  std::string text;
  for (size_t index = 0; index < token.size(); ++index) {
    if (token[index] == '\\' && index + 1 < token.size()) {
      const std::string_view digits = token.substr(++index, kMaxEscapeDigitCount);
      uint32_t code = 0;
      if (const size_t size =
              std::from_chars(digits.begin(), digits.end(), code, 16).ptr - digits.begin()) {
        text += ConvertToUtf8(std::u32string(1, code == 0 ? kUnknownCharacter : code));
        index += size - (token.substr(index + size).starts_with(' ') ? 0 : 1);
        continue;
      }
    }
    text += token[index];
  }
  return RemoveMarks(text);
}

std::optional<double> ParseCssLength(std::string_view value, double font_pixels,
                                     double reference_pixels) {
  if (value.starts_with('+')) value.remove_prefix(1);
  double number = 0;
  const auto [end, error] = std::from_chars(value.begin(), value.end(), number);
  if (error != std::errc()) return std::nullopt;
  const std::pair<std::string_view, double> units[] = {{"", 1},
                                                       {"px", 1},
                                                       {"pt", 96.0 / 72},
                                                       {"pc", 16},
                                                       {"in", 96},
                                                       {"cm", 96 / 2.54},
                                                       {"mm", 96 / 25.4},
                                                       {"em", font_pixels},
                                                       {"ex", font_pixels / 2},
                                                       {"ch", font_pixels / 2},
                                                       {"rem", kDefaultFontPixels},
                                                       {"%", reference_pixels / 100}};
  for (const auto& [unit, pixels] : units) {
    if (std::string_view(end, value.end()) == unit) return number * pixels;
  }
  return std::nullopt;
}

std::string NormalizeCssColor(std::string_view value) {
  std::string color = ConvertToLowerCase(TrimWhiteSpace(value));
  if (color == "white") return "#ffffff";
  if (color == "black" || color == "windowtext") return "#000000";
  if (color.size() == 6 && color.find_first_not_of("0123456789abcdef") == std::string::npos) {
    return "#" + color;
  }
  if (color.starts_with('#') && color.size() == 4) {
    return fmt::format("#{0}{0}{1}{1}{2}{2}", color[1], color[2], color[3]);
  }
  if (!color.starts_with("rgb")) return color;
  std::vector<int> channels;
  for (const std::string_view argument : SplitCss(GetCssArguments(color), ", /")) {
    const bool is_alpha = channels.size() == 3;
    const std::optional<double> number = ParseCssLength(argument, 0, is_alpha ? 1 : 255);
    if (is_alpha && number == 0) return "transparent";
    if (!number || !(*number >= 0 && *number <= 255) || (is_alpha && *number < 1)) return color;
    channels.push_back(static_cast<int>(*number));
  }
  return channels.size() < 3
             ? color
             : fmt::format("#{:02x}{:02x}{:02x}", channels[0], channels[1], channels[2]);
}

}  // namespace seqsplit
