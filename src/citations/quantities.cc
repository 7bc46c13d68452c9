#include "citations/quantities.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "citations/number_words.h"
#include "selection/text_pattern.h"

namespace seqsplit {

std::vector<Quantity> ListQuantities(std::string_view text) {
  // \s lacks the two bytes of U+00A0.
  static const std::string kSpace = R"((?:[\s*-]|\xC2\xA0))";
  // Groups: the number, and a period's unit. ListNormalizedWords cannot parse "hundred".
  static const TextPattern kMeasure(fmt::format(
      R"((?i)(?<![\w.,/-])(?:(?:hundred|thousand)(?: and)?{0}++[a-z-]++(*SKIP)(*FAIL))"
      R"(|(?:[a-z-]{{3,15}}+{0}++\((?=\d))?)"
      R"((\d++(?:[.,]\d++)*+(?:st|nd|rd|th)?|[a-z]{{3,11}}+(?:-[a-z]{{3,7}})?)\)?{0}*+)"
      R"((?:(?:additional|business|calendar|clear|consecutive|full|successive|working){0}++){{0,2}})"
      R"((?:(hour|day|week|month|year)s?\b|%|per ?cent\b)))",
      kSpace));
  // Groups: the day with its month, and the year.
  static const TextPattern kDate(fmt::format(
      R"(\b(\d\d?(?:st|nd|rd|th)?{0}++(?:day{0}++)?(?:of{0}++)?{1})"
      R"(|{1}{0}++\d\d?(?:st|nd|rd|th)?\b(?![.,]\d\d?\d?\b))(?:,?{0}*+((?:19|20)\d\d)\b)?)",
      kSpace, R"((?:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)[a-z]{0,6}\b)"));
  std::vector<Quantity> quantities;
  for (const TextPattern::Match& match : kDate.FindAllMatches(text)) {
    std::vector<TextWord> words = ListNormalizedWords(match[1]);
    if (IsMonthName(words.back())) std::ranges::reverse(words);
    if (!IsMonthName(words.front())) continue;
    std::u32string key = words.front().key + U'/' + words.back().key;
    if (!match[2].empty()) key.append(U"/").append(match[2].begin(), match[2].end());
    quantities.push_back({match[0], std::move(key)});
  }
  for (const TextPattern::Match& match : kMeasure.FindAllMatches(text)) {
    const std::vector<TextWord> words = ListNormalizedWords(match[1]);
    if (words.size() != 1 || !IsNumber(words[0]) || IsMonthName(words[0])) continue;
    const std::string unit = match[2].empty() ? "%" : boost::to_lower_copy(std::string(match[2]));
    quantities.push_back(
        {match[0], words[0].key + U' ' + std::u32string(unit.begin(), unit.end())});
  }
  std::ranges::sort(quantities, {}, [](const Quantity& quantity) { return quantity.text.begin(); });
  return quantities;
}

}  // namespace seqsplit
