#include "documents/converter/colored_text.h"

#include <algorithm>
#include <cctype>
#include <map>
#include <vector>

#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

constexpr int kMinSentenceWordCount = 5;

bool IsAddress(std::string_view text) {
  return text.contains("://") || text.contains("www.") || text.contains('@');
}

bool IsSentence(std::string_view text) {
  return std::ranges::count(text, ' ') + 1 >= kMinSentenceWordCount &&
         std::string_view(".;,").contains(text.back());
}

bool HasDigit(std::string_view text) {
  return text.find_first_of("0123456789") != std::string_view::npos;
}

bool HasLowerCase(std::string_view text) {
  return std::ranges::any_of(text, [](unsigned char code) { return std::islower(code); });
}

}  // namespace

TextColor ClassifyColor(double red, double green, double blue) {
  const auto [darkest, brightest] = std::minmax({red, green, blue});
  if (red - std::max(green, blue) > 0.3) return TextColor::kRed;
  if (brightest - darkest > 0.2) return TextColor::kOtherHue;
  return brightest > 0.45 && brightest < 0.85 ? TextColor::kGray : TextColor::kPlain;
}

bool HasUnexplainedColor(std::span<const ColoredText> texts) {
  std::vector<ColoredText> runs(1);
  std::map<TextColor, size_t> byte_counts;
  for (const ColoredText& text : texts) {
    byte_counts[text.color] += text.text.size();
    if (text.color == runs.back().color) {
      runs.back().text += text.text;
    } else {
      runs.push_back(text);
    }
  }
  runs.emplace_back();
  for (ColoredText& run : runs) run.text = JoinLines(run.text);
  for (size_t index = 1; index + 1 < runs.size(); ++index) {
    const ColoredText &previous = runs[index - 1], &run = runs[index], &next = runs[index + 1];
    const bool is_body_color =
        run.color != TextColor::kRed && byte_counts[run.color] >= byte_counts[TextColor::kPlain];
    if (is_body_color || IsAddress(run.text) ||
        std::ranges::none_of(run.text, [](unsigned char code) { return std::isalnum(code); })) {
      continue;
    }
    const bool is_red = run.color == TextColor::kRed;
    const bool follows_prose = run.continues_line && HasLowerCase(previous.text) &&
                               (is_red || !std::string_view(":.").contains(previous.text.back()));
    const bool precedes_prose = next.continues_line && !run.text.ends_with(':') &&
                                (is_red || HasLowerCase(next.text.substr(0, 1)));
    // A replaced heading or value has its old and its new text side by side.
    const bool precedes_color = next.continues_line && next.color != TextColor::kPlain &&
                                !run.text.ends_with(':') && !IsAddress(next.text);
    const bool is_replaced_value =
        HasDigit(run.text) && (is_red || (next.continues_line && HasDigit(next.text.substr(0, 4))));
    if (follows_prose || precedes_prose || precedes_color || is_replaced_value ||
        IsSentence(run.text))
      return true;
  }
  return false;
}

}  // namespace seqsplit
