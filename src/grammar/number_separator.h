#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

// A stored response depends on every result of the last two functions, so a change adds a version:
//   0  Release 0.3.0. It also replaces allowed tokens; see ListNumberCompletions.
//   1  Replaces only rejected tokens, and distinguishes the fields of a CSV row from digit groups.
//   2  Also lets the model continue a number such as "1.250" in a language with a decimal comma.
inline constexpr int kNumberRuleVersion = 2;

inline bool StartsWithAsciiDigit(std::string_view text) {
  return !text.empty() && text[0] >= '0' && text[0] <= '9';
}

struct PointGroupedNumber {
  std::string_view text;
  bool is_ambiguous = false;  // Its only separator can also be a decimal point.
};

// Returns the numbers of `text` whose form shows that their points separate groups, such as
// 1.975,50, and the ambiguous ones in euros or square metres, such as "1.250 €". It decides only
// what a prompt states, so a change needs no version.
std::vector<PointGroupedNumber> ListPointGroupedNumbers(std::string_view text);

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
