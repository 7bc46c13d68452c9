#pragma once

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

  // Where either number is ambiguous, `evidence` needs the same spelling, apart from zero cents.
  bool IsConfirmedBy(const Amount& evidence) const;
};

// Returns whether `rest`, which follows `number`, starts with a magnitude, a group of digits or a
// fraction of that number.
bool ContinuesNumber(std::string_view number, std::string_view rest);

// "$2 million", "USD 2,000,000.00" and "2m dollars" have the same value.
std::vector<Amount> ListAmounts(std::string_view text);

}  // namespace seqsplit
