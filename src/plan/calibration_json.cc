// The stored form of a calibration table, and the tables that ship with the program.

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "base/json_fields.h"
#include "plan/calibration.h"
#include "plan/compression_json.h"

namespace seqsplit {

// A JSON array of the tables in calibration_tables/; see CMakeLists.txt.
std::string_view GetBuiltInCalibrationTablesJson();

namespace {

using Json = nlohmann::ordered_json;

// Version 1 has no sample counts, lookups, selection steps or scores. Version 2 has no clusters.
// Version 3 has no routing probe and no 7-bit documents.
constexpr int kFormatVersion = 4;
constexpr const char* kCompressionStepsKey = "ladder";

// Release 0.3 would select passages with a digest's step, so those have a key that it ignores.
const char* GetSelectionStepsKey(bool is_digest) {
  return is_digest ? "digest_steps" : "selection_steps";
}

double GetShare(const JsonFields& fields, const std::string& key) {
  const double share = fields.Get<double>(key);
  if (share < 0 || share > 1) fields.Reject(key, "must be in [0, 1]");
  return share;
}

Json EncodeStep(const CalibratedSettings& step) {
  Json json = {{"name", step.name}};
  json.update(FormatCompression(step.compression));
  Json& measurements = json["measurements"] = Json::array();
  for (const AccuracyMeasurement& measurement : step.measurements) {
    measurements.push_back(EncodeAccuracyMeasurement(measurement));
  }
  return json;
}

AccuracyMeasurement DecodeMeasurement(const JsonFields& fields) {
  return {.slice_count = fields.Get<int>("slice_count"),
          .prompt_token_count = fields.Get<int>("prompt_token_count"),
          .accuracy = GetShare(fields, "accuracy"),
          .accuracy_lower_bound = GetShare(fields, "accuracy_lower_bound"),
          .accuracy_upper_bound = GetShare(fields, "accuracy_upper_bound"),
          .kl_divergence = fields.Get<double>("kl_divergence"),
          .sample_count = fields.Get("sample_count", 0),
          .lookup_count = fields.Get("lookup_count", 0),
          .lookup_loss = fields.Get("lookup_loss", 0.0),
          .lookup_loss_upper_bound = fields.Get("lookup_loss_upper_bound", 1.0)};
}

SelectionStep DecodeSelectionStep(const JsonFields& fields, bool is_digest,
                                  const CalibrationTable& table) {
  SelectionStep step{.name = fields.Get<std::string>("name"),
                     .share = GetShare(fields, "share"),
                     .prompt_token_count = fields.Get<int>("prompt_token_count"),
                     .compression_name = fields.Get<std::string>("compression_name"),
                     .score = GetShare(fields, "score"),
                     .is_digest = is_digest};
  if (fields.Contains("seven_bit_score"))
    step.seven_bit_score = GetShare(fields, "seven_bit_score");
  step.max_prompt_token_count = fields.Get("max_prompt_token_count", 0);
  step.max_long_prompt_token_count = fields.Get("max_long_prompt_token_count", 0);
  if (fields.Contains("ranking")) {
    const JsonFields ranking = fields.GetObject("ranking");
    step.ranking = {.version = ranking.Get<int>("version"),
                    .encoder_hash = ranking.Get<std::string>("encoder_hash", ""),
                    .uses_draft_model = ranking.Get<bool>("uses_draft_model"),
                    .draft_model_hash = ranking.Get<std::string>("draft_model_hash", "")};
  }
  if (fields.Contains("conditions")) {
    for (const JsonFields& condition : fields.GetObjects("conditions"))
      step.condition_scores[condition.Get<std::string>("condition")] = GetShare(condition, "score");
  }
  if (step.prompt_token_count <= 0) fields.Reject("prompt_token_count", "must be positive");
  const std::vector<SelectionStep>& steps = table.selection_steps;
  if (step.share <=
      (steps.empty() || steps.back().is_digest != is_digest ? 0 : steps.back().share)) {
    fields.Reject("share", "must be positive and exceed the previous step's");
  }
  if (step.compression_name != "lossless" &&
      std::ranges::count(table.compression_steps, step.compression_name,
                         &CalibratedSettings::name) == 0) {
    fields.Reject("compression_name", "names no compression step of the table");
  }
  for (const JsonFields& task : fields.GetObjects("tasks")) {
    step.tasks.push_back({task.Get<std::string>("task"), task.Get<int>("question_count"),
                          GetShare(task, "whole_document_score"), GetShare(task, "score")});
  }
  return step;
}

// Gives a ranking to each step that has no "ranking" field. Ranking version 1 came with format 4
// and the drafting task, but such a table can keep a step of the table that it was extended from. A
// table without a question_count was not scored by `calibrate`, so its format does not date its
// steps.
void InferRankings(int format_version, CalibrationTable& table) {
  const auto has_drafting_task = [](const SelectionStep& step) {
    return std::ranges::count(step.tasks, "drafting", &TaskScore::task) > 0;
  };
  const bool has_drafting_step = std::ranges::any_of(table.selection_steps, has_drafting_task);
  for (SelectionStep& step : table.selection_steps) {
    if (step.ranking) continue;
    const bool is_outdated = (format_version < 4 && table.question_count > 0) ||
                             (has_drafting_step && !step.is_digest && !has_drafting_task(step));
    step.ranking = GetDefaultRanking(table);
    step.ranking->version = is_outdated ? 0 : 1;
  }
}

// Release 0.3.0 stored only the mean length of a step's prompts. Its question counts identify the
// sample contracts, of which the longest has 7/4 of that mean.
void InferMaxPromptLengths(CalibrationTable& table) {
  constexpr int kSampleQuestionCount = 82;
  constexpr int kSampleLookupCount = 30;
  const auto is_sample_lookup = [](const TaskScore& task) {
    return task.task == "lookup" && task.question_count == kSampleLookupCount;
  };
  for (SelectionStep& step : table.selection_steps) {
    if (step.max_prompt_token_count == 0 && table.question_count == kSampleQuestionCount &&
        std::ranges::any_of(step.tasks, is_sample_lookup)) {
      step.max_prompt_token_count = static_cast<int>(std::min<int64_t>(
          int64_t{7} * step.prompt_token_count / 4, std::numeric_limits<int>::max()));
    }
  }
}

CalibratedSettings DecodeStep(const JsonFields& fields, size_t head_count) {
  CalibratedSettings step;
  step.name = fields.Get<std::string>("name");
  step.compression = ParseCompression(fields);
  const Plan one_slice_plan{.slices = {{0, 1}}, .compression = step.compression};
  if (const Status status = ValidatePlan(one_slice_plan, 1, static_cast<int>(head_count));
      !status) {
    fields.Reject("compression", "is invalid: " + status.error().message);
  }
  for (const JsonFields& measurement : fields.GetObjects("measurements")) {
    step.measurements.push_back(DecodeMeasurement(measurement));
  }
  return step;
}

Result<CalibrationTable> DecodeTable(const nlohmann::json& json) {
  const JsonFields fields(json, "calibration table");
  const int version = fields.Get<int>("format_version");
  if (version < 1 || version > kFormatVersion) {
    fields.Reject(
        "format_version",
        fmt::format("is {}; this program reads versions 1 to {}", version, kFormatVersion),
        ErrorCode::kUnsupported);
  }
  CalibrationTable table;
  table.model_hash = fields.Get<std::string>("model_hash");
  table.numerics_version = fields.Get<int>("numerics_version");
  table.model_name = fields.Get<std::string>("model_name", "");
  table.draft_model_name = fields.Get<std::string>("draft_model", "");
  table.hidden_size = fields.Get("hidden_size", 0);
  table.head_scores = fields.Get<std::vector<double>>("head_scores");
  for (const JsonFields& step : fields.GetObjects(kCompressionStepsKey)) {
    table.compression_steps.push_back(DecodeStep(step, table.head_scores.size()));
  }
  for (const bool is_digest : {false, true}) {
    if (!fields.Contains(GetSelectionStepsKey(is_digest))) continue;
    for (const JsonFields& step : fields.GetObjects(GetSelectionStepsKey(is_digest)))
      table.selection_steps.push_back(DecodeSelectionStep(step, is_digest, table));
  }
  table.question_count = fields.Get("question_count", 0);
  if (table.question_count > 0)
    table.whole_document_score = GetShare(fields, "whole_document_score");
  InferRankings(version, table);
  InferMaxPromptLengths(table);
  if (fields.Contains("routing_probe"))
    table.routing_probe = DecodeRoutingProbe(fields.GetObject("routing_probe"));
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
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

Json EncodeAccuracyMeasurement(const AccuracyMeasurement& measurement) {
  return {{"slice_count", measurement.slice_count},
          {"prompt_token_count", measurement.prompt_token_count},
          {"accuracy", measurement.accuracy},
          {"accuracy_lower_bound", measurement.accuracy_lower_bound},
          {"accuracy_upper_bound", measurement.accuracy_upper_bound},
          {"kl_divergence", measurement.kl_divergence},
          {"sample_count", measurement.sample_count},
          {"lookup_count", measurement.lookup_count},
          {"lookup_loss", measurement.lookup_loss},
          {"lookup_loss_upper_bound", measurement.lookup_loss_upper_bound}};
}

Json EncodeSelectionStep(const SelectionStep& step) {
  Json tasks = Json::array();
  for (const TaskScore& task : step.tasks) {
    tasks.push_back({{"task", task.task},
                     {"question_count", task.question_count},
                     {"whole_document_score", task.whole_document_score},
                     {"score", task.score}});
  }
  Json json = {{"name", step.name},
               {"share", step.share},
               {"prompt_token_count", step.prompt_token_count},
               {"compression_name", step.compression_name},
               {"score", step.score},
               {"tasks", tasks}};
  if (step.seven_bit_score) json["seven_bit_score"] = *step.seven_bit_score;
  if (step.max_prompt_token_count > 0) json["max_prompt_token_count"] = step.max_prompt_token_count;
  if (step.max_long_prompt_token_count > 0)
    json["max_long_prompt_token_count"] = step.max_long_prompt_token_count;
  if (step.ranking) {
    json["ranking"] = {{"version", step.ranking->version},
                       {"encoder_hash", step.ranking->encoder_hash},
                       {"uses_draft_model", step.ranking->uses_draft_model},
                       {"draft_model_hash", step.ranking->draft_model_hash}};
  }
  for (const auto& [condition, score] : step.condition_scores)
    json["conditions"].push_back({{"condition", condition}, {"score", score}});
  return json;
}

std::string FormatCalibrationTable(const CalibrationTable& table) {
  Json json = {{"format_version", kFormatVersion}, {"model_name", table.model_name},
               {"model_hash", table.model_hash},   {"draft_model", table.draft_model_name},
               {"hidden_size", table.hidden_size}, {"numerics_version", table.numerics_version},
               {"head_scores", table.head_scores}, {kCompressionStepsKey, Json::array()},
               {"selection_steps", Json::array()}};
  if (table.draft_model_name.empty()) json.erase("draft_model");
  for (const CalibratedSettings& step : table.compression_steps) {
    json[kCompressionStepsKey].push_back(EncodeStep(step));
  }
  for (const SelectionStep& step : table.selection_steps) {
    json[GetSelectionStepsKey(step.is_digest)].push_back(EncodeSelectionStep(step));
  }
  if (table.question_count > 0) {
    json["question_count"] = table.question_count;
    json["whole_document_score"] = table.whole_document_score;
  }
  if (table.routing_probe) json["routing_probe"] = EncodeRoutingProbe(*table.routing_probe);
  constexpr int kMeasurementDepth = 4;
  return FormatIndented(json, kMeasurementDepth, "") + "\n";
}

Result<CalibrationTable> ParseCalibrationTable(std::string_view json_text) {
  return DecodeTable(nlohmann::json::parse(json_text, nullptr, /*allow_exceptions=*/false));
}

Result<CalibrationTable> ReadCalibrationTable(const std::string& path, const ModelShape& shape) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  SEQSPLIT_ASSIGN_OR_RETURN(CalibrationTable table, ParseCalibrationTable(text));
  if (table.model_hash != shape.model_hash) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} is for another model: its model_hash is {}, not {}", path,
                     table.model_hash, shape.model_hash);
  }
  if (table.numerics_version != kNumericsVersion) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "{0} was measured with numerics version {1}, but this program computes version "
        "{2}; measure its settings again with `seqsplit calibrate --steps-from {0}`",
        path, table.numerics_version, kNumericsVersion);
  }
  return table;
}

std::vector<CalibrationTable> ListBuiltInCalibrationTables() {
  static const std::vector<CalibrationTable> kTables = [] {
    std::vector<CalibrationTable> tables;
    for (const auto& json : nlohmann::json::parse(GetBuiltInCalibrationTablesJson())) {
      if (json.at("numerics_version") == kNumericsVersion)
        tables.push_back(DecodeTable(json).value());
    }
    return tables;
  }();
  return kTables;
}

std::optional<CalibrationTable> FindBuiltInCalibrationTable(const std::string& model_hash) {
  for (CalibrationTable& table : ListBuiltInCalibrationTables()) {
    if (table.model_hash == model_hash) return std::move(table);
  }
  return std::nullopt;
}

CalibrationTable BorrowBuiltInCalibrationTable(const ModelShape& shape) {
  std::vector<CalibrationTable> tables = ListBuiltInCalibrationTables();
  std::erase_if(tables, [](const CalibrationTable& table) {
    return std::ranges::none_of(table.compression_steps, [](const CalibratedSettings& step) {
      return LookUpAccuracy(step, /*slice_count=*/32, /*prompt_token_count=*/32000).has_value();
    });
  });
  const auto nearest = std::ranges::min_element(tables, {}, [&](const CalibrationTable& table) {
    return std::abs(table.hidden_size - shape.hidden_size);
  });
  return BorrowCalibrationTable(std::move(*nearest), shape);
}

}  // namespace seqsplit
