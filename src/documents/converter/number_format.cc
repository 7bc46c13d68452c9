#include "documents/converter/number_format.h"

#include <fmt/core.h>

#include <array>
#include <boost/algorithm/string/case_conv.hpp>

namespace seqsplit {
namespace {

constexpr int kMaxRomanNumber = 3999;
constexpr int kLetterCount = 26;
constexpr std::array kCardinalWords = {"One",     "Two",       "Three",    "Four",     "Five",
                                       "Six",     "Seven",     "Eight",    "Nine",     "Ten",
                                       "Eleven",  "Twelve",    "Thirteen", "Fourteen", "Fifteen",
                                       "Sixteen", "Seventeen", "Eighteen", "Nineteen", "Twenty"};
constexpr std::array kOrdinalWords = {
    "First",     "Second",    "Third",       "Fourth",     "Fifth",      "Sixth",      "Seventh",
    "Eighth",    "Ninth",     "Tenth",       "Eleventh",   "Twelfth",    "Thirteenth", "Fourteenth",
    "Fifteenth", "Sixteenth", "Seventeenth", "Eighteenth", "Nineteenth", "Twentieth"};

std::string FormatRoman(int number) {
  constexpr std::pair<int, const char*> kNumerals[] = {
      {1000, "M"}, {900, "CM"}, {500, "D"}, {400, "CD"}, {100, "C"}, {90, "XC"}, {50, "L"},
      {40, "XL"},  {10, "X"},   {9, "IX"},  {5, "V"},    {4, "IV"},  {1, "I"}};
  std::string text;
  for (const auto& [value, numeral] : kNumerals) {
    for (; number >= value; number -= value) text += numeral;
  }
  return text;
}

// Z is followed by AA, BB and so on.
std::string FormatLetters(int number) {
  return std::string((number - 1) / kLetterCount + 1, 'A' + (number - 1) % kLetterCount);
}

const char* GetOrdinalSuffix(int number) {
  constexpr std::array kSuffixes = {"th", "st", "nd", "rd"};
  return number % 10 > 3 || number / 10 % 10 == 1 ? "th" : kSuffixes[number % 10];
}

}  // namespace

std::string FormatListNumber(int number, std::string_view format) {
  if (format == "none") return {};
  if (format == "decimalZero") return fmt::format("{:02}", number);
  if (number >= 1 && number <= kMaxRomanNumber) {
    const bool has_word = number <= std::ssize(kCardinalWords);
    if (format == "upperRoman") return FormatRoman(number);
    if (format == "lowerRoman") return boost::to_lower_copy(FormatRoman(number));
    if (format == "upperLetter") return FormatLetters(number);
    if (format == "lowerLetter") return boost::to_lower_copy(FormatLetters(number));
    if (format == "ordinal") return fmt::format("{}{}", number, GetOrdinalSuffix(number));
    if (format == "cardinalText" && has_word) return kCardinalWords[number - 1];
    if (format == "ordinalText" && has_word) return kOrdinalWords[number - 1];
  }
  return std::to_string(number);
}

}  // namespace seqsplit
