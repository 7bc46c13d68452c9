#pragma once

#include <span>
#include <vector>

#include "calibration/head_errors.h"
#include "plan/calibration.h"

namespace seqsplit {

// Returns the settings whose per-head errors BuildLadder needs. Each treats every head alike.
std::vector<CompressionSettings> ListHeadCandidates(const ModelShape& shape);

// Returns a table with head scores and a ladder, but no measurements. `errors` has the mean errors
// under each of ListHeadCandidates.
CalibrationTable BuildLadder(const ModelShape& shape, std::span<const HeadErrors> errors);

}  // namespace seqsplit
