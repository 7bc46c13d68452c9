#include "cluster/cluster_settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/json_fields.h"
#include "base/time_zone.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr std::string_view kMeasuredTableKeyPrefix = "measured_table/";
constexpr std::string_view kRoutingProbeKeyPrefix = "routing_probe/";
constexpr char kNoOrigins[] = "none";
constexpr size_t kMaxOriginListBytes = 4096;
constexpr double kMaxDeadlineMs = 86'400'000;
constexpr double kMinRetentionDays = 0.0007;  // A minute.
constexpr double kMaxRetentionDays = 36'500;
// The stored value of an unlimited retention period, and of a selection floor that is not set.
constexpr double kInfinity = std::numeric_limits<double>::infinity();

// The result sorts as the number does. Where the initial values of upgraded nodes differ, the
// registry keeps the greatest: the highest floor, and the longest deadline and retention period.
std::string FormatSortableNumber(double number) {
  return std::isinf(number) ? "inf" : fmt::format("{:030.21f}", std::abs(number));
}

Result<std::string> EncodeNumber(std::string_view key, const json& value, double minimum,
                                 double maximum, std::string_view alternative = "") {
  // NaN fails both comparisons.
  if (value.is_number() && value.get<double>() >= minimum && value.get<double>() <= maximum) {
    return FormatSortableNumber(value);
  }
  return MakeError(ErrorCode::kInvalidArgument, "{} must be a number from {} to {}{}", key, minimum,
                   maximum, alternative);
}

// A borrowed table says nothing about accuracy, so it must not outlast a change of the model.
std::string EncodeBorrowedCalibration(const ModelShape& model) {
  return fmt::format("{} {}", kBorrowedCalibration, model.model_hash);
}

bool IsTableForModel(const CalibrationTable& table, const ModelShape& model) {
  return table.model_hash == model.model_hash && table.numerics_version == kNumericsVersion;
}

Status ValidateCalibrationDocuments(const json& documents) {
  if (documents.is_array() && documents.size() >= kMinSampleCount &&
      std::all_of(documents.begin(), documents.end(), [](const json& text) {
        return text.is_string() &&
               text.get<std::string_view>().size() >= kMinCalibrationDocumentBytes;
      })) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "calibration needs at least {} documents, and each must be a text of at least "
                   "{} bytes",
                   kMinSampleCount, kMinCalibrationDocumentBytes);
}

Result<std::string> EncodeCalibration(const json& value, const ModelShape& model) {
  if (value == kBorrowedCalibration) return EncodeBorrowedCalibration(model);
  if (value.is_null()) return std::string(kNoCalibration);
  for (const std::string_view name : kCalibrationNames) {
    if (value == name) return std::string(name);
  }
  if (!value.is_object()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     R"(calibration must be "{}", {{"documents": [TEXT, ...]}} or a table from )"
                     "`seqsplit calibrate`",
                     fmt::join(kCalibrationNames, R"(", ")"));
  }
  std::string text = value.dump();
  if (text.size() > kMaxSettingBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "calibration has {} bytes, but the limit is {}",
                     text.size(), kMaxSettingBytes);
  }
  if (value.contains("documents")) {
    SEQSPLIT_RETURN_IF_ERROR(ValidateCalibrationDocuments(value["documents"]));
    return fmt::format("{} {}", kMeasuredCalibration, value["documents"].dump());
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const CalibrationTable table, ParseCalibrationTable(text));
  if (IsTableForModel(table, model)) return text;
  return MakeError(ErrorCode::kInvalidArgument,
                   "calibration is for another model or release: it has model_hash {} and "
                   "numerics_version {}, but the cluster has {} and {}",
                   table.model_hash, table.numerics_version, model.model_hash, kNumericsVersion);
}

std::vector<std::string> SplitAtCommas(const std::string& text) {
  std::vector<std::string> parts;
  std::istringstream stream(text);
  for (std::string part; std::getline(stream >> std::ws, part, ',');) parts.push_back(part);
  return parts;
}

bool IsValidOrigin(std::string_view origin) {
  if (!origin.starts_with("http://") && !origin.starts_with("https://")) return false;
  const std::string_view authority = origin.substr(origin.find('/') + 2);
  return !authority.empty() && std::ranges::all_of(authority, [](unsigned char byte) {
    return std::isalnum(byte) != 0 || std::string_view(".-_:[]").contains(static_cast<char>(byte));
  });
}

Result<std::string> EncodeOrigins(const json& value) {
  if (value.is_null()) return kNoOrigins;
  std::string text = value.is_string() ? value.get<std::string>() : "";
  if (!text.empty() && text.size() <= kMaxOriginListBytes &&
      std::ranges::all_of(SplitAtCommas(text), IsValidOrigin)) {
    return text;
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "allowed_origins must be null, or at most {} bytes of comma-separated origins "
                   "such as https://intranet.example:8443, without a path or wildcard",
                   kMaxOriginListBytes);
}

Result<std::string> EncodeSetting(const std::string& key, const json& value,
                                  const ModelShape& model) {
  if (key == "deadline_ms") return EncodeNumber(key, value, 1, kMaxDeadlineMs);
  if (key == "accuracy_floor") return EncodeNumber(key, value, 0, 1);
  if (key == "selection_floor") {
    if (value.is_null()) return FormatSortableNumber(kInfinity);
    return EncodeNumber(key, value, 0, 1, ", or null to read every document whole");
  }
  if (key == "retention_days" || key == "audit_retention_days") {
    if (value == 0) return FormatSortableNumber(kInfinity);
    return EncodeNumber(key, value, kMinRetentionDays, kMaxRetentionDays, ", or 0 for no expiry");
  }
  if (key == "time_zone") {
    std::string name = value.is_string() ? value.get<std::string>() : "";
    SEQSPLIT_RETURN_IF_ERROR(GetUtcOffset(name, 0));
    return name;
  }
  if (key == "allowed_origins") return EncodeOrigins(value);
  if (key == "calibration") return EncodeCalibration(value, model);
  return MakeError(ErrorCode::kInvalidArgument,
                   "\"{:.64}\" is not a setting; the settings are deadline_ms, accuracy_floor, "
                   "selection_floor, retention_days, audit_retention_days, time_zone, "
                   "allowed_origins and calibration",
                   key);
}

// A probe depends only on the model, so a table without one takes that of the built-in table.
void AdoptTable(CalibrationTable table, ClusterSettings& settings) {
  if (!table.routing_probe) {
    if (const auto built_in_table = FindBuiltInCalibrationTable(table.model_hash))
      table.routing_probe = built_in_table->routing_probe;
  }
  settings.calibration = std::move(table);
}

void ApplyCalibration(const std::string& value, const ModelShape& model,
                      ClusterSettings& settings) {
  settings.calibration_documents.clear();
  if (value == kNoCalibration) {
    settings.calibration_source = kNoCalibration;
    settings.calibration = {.model_hash = model.model_hash};
  } else if (value == EncodeBorrowedCalibration(model)) {
    settings.calibration_source = kBorrowedCalibration;
    settings.calibration = BorrowBuiltInCalibrationTable(model);
  } else if (auto table = ParseCalibrationTable(value); table && IsTableForModel(*table, model)) {
    settings.calibration_source = "uploaded";
    AdoptTable(*std::move(table), settings);
  } else {
    settings.calibration_source = kBuiltInCalibration;
    settings.calibration = FindBuiltInCalibrationTable(model.model_hash)
                               .value_or(CalibrationTable{.model_hash = model.model_hash});
  }
  if (!value.starts_with(kMeasuredCalibration)) return;
  settings.calibration_source = kMeasuredCalibration;
  const json documents =
      json::parse(value.substr(kMeasuredCalibration.size()), nullptr, /*allow_exceptions=*/false);
  if (ValidateCalibrationDocuments(documents)) documents.get_to(settings.calibration_documents);
}

void ApplyMeasuredTable(const std::string& value, const ModelShape& model,
                        ClusterSettings& settings) {
  const bool lacks_built_in_table = settings.calibration_source == kBuiltInCalibration &&
                                    settings.calibration.compression_steps.empty();
  if (settings.calibration_source != kMeasuredCalibration && !lacks_built_in_table) return;
  if (auto table = ParseCalibrationTable(value); table && IsTableForModel(*table, model)) {
    // A cluster scores its steps on the sample contracts, and release 0.3.0 stored only their mean.
    constexpr int kLongestSampleTokenCount = 12'000;
    for (SelectionStep& step : table->selection_steps) {
      if (step.max_prompt_token_count == 0) step.max_prompt_token_count = kLongestSampleTokenCount;
    }
    AdoptTable(*std::move(table), settings);
  }
}

void ApplyFittedProbe(const std::string& value, ClusterSettings& settings) {
  if (settings.calibration.routing_probe || settings.calibration_source == kNoCalibration) return;
  const json encoded_probe = json::parse(value, nullptr, /*allow_exceptions=*/false);
  const JsonFields fields(encoded_probe, "routing probe");
  std::shared_ptr<const RoutingProbe> probe = DecodeRoutingProbe(fields);
  if (fields.GetStatus()) settings.calibration.routing_probe = std::move(probe);
}

double ParseStoredNumber(const std::string& value) {
  double number = -1;
  std::from_chars(value.data(), value.data() + value.size(), number);
  return number;
}

double ConvertRetentionDays(double number) {
  return number <= kMaxRetentionDays ? std::max(number, 0.0) : 0;
}

}  // namespace

Duration DecodeRetentionPeriod(const std::string& value) {
  return ClusterSettings{.retention_days = ConvertRetentionDays(ParseStoredNumber(value))}
      .GetRetentionPeriod();
}

Duration ComputeCacheLifetime(Duration retention_period) {
  constexpr Duration kMaxLifetime = std::chrono::hours(1);
  return retention_period > Duration() ? std::min(retention_period, kMaxLifetime) : kMaxLifetime;
}

Duration ClusterSettings::GetRetentionPeriod() const {
  return std::chrono::round<Duration>(retention_days * std::chrono::days(1));
}

Result<RegistryEntries> EncodeSettings(const json& values, const ModelShape& model) {
  RegistryEntries entries;
  for (const auto& [key, value] : values.items()) {
    SEQSPLIT_ASSIGN_OR_RETURN(std::string encoded_value, EncodeSetting(key, value, model));
    entries.emplace_back(std::string(kSettingKeyPrefix) + key, std::move(encoded_value));
  }
  return entries;
}

std::string BuildMeasuredTableKey(std::string_view model_hash) {
  return fmt::format("{}{}{}", kSettingKeyPrefix, kMeasuredTableKeyPrefix, model_hash);
}

std::string BuildRoutingProbeKey(std::string_view model_hash) {
  return fmt::format("{}{}{}", kSettingKeyPrefix, kRoutingProbeKeyPrefix, model_hash);
}

Status CheckCalibrationSource(const json& values, std::string_view model_name) {
  if (model_name.starts_with("random:") || !values.contains("calibration") ||
      values["calibration"] != kBorrowedCalibration) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument, "a borrowed calibration needs a random: model");
}

Status ApplySettingEntry(const std::string& registry_key, const std::string& value,
                         const ModelShape& model, ClusterSettings& settings) {
  const std::string key = registry_key.substr(kSettingKeyPrefix.size());
  const double number = ParseStoredNumber(value);
  if (key == "calibration") {
    ApplyCalibration(value, model, settings);
  } else if (key.starts_with(kMeasuredTableKeyPrefix)) {
    if (registry_key == BuildMeasuredTableKey(model.model_hash)) {
      ApplyMeasuredTable(value, model, settings);
    }
  } else if (key.starts_with(kRoutingProbeKeyPrefix)) {
    if (registry_key == BuildRoutingProbeKey(model.model_hash)) ApplyFittedProbe(value, settings);
  } else if (key == "allowed_origins") {
    settings.allowed_origins = SplitAtCommas(value == kNoOrigins ? "" : value);
  } else if (key == "time_zone") {
    settings.time_zone = value;
  } else if (key == "deadline_ms" && number >= 1 && number <= kMaxDeadlineMs) {
    settings.deadline = std::chrono::milliseconds(std::lround(number));
  } else if (key == "accuracy_floor" && number >= 0) {
    settings.accuracy_floor = number;
  } else if (key == "selection_floor" && number >= 0) {
    settings.selection_floor = number <= 1 ? std::optional(number) : std::nullopt;
  } else if (key == "retention_days" && number >= 0) {
    settings.retention_days = ConvertRetentionDays(number);
  } else if (key == "audit_retention_days" && number >= 0) {
    settings.audit_retention_days = ConvertRetentionDays(number);
  } else {
    return MakeError(ErrorCode::kDataCorrupt, "the registry entry {} is not a valid setting",
                     registry_key);
  }
  return {};
}

json FormatSettingsJson(const ClusterSettings& settings) {
  const auto format_days = [](double days) {
    return days == std::round(days) ? json(std::lround(days)) : json(days);
  };
  const std::string origins = fmt::to_string(fmt::join(settings.allowed_origins, ","));
  return {{"deadline_ms", settings.deadline / std::chrono::milliseconds(1)},
          {"accuracy_floor", settings.accuracy_floor},
          {"selection_floor", settings.selection_floor ? json(*settings.selection_floor) : json()},
          {"retention_days", format_days(settings.retention_days)},
          {"audit_retention_days", format_days(settings.audit_retention_days)},
          {"time_zone", settings.time_zone},
          {"allowed_origins", origins.empty() ? json() : json(origins)},
          {"calibration", settings.calibration_source}};
}

}  // namespace seqsplit
