// The stored form of a calibration table, and the tables that ship with the program.

#include <nlohmann/json.hpp>

#include "base/file.h"
#include "plan/calibration.h"

namespace seqsplit {

// A JSON array of the tables in calibration_tables/; see CMakeLists.txt.
std::string_view GetBuiltInCalibrationTablesJson();

namespace {

using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;

Json EncodeStep(const CalibratedSettings& step) {
  Json row_bit_counts = Json::array();
  Json segment_token_counts = Json::array();
  for (const HeadCompression& head : step.compression.heads) {
    row_bit_counts.push_back(head.row_bit_count);
    segment_token_counts.push_back(head.segment_token_count);
  }
  Json measurements = Json::array();
  for (const AccuracyMeasurement& measurement : step.measurements) {
    measurements.push_back({{"slice_count", measurement.slice_count},
                            {"prompt_token_count", measurement.prompt_token_count},
                            {"accuracy", measurement.accuracy},
                            {"accuracy_lower_bound", measurement.accuracy_lower_bound},
                            {"accuracy_upper_bound", measurement.accuracy_upper_bound},
                            {"kl_divergence", measurement.kl_divergence}});
  }
  return {{"name", step.name},
          {"prefix_token_count", step.compression.prefix_token_count},
          {"halo_token_count", step.compression.halo_token_count},
          {"window_bit_count", step.compression.window_bit_count},
          {"row_bit_counts", row_bit_counts},
          {"segment_token_counts", segment_token_counts},
          {"measurements", measurements}};
}

// The Decode functions throw Json::exception for a missing or mistyped field.
Result<AccuracyMeasurement> DecodeMeasurement(const Json& json) {
  const AccuracyMeasurement measurement{.slice_count = json.at("slice_count"),
                                        .prompt_token_count = json.at("prompt_token_count"),
                                        .accuracy = json.at("accuracy"),
                                        .accuracy_lower_bound = json.at("accuracy_lower_bound"),
                                        .accuracy_upper_bound = json.at("accuracy_upper_bound"),
                                        .kl_divergence = json.at("kl_divergence")};
  if (measurement.slice_count < 1 || measurement.prompt_token_count < 1 ||
      measurement.accuracy < 0 || measurement.accuracy > 1) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "calibration measurement needs positive counts and an accuracy in [0, 1]: {}",
                     json.dump());
  }
  return measurement;
}

Result<CalibratedSettings> DecodeStep(const Json& json, size_t head_count) {
  CalibratedSettings step{.name = json.at("name"),
                          .compression = {.prefix_token_count = json.at("prefix_token_count"),
                                          .halo_token_count = json.at("halo_token_count"),
                                          .window_bit_count = json.at("window_bit_count")}};
  const auto row_bit_counts = json.at("row_bit_counts").get<std::vector<int>>();
  const auto segment_token_counts = json.at("segment_token_counts").get<std::vector<int>>();
  if (row_bit_counts.size() != segment_token_counts.size()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "calibration step \"{}\" has {} row_bit_counts but {} segment_token_counts",
                     step.name, row_bit_counts.size(), segment_token_counts.size());
  }
  for (size_t head = 0; head < row_bit_counts.size(); ++head) {
    step.compression.heads.push_back({row_bit_counts[head], segment_token_counts[head]});
  }
  const Plan one_slice_plan{.model_hash = "0", .slices = {{0, 1}}, .compression = step.compression};
  if (auto status = ValidatePlan(one_slice_plan, 1, static_cast<int>(head_count)); !status) {
    return MakeError(ErrorCode::kInvalidArgument, "calibration step \"{}\": {}", step.name,
                     status.error().message);
  }
  for (const Json& measurement : json.at("measurements")) {
    SEQSPLIT_ASSIGN_OR_RETURN(step.measurements.emplace_back(), DecodeMeasurement(measurement));
  }
  return step;
}

Result<CalibrationTable> DecodeTable(const Json& json) {
  if (const int version = json.at("format_version"); version != kFormatVersion) {
    return MakeError(ErrorCode::kUnsupported,
                     "calibration table has format_version {}; this program reads version {}",
                     version, kFormatVersion);
  }
  CalibrationTable table{.model_hash = json.at("model_hash"),
                         .numerics_version = json.at("numerics_version"),
                         .head_scores = json.at("head_scores").get<std::vector<double>>()};
  for (const Json& step : json.at("ladder")) {
    SEQSPLIT_ASSIGN_OR_RETURN(table.ladder.emplace_back(),
                              DecodeStep(step, table.head_scores.size()));
  }
  return table;
}

// Indents the outer `depth` levels, and writes deeper values and arrays of numbers on one line.
std::string FormatIndented(const Json& json, int depth, const std::string& indent) {
  if (depth == 0 || !json.is_structured() || json.empty() ||
      (json.is_array() && json.front().is_number())) {
    return json.dump();
  }
  std::string text = json.is_array() ? "[" : "{";
  for (const auto& item : json.items()) {
    text += fmt::format("{}\n{}  {}{}", text.size() > 1 ? "," : "", indent,
                        json.is_object() ? Json(item.key()).dump() + ": " : "",
                        FormatIndented(item.value(), depth - 1, indent + "  "));
  }
  return text + "\n" + indent + (json.is_array() ? "]" : "}");
}

}  // namespace

std::string FormatCalibrationTable(const CalibrationTable& table) {
  Json ladder = Json::array();
  for (const CalibratedSettings& step : table.ladder) ladder.push_back(EncodeStep(step));
  const Json json = {{"format_version", kFormatVersion},
                     {"model_hash", table.model_hash},
                     {"numerics_version", table.numerics_version},
                     {"head_scores", table.head_scores},
                     {"ladder", ladder}};
  constexpr int kMeasurementDepth = 4;
  return FormatIndented(json, kMeasurementDepth, "") + "\n";
}

Result<CalibrationTable> ParseCalibrationTable(std::string_view json_text) {
  try {
    return DecodeTable(Json::parse(json_text));
  } catch (const Json::exception& exception) {
    return MakeError(ErrorCode::kInvalidArgument, "malformed calibration table: {}",
                     exception.what());
  }
}

Result<CalibrationTable> ReadCalibrationTable(const std::string& path, const ModelShape& shape) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  SEQSPLIT_ASSIGN_OR_RETURN(CalibrationTable table, ParseCalibrationTable(text));
  if (table.model_hash != shape.model_hash || table.numerics_version != kNumericsVersion) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is for another model or numerics version",
                     path);
  }
  return table;
}

std::vector<CalibrationTable> ListBuiltInCalibrationTables() {
  std::vector<CalibrationTable> tables;
  for (const Json& json : Json::parse(GetBuiltInCalibrationTablesJson())) {
    if (json.at("numerics_version") == kNumericsVersion)
      tables.push_back(DecodeTable(json).value());
  }
  return tables;
}

std::optional<CalibrationTable> FindBuiltInCalibrationTable(const std::string& model_hash) {
  for (CalibrationTable& table : ListBuiltInCalibrationTables()) {
    if (table.model_hash == model_hash) return std::move(table);
  }
  return std::nullopt;
}

}  // namespace seqsplit
