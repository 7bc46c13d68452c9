#pragma once

// The settings that all nodes share. Each is one registry entry, so concurrent changes of different
// settings do not overwrite each other.

#include <array>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/audit_keys.h"
#include "cluster/client_call.h"
#include "plan/calibration.h"

namespace seqsplit {

inline constexpr std::string_view kSettingKeyPrefix = "setting/";
inline constexpr std::string_view kRetentionSettingKey = "setting/retention_days";
inline constexpr size_t kMaxSettingBytes = size_t{1} << 20;
// A shorter text has too few tokens and lookups for a measurement.
inline constexpr size_t kMinCalibrationDocumentBytes = 1000;

// The table that ships with the program or, without one, the table that the cluster measures.
inline constexpr std::string_view kBuiltInCalibration = "built-in";
inline constexpr std::string_view kMeasuredCalibration = "measured";
inline constexpr std::string_view kNoCalibration = "none";
inline constexpr std::string_view kBorrowedCalibration = "borrowed";
inline constexpr std::array kCalibrationNames = {kBuiltInCalibration, kMeasuredCalibration,
                                                 kNoCalibration, kBorrowedCalibration};

struct ClusterSettings {
  Duration deadline = std::chrono::seconds(4);
  double accuracy_floor = kDefaultAccuracyFloor;
  std::optional<double> selection_floor;     // Without it, every prompt is read whole.
  double retention_days = 30;                // 0 keeps records until they are deleted.
  std::string time_zone = "UTC";             // See GetUtcOffset.
  std::vector<std::string> allowed_origins;  // For CORS, in addition to the nodes' own.
  double audit_retention_days = kDefaultAuditRetentionDays;  // 0 keeps every entry.
  // One of kCalibrationNames, or "uploaded".
  std::string calibration_source{kBuiltInCalibration};
  CalibrationTable calibration;  // It has no steps if the model has no table.
  // The texts on which the cluster measures the model. Empty selects the sample contracts.
  std::vector<std::string> calibration_documents;

  Duration GetRetentionPeriod() const;
};

// Returns the period in a value of kRetentionSettingKey or kAuditRetentionSettingKey. 0 is
// unlimited.
Duration DecodeRetentionPeriod(const std::string& value);

// Returns how long cached data that no request uses is kept. A `retention_period` of 0 is
// unlimited.
Duration ComputeCacheLifetime(Duration retention_period);

// Converts a JSON object with any of the keys of FormatSettingsJson to registry entries. The value
// of "calibration" is one of kCalibrationNames, {"documents": [TEXT, ...]} or a table for `model`.
// Fails with a message that names the key and its valid values.
Result<RegistryEntries> EncodeSettings(const nlohmann::json& values, const ModelShape& model);

// Returns the registry key of the table that the cluster has measured for a model.
// ApplySettingEntry needs this entry after that of "calibration", which is the order of their keys.
std::string BuildMeasuredTableKey(std::string_view model_hash);

// The same for the RoutingProbe that the cluster has fitted, which serves a table that has none.
std::string BuildRoutingProbeKey(std::string_view model_hash);

// Fails if `values` borrow a calibration table for a model with real weights.
Status CheckCalibrationSource(const nlohmann::json& values, std::string_view model_name);

// Sets the field of `settings` that one entry of EncodeSettings names. A calibration that was set
// for another model or numerics version selects the built-in table.
Status ApplySettingEntry(const std::string& registry_key, const std::string& value,
                         const ModelShape& model, ClusterSettings& settings);

// Returns {"deadline_ms", "accuracy_floor", "selection_floor", "retention_days", "time_zone",
// "allowed_origins", "calibration"}. The last is the table's source.
nlohmann::json FormatSettingsJson(const ClusterSettings& settings);

}  // namespace seqsplit
