#include "selection/amounts.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

constexpr char kSpace[] = R"((?: |\xC2\xA0|\xE2\x80\xAF))";
constexpr char kMinus[] = "(?:-|−|–)";
constexpr char kSymbol[] = R"((?:(?:\b(?:U\.?S\.?|C|CA|CAN|A|AU|NZ|HK|S))?\$|€|£))";
constexpr char kCode[] = R"((?:\b(?:USD|CAD|AUD|NZD|HKD|SGD|EUR|GBP)(?![A-Za-z])))";
constexpr char kName[] = R"((?i:(?:U\.?S\.? )?dollars?|euros?|pounds? sterling)\b)";

int GetMagnitudeExponent(std::string_view magnitude) {
  const std::string word = boost::to_lower_copy(std::string(magnitude));
  if (word.empty()) return 0;
  if (word == "k" || word == "thousand") return 3;
  return word == "trillion" ? 12 : word.starts_with('b') ? 9 : 6;
}

// Returns "DIGITSeEXPONENT" without leading or trailing zeros. The last separator is the decimal
// point, unless it is repeated, or is a comma before three digits.
std::string NormalizeNumber(std::string_view number, int exponent) {
  const size_t point = number.find_last_of(".,");
  const size_t decimal_count = number.size() - point - 1;
  if (point != std::string_view::npos && number.find(number[point]) == point &&
      (number[point] == '.' || decimal_count != 3 || number.contains('.'))) {
    exponent -= static_cast<int>(decimal_count);
  }
  std::string digits(number);
  std::erase_if(digits, [](char character) { return character < '0' || character > '9'; });
  digits.erase(0, digits.find_first_not_of('0'));
  for (; digits.ends_with('0'); ++exponent) digits.pop_back();
  return digits.empty() ? "0" : fmt::format("{}e{}", digits, exponent);
}

void SetCurrency(std::string_view currency, Amount& amount) {
  const std::string name = boost::erase_all_copy(boost::to_upper_copy(std::string(currency)), ".");
  const bool is_euro = name == "€" || name.starts_with("EUR");
  const bool is_pound = name == "£" || name == "GBP" || name.starts_with("POUND");
  amount.value = is_euro ? "€" : is_pound ? "£" : "$";
  if (!is_euro && !is_pound && name != "$" && !name.starts_with("DOLLAR")) {
    amount.country = name.substr(0, 1);
  }
}

}  // namespace

std::vector<Amount> ListAmounts(std::string_view text) {
  static const std::string kMagnitude =
      "(?i:thousand|million|billion|trillion|mio|bn|mm|mn|k|m|b)(?![A-Za-z])";
  static const std::string kSign = fmt::format(R"((?<![\w)%-]){})", kMinus);
  static const std::string kNumber = R"((?:\d++(?:[.,]\d++)*+|\.\d++))";
  // The groups are the currency before the number, the number, its magnitude and the currency after
  // it. A draft has brackets around a number, and a table can have the symbol in a cell of its own.
  static const TextPattern kAmount(fmt::format(
      R"((?:{0})?(?:({1}|{2})(?:{3}|[|\[(*]){{0,4}}(?:{7})?|(?<![\w.,]))({4})\]?(?:{3}?({5}))?)"
      R"((?(1)|{3}?({1}(?!{3}?\d)|{2}(?!{3}?\d)|{6})))",
      kSign, kSymbol, kCode, kSpace, kNumber, kMagnitude, kName, kMinus));
  static const TextPattern kNegative(fmt::format(R"(^[^\d]*{})", kMinus));
  // In "$2 to 3 million", the magnitude can apply to both numbers.
  static const TextPattern kRangeEnd(fmt::format(R"(^(?: ?{0} ?| (?:to|and|or) ){1}?{2}{3}?{4})",
                                                 kMinus, kSymbol, kNumber, kSpace, kMagnitude));
  std::vector<Amount> amounts;
  for (const auto& [whole, prefix, number, magnitude, suffix] : kAmount.FindAllMatches(text)) {
    Amount& amount = amounts.emplace_back(Amount{.text = whole});
    amount.has_leading_symbol =
        !prefix.empty() && !std::isupper(static_cast<uint8_t>(prefix.back()));
    SetCurrency(prefix.empty() ? suffix : prefix, amount);
    if (kNegative.OccursIn(whole)) amount.value += '-';
    amount.value += NormalizeNumber(number, GetMagnitudeExponent(magnitude));
    if (magnitude.empty() && !number.contains(',') &&
        kRangeEnd.OccursIn({whole.end(), text.end()})) {
      amount.value += " in a range";
    }
  }
  return amounts;
}

}  // namespace seqsplit
