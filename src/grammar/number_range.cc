#include "grammar/number_range.h"

#include <cpp/json_schema_converter.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdlib>
#include <vector>

#include "grammar/escaped_pattern.h"

namespace seqsplit {
namespace {

// Numbers with an exponent have a magnitude in this range, in which a double has full precision.
constexpr double kMinMagnitude = 1e-307;
constexpr int kMinExponent = -307;
constexpr int kMaxExponent = 307;
constexpr int kMaxMantissaIntegerDigitCount = 3;

// The positive number D.DDD * 10^exponent.
struct Decimal {
  std::string digits;  // Without leading and trailing zeros.
  int exponent = 0;
};

// The numbers D.DDD * 10^E whose digits and exponent are in these inclusive ranges.
struct Decades {
  std::string min_digits;  // Empty if there is no bound.
  std::string max_digits;
  int min_exponent = 0;
  int max_exponent = 0;
};

// Returns the shortest decimal that is read as `value`.
Decimal ConvertToDecimal(double value) {
  std::array<char, 32> buffer{};
  std::to_chars(buffer.begin(), buffer.end(), value, std::chars_format::scientific);
  const std::string text = buffer.data();
  Decimal decimal{text.substr(0, text.find('e')), std::stoi(text.substr(text.find('e') + 1))};
  std::erase(decimal.digits, '.');
  return decimal;
}

std::string JoinAlternatives(const std::vector<std::string>& patterns) {
  return patterns.size() == 1 ? patterns[0] : fmt::format("({})", fmt::join(patterns, "|"));
}

// Returns a pattern for the rest of a number in which every further digit matches `digit`.
// `integer_count` digits precede the point; it is negative if the point has been passed.
std::string MatchTail(std::string_view digit, int integer_count) {
  if (integer_count < 0) return fmt::format("{}*", digit);
  return fmt::format(R"({}(\.{}+)?)",
                     BuildRepetition(std::string(digit), integer_count, integer_count), digit);
}

// Returns a pattern for a non-empty digit sequence from `low` to `high`, where missing digits are
// zeros. An empty bound is none. `integer_count` is as in MatchTail.
std::string MatchDigits(std::string_view low, std::string_view high, int integer_count) {
  const auto match_after_digit = [&](std::string_view low_rest, std::string_view high_rest,
                                     bool is_at_maximum) {
    if (is_at_maximum && high_rest.empty()) return MatchTail("0", integer_count - 1);
    if (low_rest.empty() && high_rest.empty()) return MatchTail(R"(\d)", integer_count - 1);
    const std::string rest = MatchDigits(low_rest, high_rest, integer_count - 1);
    return low_rest.empty() && integer_count <= 1 ? fmt::format("({})?", rest) : rest;
  };
  char first = low.empty() ? '0' : low[0];
  char last = high.empty() ? '9' : high[0];
  std::vector<std::string> alternatives;
  if (!high.empty()) {
    const bool is_at_minimum = first == last && !low.empty();
    alternatives.push_back(
        last + match_after_digit(is_at_minimum ? low.substr(1) : "", high.substr(1), true));
    --last;
  }
  if (low.size() > 1 && first <= last) {
    alternatives.push_back(first + match_after_digit(low.substr(1), "", false));
    ++first;
  }
  if (first <= last) {
    alternatives.push_back(fmt::format("[{}-{}]{}", first, last, match_after_digit("", "", false)));
  }
  return (integer_count == 0 ? R"(\.)" : "") + JoinAlternatives(alternatives);
}

std::string MatchMantissa(const Decades& decades, int integer_count) {
  return MatchDigits(decades.min_digits.empty() ? "1" : decades.min_digits, decades.max_digits,
                     integer_count);
}

// Requires 0 <= minimum <= maximum.
std::string MatchInteger(int minimum, int maximum) {
  const std::string anchored = xgrammar::GenerateRangeRegex(minimum, maximum);
  return fmt::format("0*({})", anchored.substr(1, anchored.size() - 2));
}

std::string MatchExponent(int minimum, int maximum) {
  std::vector<std::string> alternatives;
  if (maximum >= 0) alternatives.push_back(R"(\+?)" + MatchInteger(std::max(minimum, 0), maximum));
  if (minimum <= 0) alternatives.push_back("-" + MatchInteger(std::max(-maximum, 0), -minimum));
  return "[eE]" + JoinAlternatives(alternatives);
}

void AppendPlainPatterns(const Decades& decades, std::vector<std::string>& patterns) {
  const auto& [min_digits, max_digits, min_exponent, max_exponent] = decades;
  const auto get_bound = [](int count, bool is_unbounded) {
    return is_unbounded ? std::nullopt : std::optional<int64_t>(count);
  };
  const bool has_digit_bound = !min_digits.empty() || !max_digits.empty();
  if (min_exponent < 0) {
    const auto max_zero_count =
        get_bound(-min_exponent - 1, min_exponent == kMinExponent && !has_digit_bound);
    patterns.push_back(R"(0\.)" +
                       BuildRepetition("0", std::max(-max_exponent - 1, 0), max_zero_count) +
                       MatchMantissa(decades, -1));
  }
  if (max_exponent < 0) return;
  if (has_digit_bound) {
    patterns.push_back(MatchMantissa(decades, max_exponent + 1));
  } else {
    const auto max_count = get_bound(max_exponent, max_exponent == kMaxExponent);
    patterns.push_back("[1-9]" + BuildRepetition(R"(\d)", std::max(min_exponent, 0), max_count) +
                       R"((\.\d+)?)");
  }
}

// Only a single decade has bounds on its digits.
std::vector<Decades> SplitIntoDecades(double minimum, double maximum) {
  Decimal low = ConvertToDecimal(minimum);
  if (low.digits == "1") low.digits.clear();
  const Decimal high = std::isinf(maximum) ? Decimal{"", kMaxExponent} : ConvertToDecimal(maximum);
  if (low.exponent == high.exponent) return {{low.digits, high.digits, low.exponent, low.exponent}};
  std::vector<Decades> parts;
  Decades middle{.min_exponent = low.exponent, .max_exponent = high.exponent};
  if (!low.digits.empty()) parts.push_back({low.digits, "", low.exponent, middle.min_exponent++});
  if (!high.digits.empty())
    parts.push_back({"", high.digits, high.exponent, middle.max_exponent--});
  if (middle.min_exponent <= middle.max_exponent) parts.push_back(middle);
  return parts;
}

// Returns an empty string if the range has no positive number.
std::string MatchPositiveNumber(double minimum, double maximum) {
  minimum = std::max(minimum, kMinMagnitude);
  if (minimum > maximum) return "";
  std::vector<std::string> patterns;
  for (const Decades& decades : SplitIntoDecades(minimum, maximum)) {
    AppendPlainPatterns(decades, patterns);
    for (int count = 0; count <= kMaxMantissaIntegerDigitCount; ++count) {
      patterns.push_back(
          (count == 0 ? "0" : "") + MatchMantissa(decades, count) +
          MatchExponent(decades.min_exponent - count + 1, decades.max_exponent - count + 1));
    }
  }
  return JoinAlternatives(patterns);
}

}  // namespace

std::string FormatNumberRange(const NumberRange& range) {
  return fmt::format("{}{} {}", kNumberRangePrefix, range.minimum, range.maximum);
}

NumberRange ParseNumberRange(const std::string& text) {
  char* separator = nullptr;
  const double minimum =
      std::strtod(&text.at(text.find(kNumberRangePrefix) + kNumberRangePrefix.size()), &separator);
  return {minimum, std::strtod(separator, nullptr)};
}

std::string BuildNumberPattern(const NumberRange& range) {
  std::vector<std::string> patterns;
  if (range.minimum <= 0 && range.maximum >= 0) {
    patterns.push_back(fmt::format(R"({}0(\.0+)?([eE][+-]?\d+)?)", range.minimum < 0 ? "-?" : ""));
  }
  const std::string positive = MatchPositiveNumber(range.minimum, range.maximum);
  if (!positive.empty()) patterns.push_back(positive);
  const std::string negative = MatchPositiveNumber(-range.maximum, -range.minimum);
  if (!negative.empty()) patterns.push_back("-" + negative);
  return patterns.empty() ? "" : JoinAlternatives(patterns);
}

}  // namespace seqsplit
