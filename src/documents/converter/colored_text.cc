#include "documents/converter/colored_text.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <cstdio>
#include <map>
#include <regex>
#include <vector>

#include "documents/converter/ascii_text.h"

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

// A spreadsheet's number format can show a negative amount only by its color.
bool IsUnsignedNumber(std::string_view text) {
  return text.find_first_of("0123456789") != std::string_view::npos &&
         text.find_first_of("-(/") == std::string_view::npos && !text.contains("−") &&
         std::ranges::none_of(text, [](unsigned char code) { return std::isalpha(code); });
}

bool HasLowerCase(std::string_view text) {
  return std::ranges::any_of(text, [](unsigned char code) { return std::islower(code); });
}

// Returns whether `old_text` and `new_text` are two numbers with the same unit that touch, or that
// take the place of one word of a sentence. `following_text` is empty at the end of a line.
bool AreAlternativeNumbers(std::string_view preceding_text, const std::string& old_text,
                           const std::string& new_text, std::string_view following_text) {
  constexpr size_t kMaxContextBytes = 8, kMaxNumberBytes = 32;
  if (std::max(old_text.size(), new_text.size()) > kMaxNumberBytes) return false;
  // "|" stands for the change of color. Both numbers can share a "$" or a "%".
  static const std::regex kNumbers(
      R"(((?:\$|€|£|¥)?)\d(?:[\d,./]*\d)?(%?)( ?\||\| )\1?\d(?:[\d,./]*\d)?\2%?([.,;]?)(\s*))");
  static const std::regex kWordEnd(R"([a-z] (\$|€|£|¥)?$)"), kContinuation(R"(^( [a-z]|[.,;%]))");
  const std::string numbers = old_text + '|' + new_text;
  std::smatch match;
  if (!std::regex_match(numbers, match, kNumbers)) return false;
  if (match[3] == "|") return true;
  preceding_text.remove_prefix(preceding_text.size() -
                               std::min(preceding_text.size(), kMaxContextBytes));
  return std::regex_search(preceding_text.begin(), preceding_text.end(), kWordEnd) &&
         (match[4].length() > 0 ||
          std::regex_search(match.str(5).append(following_text.substr(0, kMaxContextBytes)),
                            kContinuation));
}

// Returns whether both texts are English numbers that do not combine to one, as "twenty five" does.
bool AreAlternativeNumberWords(const std::string& old_text, const std::string& new_text) {
  constexpr size_t kMaxNumberBytes = 32;
  static const std::string kUnits = "one|two|three|four|five|six|seven|eight|nine";
  static const std::string kTens = "(?:twen|thir|for|fif|six|seven|eigh|nine)ty";
  static const std::string kNumber =
      "(?:" + kUnits + "|ten|eleven|twelve|(?:thir|four|fif|six|seven|eigh|nine)teen|" + kTens +
      "(?:-(?:" + kUnits + "))?)(?: \\(\\d+\\))?";
  static const std::regex kNumbers(kNumber + " ?\\| ?" + kNumber + "[.,;]?\\s*");
  static const std::regex kCompound(kTens + " ?\\| ?(?:" + kUnits + ")\\b.*");
  if (std::max(old_text.size(), new_text.size()) > kMaxNumberBytes) return false;
  const std::string numbers = old_text + '|' + new_text;
  return std::regex_match(numbers, kNumbers) && !std::regex_match(numbers, kCompound);
}

// Returns whether the number that ends `number_text` starts an adjective, as in "five-year options"
// or "5 year options". A number before it can then be a count.
bool StartsAdjective(std::string_view number_text, std::string_view following_text) {
  constexpr size_t kMaxContextBytes = 16;
  static const std::regex kSuffix(
      R"(^(?:[a-z]|(?:-|‐|‑|–)\w| ?(?:minute|hour|day|week|month|year|dollar|foot|inch)\b))");
  const std::string suffix = std::string(number_text.ends_with(' ') ? " " : "")
                                 .append(following_text, 0, kMaxContextBytes);
  return std::regex_search(suffix, kSuffix);
}

// Adjacent texts of one color, with the white space after them.
struct ColoredRun : ColoredText {
  size_t begin = 0, end = 0;  // Indexes of the texts.
};

// The first and the last run are plain.
std::vector<ColoredRun> JoinRuns(std::span<const ColoredText> texts) {
  std::vector<ColoredRun> runs(1);
  for (size_t index = 0; index < texts.size(); ++index) {
    const ColoredText& text = texts[index];
    if (text.color == runs.back().color || TrimWhiteSpace(text.text).empty()) {
      runs.back().text += text.text;
    } else {
      runs.push_back({text, index});
    }
    runs.back().end = index + 1;
  }
  runs.emplace_back();
  return runs;
}

}  // namespace

TextColor ClassifyColor(double red, double green, double blue) {
  const auto [darkest, brightest] = std::minmax({red, green, blue});
  if (red - std::max(green, blue) > 0.3) return TextColor::kRed;
  if (brightest - darkest > 0.2) return TextColor::kOtherHue;
  return brightest > 0.45 && brightest < 0.85 ? TextColor::kGray : TextColor::kPlain;
}

TextColor ClassifyHexColor(const char* digits) {
  unsigned char red = 0, green = 0, blue = 0;
  return sscanf(digits, "%2hhx%2hhx%2hhx", &red, &green, &blue) == 3
             ? ClassifyColor(red / 255.0, green / 255.0, blue / 255.0)
             : TextColor::kPlain;
}

bool HasUnexplainedColor(std::span<const ColoredText> texts) {
  std::vector<ColoredRun> runs = JoinRuns(texts);
  ColoredText last_run;
  for (ColoredText& run : runs) {
    // A tab separates cells. A PDF also has one between an old and a new heading without a space.
    const bool can_be_replacement = last_run.color != TextColor::kPlain &&
                                    run.color != TextColor::kPlain &&
                                    last_run.text.find_first_of("0123456789") == std::string::npos;
    run.continues_line &= can_be_replacement || !last_run.text.ends_with('\t');
    last_run = run;
    run.text = JoinLines(run.text);
    const bool has_word =
        std::ranges::any_of(run.text, [](unsigned char code) { return std::isalnum(code); });
    if (!has_word || IsAddress(run.text) || run.text.ends_with(':')) run.color = TextColor::kPlain;
  }
  for (size_t index = 1; index + 1 < runs.size(); ++index) {
    const ColoredText &previous = runs[index - 1], &run = runs[index], &next = runs[index + 1];
    const bool is_red = run.color == TextColor::kRed;
    const bool is_replaced = (is_red || run.color == TextColor::kGray) && next.continues_line &&
                             next.color == TextColor::kOtherHue;
    const bool follows_prose = run.continues_line && HasLowerCase(previous.text) &&
                               !std::string_view(":.").contains(previous.text.back());
    const bool precedes_prose =
        next.continues_line && HasLowerCase(next.text) && !run.text.ends_with('.');
    if (is_replaced || (is_red && (follows_prose || precedes_prose || IsSentence(run.text) ||
                                   IsUnsignedNumber(run.text))))
      return true;
  }
  return false;
}

ColorMarks FindReplacedNumbers(std::span<const ColoredText> texts) {
  const std::vector<ColoredRun> runs = JoinRuns(texts);
  ColorMarks marks;
  for (size_t index = 1; index + 2 < runs.size(); ++index) {
    const ColoredRun &previous = runs[index - 1], &old_run = runs[index],
                     &new_run = runs[index + 1], &next = runs[index + 2];
    if (old_run.color != TextColor::kRed || new_run.color != TextColor::kOtherHue ||
        previous.color != TextColor::kPlain || next.color != TextColor::kPlain ||
        !old_run.continues_line || !new_run.continues_line ||
        !(AreAlternativeNumbers(previous.text, old_run.text, new_run.text,
                                next.continues_line ? next.text : "") ||
          (HasLowerCase(previous.text) && AreAlternativeNumberWords(old_run.text, new_run.text)))) {
      continue;
    }
    const bool is_separated = old_run.text.ends_with(' ') || new_run.text.starts_with(' ');
    const bool follows_article = previous.text.ends_with(" a ") || previous.text.ends_with(" an ");
    if (is_separated && !follows_article && next.continues_line &&
        StartsAdjective(new_run.text, next.text))
      continue;
    for (size_t text_index = old_run.begin; text_index < (is_separated ? old_run : new_run).end;
         ++text_index) {
      marks[text_index] = text_index < old_run.end ? Mark::kDeleted : Mark::kInserted;
    }
  }
  return marks;
}

std::string ApplyColorMark(const ColorMarks& marks, size_t index, std::string text) {
  const std::string_view content = TrimWhiteSpace(text);
  if (!marks.contains(index) || content.empty()) return text;
  return text.replace(content.data() - text.data(), content.size(),
                      MarkText(marks.at(index), content));
}

}  // namespace seqsplit
