#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

// A stored response depends on every result of these functions, so each change adds a version:
//   0  Release 0.3.0. It also replaces allowed tokens; see ListNumberCompletions.
//   1  Replaces only rejected tokens, and distinguishes the fields of a CSV row from digit groups.
//   2  Also continues the numbers of ListPointGroupedNumbers.
inline constexpr int kNumberRuleVersion = 2;

inline bool StartsWithAsciiDigit(std::string_view text) {
  return !text.empty() && text[0] >= '0' && text[0] <= '9';
}

// Returns whether `prompt` has a number such as 12.500,00 or 1.250.000, or an amount such as
// 80,50 € or 1.250 €.
bool UsesPointGroups(std::string_view prompt);

// Returns views of the numbers in `text` whose points separate groups. Either their form shows it,
// as for 1.975,50, or their sentence is in a language with a decimal comma, as for "1.250 m²".
std::vector<std::string_view> ListPointGroupedNumbers(std::string_view text);

// Returns whether `text` has such a number, or amounts such as both "1.250 €" and "80,50 €".
bool HasPointGroupedAmount(std::string_view text);

// A response ends with `digits`, and its grammar has rejected `token`. Returns whether a further
// digit would change the number that the model was writing: true for the "." of 975.50 and the "-"
// of 10-15, but false for the "," of 1,250 and for a magnitude such as " million". A "," or "." has
// the meaning that it has after the same digits in `prompt`, or else its English one. False
// inside an identifier of `prompt`, such as a telephone number; unless `is_in_string`, that needs
// nine digits.
bool IsNumberTerminator(std::string_view digits, std::string_view token, std::string_view prompt,
                        bool is_in_string, int rule_version);

// A response ends with `text`, such as "1.975", and the model continues it with `token`. If `text`
// starts a number of `prompt` whose "." separates groups, returns what can follow to give a JSON
// number that value: "50e3" for 1.975,50. Only version 0 does that.
std::set<std::string> ListNumberCompletions(std::string_view text, std::string_view token,
                                            std::string_view prompt);

}  // namespace seqsplit
