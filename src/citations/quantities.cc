#include "citations/quantities.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "citations/number_words.h"
#include "selection/text_pattern.h"

namespace seqsplit {

std::vector<Quantity> ListQuantities(std::string_view text) {
  // Groups: the number, and a period's unit. ListNormalizedWords cannot parse "hundred".
  static const TextPattern kMeasure(
      R"((?i)(?<![\w.,/-])(?:(?:hundred|thousand)(?: and)?[\s-]++[a-z-]++(*SKIP)(*FAIL))"
      R"(|(?:[a-z-]{3,15}+\s++\((?=\d))?(\d[\d.,]*+(?:st|nd|rd|th)?|[a-z]{3,11}+(?:-[a-z]{3,7})?)\)?)"
      R"([\s*-]*+(?:(?:additional|business|calendar|clear|consecutive|full|successive|working)[\s-]++){0,2})"
      R"((?:(hour|day|week|month|year)s?\b|%|per ?cent\b)))");
  static const TextPattern kDate(
      R"(\b(?:\d{1,2}(?:st|nd|rd|th)?(?:\s++day)?(?:\s++of)?\s++[A-Z][a-z]{2,8}\b)"
      R"(|(?=[ADFJMNOS])[A-Z][a-z]{2,8}\s++\d{1,2}(?:st|nd|rd|th)?\b(?![.,]\d)))");
  std::vector<Quantity> quantities;
  for (const TextPattern::Match& match : kDate.FindAllMatches(text)) {
    const std::vector<TextWord> words = ListNormalizedWords(match[0]);
    if (IsMonthName(words.front()))
      quantities.push_back({match[0], words.front().key + U'/' + words.back().key});
    if (IsMonthName(words.back()))
      quantities.push_back({match[0], words.back().key + U'/' + words.front().key});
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
