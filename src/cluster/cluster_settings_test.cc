#include "cluster/cluster_settings.h"

#include <gtest/gtest.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace seqsplit {
namespace {

using nlohmann::json;

ModelShape BuildShape(const std::string& model_hash) {
  ModelShape shape;
  shape.model_hash = model_hash;
  return shape;
}

ClusterSettings DecodeSettings(const RegistryEntries& entries, const ModelShape& model) {
  ClusterSettings settings;
  for (const auto& [key, value] : entries) {
    EXPECT_TRUE(ApplySettingEntry(key, value, model, settings)) << key;
  }
  return settings;
}

TEST(ClusterSettingsTest, ValuesSurviveTheRegistryExactly) {
  for (const char* text :
       {R"({"deadline_ms": 86400000, "accuracy_floor": 0.96, "selection_floor": 0.85,
            "allowed_origins": "https://a.example,http://[::1]:3000",
            "audit_retention_days": 0,
            "retention_days": 0.0007, "time_zone": "Asia/Tokyo", "calibration": "built-in"})",
        R"({"deadline_ms": 1, "accuracy_floor": -0.0, "selection_floor": null,
            "allowed_origins": null,
            "audit_retention_days": 3650,
            "retention_days": 0, "time_zone": "UTC", "calibration": "built-in"})"}) {
    const json values = json::parse(text);
    EXPECT_EQ(FormatSettingsJson(DecodeSettings(EncodeSettings(values, {}).value(), {})), values);
  }
}

TEST(ClusterSettingsTest, EverySettingRefusesInvalidValuesByName) {
  const json defaults = FormatSettingsJson({});
  for (const auto& [key, default_value] : defaults.items()) {
    for (const json& value :
         json{NAN, INFINITY, -1, 1e9, "nan", "", "localtime", "Etc/../UTC", true, json::object()}) {
      const Result<RegistryEntries> entries = EncodeSettings({{key, value}}, {});
      ASSERT_FALSE(entries) << key << " = " << value;
      EXPECT_TRUE(entries.error().message.contains(key)) << entries.error().message;
    }
  }
}

TEST(ClusterSettingsTest, TheSaferValueHasTheGreaterEncoding) {
  const auto encode = [](const char* key, const json& value) {
    return EncodeSettings({{key, value}}, {}).value();
  };
  EXPECT_LT(encode("accuracy_floor", 0.00002), encode("accuracy_floor", 0.96));
  EXPECT_LT(encode("selection_floor", 1), encode("selection_floor", nullptr));
  EXPECT_LT(encode("retention_days", 7), encode("retention_days", 30));
  EXPECT_LT(encode("retention_days", 36500), encode("retention_days", 0));
}

TEST(ClusterSettingsTest, AnUploadedTableAppliesOnlyToItsModel) {
  const json values = {{"calibration", json::parse(FormatCalibrationTable({.model_hash = "a"}))}};
  EXPECT_FALSE(EncodeSettings(values, BuildShape("b")));
  const RegistryEntries entries = EncodeSettings(values, BuildShape("a")).value();
  EXPECT_EQ(DecodeSettings(entries, BuildShape("a")).calibration_source, "uploaded");
  EXPECT_EQ(DecodeSettings(entries, BuildShape("b")).calibration_source, "built-in");
}

TEST(ClusterSettingsTest, MeasuredTableAppliesOnlyToItsModelAndUnlessAnotherIsChosen) {
  const ModelShape shape = BuildShape("a");
  const CalibrationTable table = BorrowBuiltInCalibrationTable(shape);
  const auto count_steps = [&](const json& calibration, const ModelShape& loaded_shape) {
    RegistryEntries entries = EncodeSettings({{"calibration", calibration}}, shape).value();
    entries.emplace_back(BuildMeasuredTableKey("a"), FormatCalibrationTable(table));
    EXPECT_LT(entries[0].first, entries[1].first);
    return DecodeSettings(entries, loaded_shape).calibration.compression_steps.size();
  };
  const json documents = {{"documents", std::vector(3, std::string(1000, 'x'))}};
  for (const json& calibration : {json("built-in"), json("measured"), documents}) {
    EXPECT_EQ(count_steps(calibration, shape), table.compression_steps.size());
    EXPECT_EQ(count_steps(calibration, BuildShape("b")), 0);
  }
  EXPECT_EQ(count_steps("none", shape), 0);
  CalibrationTable uploaded = table;
  uploaded.compression_steps.resize(1);
  uploaded.selection_steps.clear();
  EXPECT_EQ(count_steps(json::parse(FormatCalibrationTable(uploaded)), shape), 1);
}

TEST(ClusterSettingsTest, TableWithoutProbeTakesTheBuiltInOneOrElseTheFittedOne) {
  const auto decode_probe = [](const ModelShape& shape, const std::string& fitted_model_hash) {
    const json table = json::parse(FormatCalibrationTable({.model_hash = shape.model_hash}));
    RegistryEntries entries = EncodeSettings({{"calibration", table}}, shape).value();
    entries.emplace_back(BuildRoutingProbeKey(fitted_model_hash), EncodeRoutingProbe({}).dump());
    EXPECT_LT(BuildMeasuredTableKey(shape.model_hash), entries[1].first);
    return DecodeSettings(entries, shape).calibration.routing_probe;
  };
  EXPECT_NE(decode_probe(BuildShape("a"), "a"), nullptr);
  EXPECT_EQ(decode_probe(BuildShape("a"), "b"), nullptr);
  for (const CalibrationTable& table : ListBuiltInCalibrationTables()) {
    if (table.selection_steps.empty()) continue;
    ASSERT_NE(table.routing_probe, nullptr) << table.model_name;
    EXPECT_EQ(decode_probe(BuildShape(table.model_hash), table.model_hash), table.routing_probe);
  }
}

}  // namespace
}  // namespace seqsplit
