#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

// A period, a percentage or a day of a month.
struct Quantity {
  std::string_view text;
  // Equal for each spelling: "thirty (30) business days" and "30-day" have "30 day", and both
  // "March 1" and "1st of March" have "3/1". A year follows, as in "3/1/2027".
  std::u32string key;
};

// Returns the quantities of `text`, in its order.
std::vector<Quantity> ListQuantities(std::string_view text);

}  // namespace seqsplit
