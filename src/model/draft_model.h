#pragma once

// A draft model is a small chat model that a node holds beside its main model.

#include <string>
#include <string_view>

namespace seqsplit {

// As the value of --draft-model, it overrides the name in the calibration table.
inline constexpr std::string_view kNoDraftModelName = "none";
// It expands requests as well as at 8 bits, in 61% of the memory (journal/request-expansion.md).
inline constexpr int kDraftWeightBitCount = 4;

// Returns the name or path of the draft model, or an empty string for none.
inline std::string SelectDraftModelName(const std::string& option_value,
                                        const std::string& table_value) {
  if (option_value == kNoDraftModelName) return "";
  return option_value.empty() ? table_value : option_value;
}

}  // namespace seqsplit
