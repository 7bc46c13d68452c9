#pragma once

// XGrammar's rule for a bounded number has six decimals and no exponent, so it would cut 2.5e6 to
// 2.5. A schema therefore has a placeholder constant for such a number, which the compilation
// replaces with a pattern.

#include <cmath>
#include <string>
#include <string_view>

namespace seqsplit {

inline constexpr std::string_view kNumberRangePrefix = "seqsplit-number-range:";

// Both bounds are inclusive.
struct NumberRange {
  double minimum = -HUGE_VAL;
  double maximum = HUGE_VAL;
};

// The result starts with kNumberRangePrefix.
std::string FormatNumberRange(const NumberRange& range);

// `text` contains a result of FormatNumberRange.
NumberRange ParseNumberRange(const std::string& text);

// Returns a pattern for the JSON numbers in `range`: those with any number of decimals, and those
// with an exponent after at most three integer digits. It is empty if there is none.
std::string BuildNumberPattern(const NumberRange& range);

}  // namespace seqsplit
