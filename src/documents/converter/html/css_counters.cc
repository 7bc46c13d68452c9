#include "documents/converter/html/css_counters.h"

#include <charconv>
#include <ranges>

#include "documents/converter/html/css_syntax.h"
#include "documents/converter/html/html_element.h"
#include "documents/converter/number_format.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

constexpr std::string_view kListCounter = "list-item";

// Parses "name [integer] name [integer] ...".
std::vector<std::pair<std::string, int>> ParseCounterList(std::string_view text,
                                                          int default_value) {
  std::vector<std::pair<std::string, int>> entries;
  for (std::string_view token : SplitCss(text, kAsciiWhiteSpace)) {
    if (token.starts_with('+')) token.remove_prefix(1);
    if (int value = 0; std::from_chars(token.begin(), token.end(), value).ptr != token.begin()) {
      if (!entries.empty()) entries.back().second = value;
    } else if (token != "none") {
      entries.emplace_back(token, default_value);
    }
  }
  return entries;
}

}  // namespace

CssCounters::Counter& CssCounters::FindCounter(std::string_view name) {
  for (Counter& counter : std::views::reverse(counters_)) {
    if (counter.name == name) return counter;
  }
  return counters_.emplace_back(Counter{.name = std::string(name), .depth = depth_});
}

void CssCounters::EnterElement(const HtmlStyle& style) {
  ++depth_;
  for (const char* property : {kListResetProperty, "counter-reset"}) {
    for (const auto& [token, value] : ParseCounterList(style.GetValue(property), 0)) {
      const bool is_reversed = token.starts_with("reversed(");
      const std::string name(is_reversed ? GetCssArguments(token) : token);
      std::erase_if(counters_, [&](const Counter& counter) {
        return counter.depth == depth_ && counter.name == name;
      });
      counters_.push_back({name, value, depth_, is_reversed});
    }
  }
  const std::string_view increments = style.GetValue("counter-increment");
  for (const auto& [name, step] : ParseCounterList(increments, 1)) FindCounter(name).value += step;
  if (style.GetValue("display").contains("list-item") && !increments.contains(kListCounter)) {
    Counter& counter = FindCounter(kListCounter);
    counter.value += counter.is_reversed ? -1 : 1;
  }
  for (const char* property : {kListSetProperty, "counter-set"}) {
    for (const auto& [name, value] : ParseCounterList(style.GetValue(property), 0)) {
      FindCounter(name).value = value;
    }
  }
}

// The next sibling inherits a counter of this element unless the parent has one of that name.
void CssCounters::LeaveElement() {
  for (size_t index = counters_.size(); index > 0 && counters_[index - 1].depth >= depth_;) {
    const Counter& counter = counters_[--index];
    if (counter.depth > depth_ || std::ranges::count(counters_, counter.name, &Counter::name) > 1) {
      counters_.erase(counters_.begin() + index);
    }
  }
  --depth_;
}

std::string CssCounters::FormatValue(int64_t value, std::string_view type) {
  static const std::map<std::string_view, std::u32string_view> kAlphabets = {
      {"lower-alpha", U"abcdefghijklmnopqrstuvwxyz"},
      {"lower-latin", U"abcdefghijklmnopqrstuvwxyz"},
      {"upper-alpha", U"ABCDEFGHIJKLMNOPQRSTUVWXYZ"},
      {"upper-latin", U"ABCDEFGHIJKLMNOPQRSTUVWXYZ"},
      {"lower-greek", U"αβγδεζηθικλμνξοπρστυφχψω"}};
  static const std::map<std::string_view, std::string_view> kFormats = {
      {"decimal", "decimal"},
      {"decimal-leading-zero", "decimalZero"},
      {"lower-roman", "lowerRoman"},
      {"upper-roman", "upperRoman"},
      {"hebrew", "hebrew1"},
      {"devanagari", "hindiNumbers"},
      {"thai", "thaiNumbers"},
      {"cjk-decimal", "ideographDigital"},
      {"none", "none"}};
  if (type == "disc" || type == "circle" || type == "square") return "•";
  if (kFormats.contains(type)) return FormatListNumber(static_cast<int>(value), kFormats.at(type));
  has_unsupported_style_ |= !kAlphabets.contains(type);
  if (!kAlphabets.contains(type) || value < 1) return std::to_string(value);
  // "aa" is followed by "ab", and not by "bb" as in Word.
  const std::u32string_view alphabet = kAlphabets.at(type);
  std::u32string letters;
  for (; value > 0; value = (value - 1) / std::ssize(alphabet)) {
    letters.insert(letters.begin(), alphabet[(value - 1) % alphabet.size()]);
  }
  return ConvertToUtf8(letters);
}

std::string CssCounters::FormatMarker(std::string_view list_style_type) {
  if (IsCssString(list_style_type)) return DecodeCssToken(list_style_type);
  const std::string label = FormatValue(FindCounter(kListCounter).value, list_style_type);
  return label.empty() || label == "•" ? label : label + ".";
}

std::string CssCounters::FormatContent(std::string_view content, const GumboNode& element) {
  std::string text;
  while (!(content = TrimWhiteSpace(content)).empty() && content[0] != '/') {
    // A token needs no white space after it: counter(a)"."counter(b).
    size_t size = FindCssDelimiter(content, " \t\r\n\"'(");
    if (IsCssString(content)) {
      for (size = 1; size < content.size() && content[size] != content[0];)
        size += content[size] == '\\' ? 2 : 1;
      ++size;
    } else if (content.substr(size).starts_with('(')) {
      size += FindCssDelimiter(content.substr(size + 1), ")") + 2;
    }
    const std::string_view token = content.substr(0, size);
    content.remove_prefix(token.size());
    const auto arguments = SplitCss(GetCssArguments(token), ",");
    const std::string name = arguments.empty() ? "" : ConvertToLowerCase(arguments[0]);
    const auto get_type = [&](size_t index) {
      return index < arguments.size() ? ConvertToLowerCase(arguments[index]) : "decimal";
    };
    if (IsCssString(token)) {
      text += DecodeCssToken(token);
    } else if (token.starts_with("counter(")) {
      text += FormatValue(FindCounter(name).value, get_type(1));
    } else if (token.starts_with("counters(") && arguments.size() >= 2) {
      const Counter* innermost = &FindCounter(name);
      for (const Counter& counter : counters_) {
        if (counter.name != name) continue;
        text += FormatValue(counter.value, get_type(2)) +
                (&counter == innermost ? "" : DecodeCssToken(arguments[1]));
      }
    } else if (token.starts_with("attr(")) {
      text += GetAttribute(element, name.c_str());
    } else if (token == "open-quote" || token == "close-quote") {
      text += token == "open-quote" ? "“" : "”";
    }
  }
  return text;
}

}  // namespace seqsplit
