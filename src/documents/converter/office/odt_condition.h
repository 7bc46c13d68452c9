#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

namespace seqsplit {

using OdtValue = std::variant<double, std::string>;
using OdtVariables = std::map<std::string, OdtValue>;  // By name, in lower case.

// Evaluates a condition of LibreOffice Writer, such as `ooow:Plan == "B" AND NOT Pets`. Returns
// nothing if it has an unknown variable, or more than comparisons and logical operators.
std::optional<bool> EvaluateOdtCondition(std::string_view condition, const OdtVariables& variables);

}  // namespace seqsplit
