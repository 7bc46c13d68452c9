#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "plan/model_shape.h"
#include "plan/plan.h"

namespace seqsplit {

// At 0.95, the default model's cheapest plans lose over 3 points of correct answers
// (journal/accuracy-floor.md).
inline constexpr double kDefaultAccuracyFloor = 0.96;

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

// The defaults are the starting plan.
struct CompressionParameters {
  double retrieval_head_share = 0.35;
  int row_bit_count = 5;
  int segment_token_count = 16;
  int prefix_token_count = 256;
  int halo_token_count = 256;
  int window_bit_count = 8;
};

// Makes the heads with the highest `head_scores` retrieval heads and the others summary heads. The
// count is rounded to the nearest integer, and ties break by index.
CompressionSettings BuildCompressionSettings(std::span<const double> head_scores,
                                             const CompressionParameters& parameters);

// Returns true if every head sends every row at cache precision.
bool IsLossless(const CompressionSettings& compression);

// Returns the accuracy of `settings` for a plan of this size: 1 for one slice or lossless settings,
// otherwise the lowest accuracy among the nearest measurements on each side of `slice_count` and of
// `prompt_token_count`. Returns nothing outside the measured range.
std::optional<double> LookUpAccuracy(const CalibratedSettings& settings, int slice_count,
                                     int prompt_token_count);

nlohmann::ordered_json EncodeAccuracyMeasurement(const AccuracyMeasurement& measurement);

// Returns versioned JSON.
std::string FormatCalibrationTable(const CalibrationTable& table);

// Fails with kInvalidArgument, or with kUnsupported for a later format version.
Result<CalibrationTable> ParseCalibrationTable(std::string_view json_text);

// Reads a table from a file. Fails as ReadFile and ParseCalibrationTable do, and with
// kInvalidArgument if it is for another model or numerics version.
Result<CalibrationTable> ReadCalibrationTable(const std::string& path, const ModelShape& shape);

// Returns the table that ships with the program for this model and kNumericsVersion, if any.
std::optional<CalibrationTable> FindBuiltInCalibrationTable(const std::string& model_hash);

// Returns every table that ships with the program for kNumericsVersion.
std::vector<CalibrationTable> ListBuiltInCalibrationTables();

// Returns `source` with its heads resampled to those of `shape`, layer position by layer position.
// Its accuracies do not apply to that model: it serves only to time models with random weights.
CalibrationTable BorrowCalibrationTable(CalibrationTable source, const ModelShape& shape);

}  // namespace seqsplit
