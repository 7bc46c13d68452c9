#pragma once

#include <span>
#include <vector>

#include "calibration/head_errors.h"
#include "plan/calibration.h"

namespace seqsplit {

// What calibration knows about each head. Indexed as CompressionSettings::heads.
struct HeadRanking {
  std::vector<double> answer_errors;  // HeadErrors::answer under segment means.
  std::vector<double> effects;        // Proportional to the KL divergence that means cause.
  // The head's error with rows at a fixed number of bits, divided by its error with means.
  std::vector<double> quantization_shares;
  std::vector<HeadErrors> cluster_errors;  // Under each of ListClusterProbes.
};

// Makes the `retrieval_head_count` heads with the largest effects retrieval heads, and gives them
// `mean_bit_count` bits on average, each further bit to the head where it removes the most error.
std::vector<HeadCompression> AllocateBits(const HeadRanking& ranking, int retrieval_head_count,
                                          double mean_bit_count);

// Returns a table with head scores and compression steps, but no measurements.
CalibrationTable BuildCompressionSteps(const ModelShape& shape, const HeadRanking& ranking);

// Returns the table's step of that name, or the lossless settings for "lossless". Fails with
// kNotFound.
Result<CalibratedSettings> FindCompressionStep(const CalibrationTable& table,
                                               const std::string& name);

// Returns whether the step exists for comparison only. Such a step is measured at one slice count.
bool IsBaselineStep(const CalibratedSettings& step);

// Adds the results of BuildSevenBitStep that are worth measuring and that `table` lacks.
void AddSevenBitSteps(const ModelShape& shape, CalibrationTable& table);

}  // namespace seqsplit
