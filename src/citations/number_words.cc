#include "citations/number_words.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

constexpr std::string_view kCardinals[] = {
    "one",     "two",     "three",     "four",     "five",    "six",      "seven",
    "eight",   "nine",    "ten",       "eleven",   "twelve",  "thirteen", "fourteen",
    "fifteen", "sixteen", "seventeen", "eighteen", "nineteen"};
constexpr std::string_view kOrdinals[] = {
    "first",     "second",    "third",       "fourth",     "fifth",     "sixth",      "seventh",
    "eighth",    "ninth",     "tenth",       "eleventh",   "twelfth",   "thirteenth", "fourteenth",
    "fifteenth", "sixteenth", "seventeenth", "eighteenth", "nineteenth"};
constexpr std::string_view kTens[] = {"ten",   "twenty",  "thirty", "forty", "fifty",
                                      "sixty", "seventy", "eighty", "ninety"};
constexpr std::string_view kMonths[] = {"jan", "feb", "mar", "apr", "may", "jun",
                                        "jul", "aug", "sep", "oct", "nov", "dec"};

// Returns the index of `word` plus 1, or 0 if `names` lacks it.
int FindNumber(std::span<const std::string_view> names, std::string_view word) {
  const auto name = std::ranges::find(names, boost::to_lower_copy(std::string(word)));
  return name == names.end() ? 0 : static_cast<int>(name - names.begin()) + 1;
}

int ParseMonthName(std::string_view word) {
  static const TextPattern kMonth(
      R"(^(?=[A-Z])(?i:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?)"
      R"(|sept?|oct(?:ober)?|nov|dec|(?:sept|nov|dec)ember)$)");
  return kMonth.OccursIn(word) ? FindNumber(kMonths, word.substr(0, 3)) : 0;
}

// Returns 0 for another word.
int ParseNumberWord(std::string_view word) {
  return std::max({FindNumber(kCardinals, word), FindNumber(kOrdinals, word),
                   10 * FindNumber(kTens, word), ParseMonthName(word)});
}

void NormalizeDigits(std::u32string& key) {
  for (const char32_t* suffix : {U"st", U"nd", U"rd", U"th"}) {
    if (key.ends_with(suffix)) key.resize(key.size() - 2);
  }
  while (key.size() > 1 && key[0] == '0' && key[1] != '.') key.erase(0, 1);
  if (std::ranges::count(key, U'.') != 1) return;
  key.resize(key.find_last_not_of('0') + 1);
  if (key.ends_with('.')) key.pop_back();
}

}  // namespace

std::vector<TextWord> ListNormalizedWords(std::string_view text) {
  std::vector<TextWord> words;
  int previous_number = 0;
  for (TextWord& word : ListTextWords(text)) {
    int number = ParseNumberWord(word.source);
    if (number > 0 && number < 10 && previous_number >= 20 && previous_number % 10 == 0) {
      number += previous_number;
      word.source = {words.back().source.begin(), word.source.end()};
      words.pop_back();
    }
    if (number > 0) {
      const std::string digits = std::to_string(number);
      word.key.assign(digits.begin(), digits.end());
    } else if (IsNumber(word)) {
      NormalizeDigits(word.key);
    }
    previous_number = number;
    words.push_back(std::move(word));
  }
  return words;
}

bool IsMonthName(const TextWord& word) { return ParseMonthName(word.source) > 0; }

std::string BuildNumberWordPattern(bool is_ordinal) {
  return fmt::to_string(fmt::join(is_ordinal ? kOrdinals : kCardinals, "|"));
}

}  // namespace seqsplit
