#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

// An amount in dollars, euros or pounds.
struct Amount {
  std::string_view text;
  bool has_leading_symbol = false;  // As in "$5", unlike "USD 5" and "5 €".
  std::string value;                // The currency's symbol, the sign and the exact number.
  std::string country;              // Of a dollar, if the text names one, as "US$" does.
  std::string spelling;             // The digits and separators, with a plain space for any space.
  bool is_ambiguous = false;        // A separator has two readings, as in "€1.859" and "$250 180".
  // `value` without the sign that parentheses give it, or empty if it has no parentheses.
  std::string parenthesized_value;
  bool is_enclosed = false;  // As in "($5)", which can be a loss or a remark, unlike "$(5)".
  // The type of its SignMarker, and `value` without that marker's sign. Empty without a marker.
  std::string marked_value;
  bool has_uncertain_sign = false;  // As in "$5 CR". It confirms only an equal `marked_value`.

  // Where either number is ambiguous, `evidence` needs the same spelling, apart from zero cents.
  bool IsConfirmedBy(const Amount& evidence) const;
};

// Returns whether a magnitude, a group of digits or a fraction follows `number`, a part of `text`.
bool ContinuesNumber(std::string_view text, std::string_view number);

// Each also accepts a fullwidth parenthesis.
inline bool EndsWithOpeningParenthesis(std::string_view text) {
  return text.ends_with('(') || text.ends_with("（");
}
inline bool StartsWithClosingParenthesis(std::string_view text) {
  return text.starts_with(')') || text.starts_with("）");
}

// Returns whether `text` ends with a "(" that makes a number negative: one that starts a table's
// cell, unless the number in words precedes it. In prose, "($5)" repeats an amount.
bool EndsWithLossParenthesis(std::string_view text);

// Returns whether the amount between `before` and `after` fills a table's cell together with a
// minus sign that is apart from it or follows it, as in "| - $5 |" and "| $5.00- |".
bool HasDetachedMinus(std::string_view before, std::string_view after);

// A word or a bracket beside a number that can give it a sign.
struct SignMarker {
  enum class Type : uint8_t { kNone, kWord, kAngleBrackets, kCredit, kDebit };

  Type type = Type::kNone;
  std::string_view source;   // Of angle brackets, the opening one.
  bool is_operator = false;  // As in "the price minus $5", whose amount is positive.

  bool IsNegative() const {
    return (type == Type::kWord && !is_operator) || type == Type::kAngleBrackets;
  }
};

// Returns the marker of the amount between `before` and `after`: "minus $5", "negative $5", "<$5>",
// "$5 CR" or "$5 DR". The sign of the last two depends on the account.
SignMarker FindSignMarker(std::string_view before, std::string_view after);

// "$2 million", "USD 2,000,000.00" and "2m dollars" have the same value.
std::vector<Amount> ListAmounts(std::string_view text);

}  // namespace seqsplit
