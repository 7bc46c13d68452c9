#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "plan/plan.h"

namespace seqsplit {

// The share of answer tokens at which a plan's top token equals that of exact attention.
struct AccuracyMeasurement {
  int slice_count = 0;
  int prompt_token_count = 0;
  double accuracy = 0;
  double accuracy_lower_bound = 0;  // Of the 95% confidence interval.
  double accuracy_upper_bound = 0;
  double kl_divergence = 0;
};

// One step of the ladder of compression settings.
struct CalibratedSettings {
  std::string name;
  CompressionSettings compression;
  std::vector<AccuracyMeasurement> measurements;
};

struct CalibrationTable {
  std::string model_hash;
  int numerics_version = kNumericsVersion;
  std::vector<double> head_scores;  // Indexed as CompressionSettings::heads.
  std::vector<CalibratedSettings> ladder;
};

// Returns the accuracy of `settings` for a plan of this size, or nothing outside the measured
// range.
std::optional<double> LookUpAccuracy(const CalibratedSettings& settings, int slice_count,
                                     int prompt_token_count);

std::string FormatCalibrationTable(const CalibrationTable& table);
Result<CalibrationTable> ParseCalibrationTable(std::string_view json_text);

// Returns the table that ships with the program for this model and kNumericsVersion, if any.
std::optional<CalibrationTable> FindBuiltInCalibrationTable(const std::string& model_hash);

}  // namespace seqsplit
