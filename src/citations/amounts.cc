#include "citations/amounts.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <map>
#include <utility>

#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// A line or a page can end inside an amount.
constexpr char kSpace[] = R"((?:\s|\xC2\xA0|\xE2\x80[\x89\xAF]))";
constexpr char kDigitGroup[] = R"((?:(?:[ ']|’|\xC2\xA0|\xE2\x80[\x89\xAF])\d{3}(?!\d)))";
constexpr char kTimeUnit[] =
    R"((?i:(?: +|\r?\n(?-i:(?=[a-z])))(?:business |calendar |working )?(?:hour|day|week|month|year)s|-(?:hour|day))\b)";
constexpr char kMinus[] = "(?:-|−|–|‐|‑|‒)";
constexpr char kSymbol[] =
    R"((?:(?:\b)"
    R"((?:(?:U\.?S\.?|Cdn\.?|Can|Aus|Mex|HK|NZ|NT|SG|AU|CA|CDN|USD|CAD|AUD|NZD|HKD|SGD|MXN))"
    R"( ?|[A-Z]{1,3}))?\$|€|(?:\bE)?£))";
// In "Los Angeles, CA $5,000", the letters name a state.
constexpr char kSkippedState[] = R"(\b[A-Z](?:[a-z]++|[A-Z]{3,}+), (?:CA|NT) (*SKIP)(*FAIL))";
constexpr char kCode[] = R"((?:\b(?:USD|CAD|AUD|NZD|HKD|SGD|MXN|EUR|GBP)(?![A-Za-z])))";
constexpr char kName[] = R"((?i:(?:U\.?S\.? )?dollars?|euros?|pounds? sterling)\b)";
// What follows a number and changes its value, besides a magnitude. It is compared as text.
constexpr char kUnparsedSuffix[] =
    R"((?: ?(?:\xC2[\xBC-\xBE]|\xE2\x85[\x90-\x9E])|[ -]\d/\d(?!\d?/\d))"
    R"(|\s+(?i:hundred|lakh|crore)|[.,]?\s+0\d\d(?!\d)|T\b)"
    R"(|\s*(?i:mil[hijl](?:[aio]|\xC3)\w*|mill|mille|bill?[ij]o\w+|mrd|mds?|tsd|tr?n|lacs?)\b))";

// A single letter on the next line, as in "B. Term", is no magnitude, nor is that of "m²", or one
// that starts a term such as "M&A".
std::string BuildMagnitudePattern() {
  return fmt::format(
      R"((?: *+(?:{0}|[*-]){{0,40}}+(?i:(?:thousand|million|billion|trillion)s?|mio|mil|mln|bil|bln|bn))"
      R"(|(?!{0}[KMB]&[A-Z]))"
      R"((?![\n\r\f\t]){0}?(?i:mm|mn|k|m|b)(?![\d\xC3-\xDF]|²|³))(?![A-Za-z]))",
      kSpace);
}

int GetMagnitudeExponent(std::string_view magnitude) {
  std::string word = boost::to_lower_copy(std::string(magnitude));
  std::erase_if(word, [](char character) { return character < 'a' || character > 'z'; });
  if (word.empty()) return 0;
  if (word == "k" || word.starts_with("thousand")) return 3;
  return word.starts_with("trillion") ? 12 : word.starts_with('b') ? 9 : 6;
}

// In a price in euros, a comma before three digits can be the decimal separator too. A plain space
// can separate two numbers, unless a zero follows it.
bool HasAmbiguousSeparator(std::string_view number, bool is_euro) {
  static const TextPattern kSingleGroup(R"(^[1-9]\d{0,2}([.,])\d{3}$)");
  static const TextPattern kWellFormed(
      R"(^(?:\d*+(?:\.\d+)?|\d++,\d\d?|0,\d+|\d{1,3}(?:,\d\d)*(?:,\d{3})+(?:\.\d+)?)"
      R"(|\d{1,3}(?:\.\d{3})+(?:,\d+)?|\d{1,3}(?:(?: (?=0)|[^\d., ]+)\d{3})+(?:[.,]\d+)?)$)");
  if (const auto match = kSingleGroup.FindFirstMatch(number)) return is_euro || (*match)[1] == ".";
  return !kWellFormed.OccursIn(number);
}

// Returns "DIGITSeEXPONENT" without leading or trailing zeros. The last separator is the decimal
// point, unless it is repeated, or is the only one and is before three digits.
std::string NormalizeNumber(std::string_view number, int exponent) {
  const size_t point = number.find_last_of(".,");
  if (point != std::string_view::npos && number.find(number[point]) == point) {
    const size_t decimal_count = number.size() - point - 1;
    const bool is_group = decimal_count == 3 && number.find_first_not_of("0123456789") == point &&
                          number.find_first_not_of('0') < point && point <= 3;
    if (!is_group) exponent -= static_cast<int>(decimal_count);
  }
  std::string digits(number);
  std::erase_if(digits, [](char character) { return character < '0' || character > '9'; });
  digits.erase(0, digits.find_first_not_of('0'));
  for (; digits.ends_with('0'); ++exponent) digits.pop_back();
  return digits.empty() ? "0" : fmt::format("{}e{}", digits, exponent);
}

void SetCurrency(std::string_view currency, Amount& amount) {
  std::string name = boost::erase_all_copy(boost::to_upper_copy(std::string(currency)), ".");
  boost::replace_last(name, " $", "$");
  const bool is_euro = name == "€" || name.starts_with("EUR");
  const bool is_pound = name == "£" || name == "GBP" || name.starts_with("POUND");
  amount.value = is_euro ? "€" : is_pound ? "£" : "$";
  if (name == "E£" || name == "R$") {
    amount.value = name;
  } else if (!is_euro && !is_pound && name != "$" && !name.starts_with("DOLLAR")) {
    static const std::map<std::string, std::string> kCountryCodes = {
        {"CDN$", "CA"},      {"CDN", "CA"},       {"MEX$", "MX"},
        {"C$", "CA"},        {"A$", "AU"},        {"S$", "SG"},
        {"SINGAPORE", "SG"}, {"HONG KONG", "HK"}, {"NEW ZEALAND", "NZ"}};
    amount.country = kCountryCodes.contains(name) ? kCountryCodes.at(name) : name.substr(0, 2);
  }
}

// Returns whether `after` starts with a label that continues a list in `before`, as the "b" of
// "a) $500 b) $700" does. It is then no magnitude.
bool StartsWithListLabel(std::string_view before, std::string_view after) {
  constexpr size_t kMaxContextByteCount = 300;
  static const TextPattern kLabel(R"(^(?: |\xC2\xA0)([bkmBKM])([).:]) (?:\$|€|£))");
  // The last item that starts with an amount, and has no parenthesis.
  static const TextPattern kItem(R"((?s)\G.*(?<!\S)([A-Za-z])([).:]) (?:\$|€|£)[^()]*+\z)");
  const auto label = kLabel.FindFirstMatch(after);
  if (!label) return false;
  const auto item =
      kItem.FindFirstMatch(before, before.size() - std::min(before.size(), kMaxContextByteCount));
  return item && (*item)[1][0] + 1 == (*label)[1][0] && (*item)[2] == (*label)[2];
}

}  // namespace

bool EndsWithLossParenthesis(std::string_view text) {
  constexpr size_t kMaxContextByteCount = 60;
  // "Year one" and "In thousand" are labels, so one word needs a unit.
  static const TextPattern kNumberInWords(
      R"((?i)(?:\b(one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|[a-z]+teen)"
      R"(|(?:twen|thir|for|fif|six|seven|eigh|nine)ty|(hundred|thousand|[mb]illion)))"
      R"((?: (?2)|( (?:U\.?S\.? )?(?:dollars?|euros?|pounds?|cents?|per ?cent)(?: sterling)?)))"
      R"(|/100(?:ths)?(?3)?)(?: only)?[ |\t]+\z)");
  if (!EndsWithOpeningParenthesis(text)) return false;
  text.remove_suffix(text.ends_with('(') ? 1 : std::string_view("（").size());
  return (text.ends_with("| ") || text.ends_with('\t')) &&
         !kNumberInWords.OccursIn(
             text.substr(text.size() - std::min(text.size(), kMaxContextByteCount)));
}

bool HasDetachedMinus(std::string_view before, std::string_view after) {
  constexpr size_t kMaxContextByteCount = 12;
  // After a tab, a dash can be a bullet, or separate a label from its amount.
  static const TextPattern kLeadingMinus(fmt::format(R"((?:\| {}|\t−)(?: |\xC2\xA0)\z)", kMinus));
  static const TextPattern kCellStart(R"(\| \z)");
  static const TextPattern kCellEnd(
      fmt::format(R"(^(?: ?(?:€|%))?(?:({})(?: \||\z)| \||[\t\r\n]|\z))", kMinus));
  const size_t offset = before.size() - std::min(before.size(), kMaxContextByteCount);
  const auto cell_end = kCellEnd.FindFirstMatch(after);
  if (!cell_end && !after.empty()) return false;
  const bool has_trailing_minus = cell_end && !(*cell_end)[1].empty();
  return (has_trailing_minus ? kCellStart : kLeadingMinus)
      .FindFirstMatch(before, offset)
      .has_value();
}

SignMarker FindSignMarker(std::string_view before, std::string_view after) {
  using enum SignMarker::Type;
  constexpr size_t kMaxContextByteCount = 32;
  // "minus" is a sign only if no operand precedes it, which the first group shows.
  static const TextPattern kSignWord(
      R"((?i)(?:([|\t:=]|\b(?:is|are|was|were|be|been|of|to|at|from|(?-i:a)|equals))[\s*_]*+)?)"
      R"(\b(minus|(negative))(?:[\s*_]|\xC2\xA0)*+\z)");
  static const TextPattern kClosingBracket(R"(^(?: ?(?:€|%|[A-Za-z]{1,8}))?>)");
  // Before a name, "Dr" and "DR." are a title.
  static const TextPattern kAccountSide(fmt::format(
      R"(^(?: ?€| [mb]illion)?(?:[ *]|\xC2\xA0){{0,3}}(CR|Cr|DR(?!(?=\.){0}[A-Z]{{2}})|Dr(?!{0}{1})))"
      R"((?![\w\xC3-\xDF-]))",
      R"((?:\.(?:\s|\xC2\xA0)*+| |\xC2\xA0))", R"([A-Z\xC3-\xDF])"));
  if (before.ends_with('<') && kClosingBracket.OccursIn(after))
    return {kAngleBrackets, before.substr(before.size() - 1)};
  if (const auto side = kAccountSide.FindFirstMatch(after))
    return {(*side)[1].starts_with('C') ? kCredit : kDebit, (*side)[1]};
  const size_t offset = before.size() - std::min(before.size(), kMaxContextByteCount);
  const auto word = kSignWord.FindFirstMatch(before, offset);
  if (!word) return {};
  return {kWord, (*word)[2], /*is_operator=*/(*word)[1].empty() && (*word)[3].empty()};
}

bool Amount::IsConfirmedBy(const Amount& evidence) const {
  const bool has_same_spelling = evidence.spelling == spelling ||
                                 evidence.spelling == spelling + ".00" ||
                                 evidence.spelling == spelling + ",00";
  const bool is_copy = (is_enclosed && parenthesized_value == evidence.parenthesized_value) ||
                       (!marked_value.empty() && marked_value == evidence.marked_value);
  return ((value == evidence.value && !evidence.has_uncertain_sign) || is_copy) &&
         (has_same_spelling || (!is_ambiguous && !evidence.is_ambiguous)) &&
         (country.empty() || evidence.country.empty() || country == evidence.country);
}

bool ContinuesNumber(std::string_view text, std::string_view number) {
  static const TextPattern kContinuation(
      fmt::format(R"(^(?:{}|{}))", BuildMagnitudePattern(), kUnparsedSuffix));
  static const TextPattern kGroup(fmt::format("^{}", kDigitGroup));
  const std::string_view rest(number.end(), text.end());
  return (kContinuation.OccursIn(rest) &&
          !StartsWithListLabel({text.begin(), number.end()}, rest)) ||
         (number.size() <= 3 && kGroup.OccursIn(rest));
}

std::vector<Amount> ListAmounts(std::string_view text) {
  static const std::string kMagnitude = BuildMagnitudePattern();
  static const std::string kSign = fmt::format(R"((?<![\w)%-]){})", kMinus);
  static const std::string kNumber =
      fmt::format(R"((?:\d{{1,3}}(?:{}(?!{})){{1,6}}+(?:[.,]\d++)?+|\d++(?:[.,]\d++)*+|\.\d++))",
                  kDigitGroup, kTimeUnit);
  // The groups are the currency before the number, the number, its magnitude and the currency after
  // it. A draft has brackets around a number, and a table can have the symbol in a cell of its own.
  static const TextPattern kAmount(fmt::format(
      R"({8}|(?:{0})?(?:({1}|{2})(?:{3}|[|\[(*]){{0,4}}(?:{7})?|(?<![\w.,]))({4})(?:\]|\)(?={5}))?({5})?)"
      R"((?(1)|(?:{3}{{0,2}}(?={6})|(?!\n){3})?({1}(?!{3}?\d)|{2}(?!{3}?\d)|{6})))",
      kSign, kSymbol, kCode, kSpace, kNumber, kMagnitude, kName, kMinus, kSkippedState));
  static const TextPattern kNegative(fmt::format(R"(^[^\d]*{})", kMinus));
  // In "$2 to 3 million", the magnitude can apply to both numbers.
  static const TextPattern kRangeEnd(fmt::format(R"(^(?: ?{0}\s*|\s+(?:to|and|or)\s+){1}?{2}({3}))",
                                                 kMinus, kSymbol, kNumber, kMagnitude));
  static const TextPattern kSuffix(fmt::format("^{}(?:{})?", kUnparsedSuffix, kMagnitude));
  static const TextPattern kDollarCode(fmt::format(
      R"(^{0}?\(?(?:in )?(?!EUR|GBP)({1}(?! ?\$?\d)|U\.?S\.?(?= [Dd]ollars))"
      R"(|Cdn\b|Canadian|Australian|(?:New Zealand|Hong Kong|Singapore)(?= [Dd]ollars)))",
      kSpace, kCode));
  static const TextPattern kSpaces(kSpace);
  std::vector<Amount> amounts;
  for (auto [whole, prefix, number, magnitude, suffix] : kAmount.FindAllMatches(text)) {
    if (!magnitude.empty() &&
        StartsWithListLabel({text.begin(), magnitude.begin()}, {magnitude.begin(), text.end()})) {
      whole = {whole.begin(), magnitude.begin()};
      magnitude = {};
    }
    const std::string_view rest(whole.end(), text.end());
    Amount& amount = amounts.emplace_back(Amount{.text = whole});
    amount.has_leading_symbol =
        !prefix.empty() && !std::isupper(static_cast<uint8_t>(prefix.back()));
    const auto code = prefix == "$" ? kDollarCode.FindFirstMatch(rest) : std::nullopt;
    SetCurrency(code ? (*code)[1] : prefix.empty() ? suffix : prefix, amount);
    amount.is_ambiguous = HasAmbiguousSeparator(number, amount.value == "€");
    amount.spelling = fmt::to_string(fmt::join(kSpaces.SplitText(number), " "));
    const size_t sign_offset = amount.value.size();
    const std::string_view before(text.begin(), whole.begin());
    const bool has_minus = kNegative.OccursIn(whole) || HasDetachedMinus(before, rest);
    if (has_minus) amount.value += '-';
    amount.value += NormalizeNumber(number, GetMagnitudeExponent(magnitude));
    if (const auto unparsed = kSuffix.FindFirstMatch(rest)) amount.value += (*unparsed)[0];
    if (magnitude.empty() && !number.contains(',')) {
      const auto range_end = kRangeEnd.FindFirstMatch(rest);
      if (range_end && !StartsWithListLabel({text.begin(), (*range_end)[1].begin()},
                                            {(*range_end)[1].begin(), text.end()}))
        amount.value += fmt::format(" in a range to e{}", GetMagnitudeExponent((*range_end)[1]));
    }
    if (const SignMarker marker = FindSignMarker(before, rest);
        !marker.source.empty() && !has_minus && !whole.contains('(')) {
      amount.marked_value = fmt::format("{} {}", std::to_underlying(marker.type), amount.value);
      amount.has_uncertain_sign = !marker.IsNegative() && !marker.is_operator;
      if (marker.IsNegative()) {
        amount.parenthesized_value = amount.value;  // An answer can write the loss as "($5)".
        amount.value.insert(sign_offset, "-");
      }
    }
    // Accounts write a loss as "$(5)", and in a table also as "($5)" and "($5) million".
    amount.is_enclosed = EndsWithOpeningParenthesis(before) && !whole.contains('(') &&
                         (whole.contains(')') || StartsWithClosingParenthesis(rest));
    if (!amount.is_enclosed && !whole.contains('(')) continue;
    amount.parenthesized_value = amount.value;
    if (!has_minus && (!amount.is_enclosed || EndsWithLossParenthesis(before)))
      amount.value.insert(sign_offset, "-");
  }
  return amounts;
}

}  // namespace seqsplit
