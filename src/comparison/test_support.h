#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "comparison/comparison.h"

namespace seqsplit {

// Returns "TYPE: OLD -> NEW" for each change, on one line.
inline std::vector<std::string> DescribeChanges(std::string_view old_text,
                                                std::string_view new_text) {
  const ComparisonReport report = Comparison(old_text, new_text).BuildReport().value();
  std::vector<std::string> descriptions;
  for (const DocumentChange& change : report.changes) {
    descriptions.push_back(fmt::format("{}: {} -> {}", GetChangeTypeName(change.type),
                                       change.old_text, change.new_text));
    std::ranges::replace(descriptions.back(), '\n', ' ');
  }
  return descriptions;
}

}  // namespace seqsplit
