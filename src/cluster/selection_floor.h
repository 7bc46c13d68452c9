#pragma once

#include <optional>

#include "plan/calibration.h"

namespace seqsplit {

// Of a new cluster. See journal/selection-by-default.md.
inline constexpr double kDefaultSelectionFloor = 0.95;

// Returns the highest floor in hundredths, up to the default, at which `table` permits passages.
// Returns nothing if it has no step for them.
std::optional<double> SuggestSelectionFloor(const CalibrationTable& table);

}  // namespace seqsplit
