#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "plan/calibration.h"

namespace seqsplit {

// Returns each step of `table`, then the lossless settings, with its measurements and with the
// bytes that a slice of 2,000 tokens sends, by kind of row. Those are the mean over the 15 pairs of
// a sender and a later receiver among six equal slices. The selection steps follow.
nlohmann::ordered_json DescribeCalibrationTable(const ModelShape& shape,
                                                const CalibrationTable& table);

// Returns the same as text tables, and the steps that reach the default accuracy floor.
std::string FormatCalibrationReport(const ModelShape& shape, const CalibrationTable& table);

}  // namespace seqsplit
