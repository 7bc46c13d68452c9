#include "plan/calibration.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <nlohmann/json.hpp>

namespace seqsplit {

std::string_view GetBuiltInCalibrationTablesJson();

namespace {

using ::testing::HasSubstr;

AccuracyMeasurement MakeMeasurement(int slice_count, int prompt_token_count, double lower_bound) {
  return {.slice_count = slice_count,
          .prompt_token_count = prompt_token_count,
          .accuracy = 0.975,
          .accuracy_lower_bound = lower_bound,
          .accuracy_upper_bound = 0.98,
          .sample_count = kMinSampleCount,
          .lookup_count = kMinLookupCount,
          .lookup_loss_upper_bound = kMaxLookupLoss};
}

CalibrationTable MakeTable() {
  CalibrationTable table{.model_hash = "ab12", .head_scores = {0.1, 0.7, 0.1, 0.3}};
  table.compression_steps.push_back(
      {.name = "half",
       .compression = BuildCompressionSettings(table.head_scores, {.retrieval_head_share = 0.5}),
       .measurements = {MakeMeasurement(4, 4000, 0.97), MakeMeasurement(8, 4000, 0.95),
                        MakeMeasurement(4, 12000, 0.965), MakeMeasurement(8, 12000, 0.96),
                        MakeMeasurement(16, 12000, 0.93)}});
  table.selection_steps = {{"passages-12", 0.12, 12000, "half", 0.9, {{"lookup", 80, 0.5, 0.45}}}};
  table.selection_steps[0].max_prompt_token_count = 17000;
  table.selection_steps[0].ranking = {kRankingVersion, "e5", true, "d1"};
  table.question_count = 80;
  table.whole_document_score = 0.5;
  return table;
}

TEST(CalibrationTest, HighestScoresBecomeRetrievalHeadsAndTiesBreakByIndex) {
  const auto settings = BuildCompressionSettings(
      MakeTable().head_scores, {.retrieval_head_share = 0.75, .row_bit_count = 4});
  EXPECT_EQ(settings.heads, (std::vector<HeadCompression>{{4, 16}, {4, 16}, {0, 16}, {4, 16}}));
}

TEST(CalibrationTest, LookupReturnsTheLowerBoundOfTheEnclosingMeasurements) {
  const CalibratedSettings step = MakeTable().compression_steps[0];
  EXPECT_EQ(LookUpAccuracy(step, 4, 4000), 0.97);
  EXPECT_EQ(LookUpAccuracy(step, 2, 4000), 0.97);
  EXPECT_EQ(LookUpAccuracy(step, 6, 12000), 0.96);
  EXPECT_EQ(LookUpAccuracy(step, 6, 8000), 0.95);
  EXPECT_EQ(LookUpAccuracy(step, 9, 12000), 0.93);
}

TEST(CalibrationTest, LookupNeverExtrapolates) {
  const CalibratedSettings step = MakeTable().compression_steps[0];
  EXPECT_EQ(LookUpAccuracy(step, 4, 3999), std::nullopt);
  EXPECT_EQ(LookUpAccuracy(step, 4, 12001), std::nullopt);
  EXPECT_EQ(LookUpAccuracy(step, 17, 12000), std::nullopt);
  EXPECT_EQ(LookUpAccuracy(step, 9, 11999), std::nullopt);
}

TEST(CalibrationTest, MeasurementNeedsEnoughSamplesAndMustKeepTheLookups) {
  const auto look_up_after = [](auto change) {
    CalibratedSettings step = MakeTable().compression_steps[0];
    change(step.measurements[0]);
    return LookUpAccuracy(step, 4, 5000);
  };
  EXPECT_EQ(look_up_after([](auto&) {}), 0.965);
  EXPECT_EQ(look_up_after([](auto& point) { --point.sample_count; }), std::nullopt);
  EXPECT_EQ(look_up_after([](auto& point) { --point.lookup_count; }), std::nullopt);
  EXPECT_EQ(look_up_after([](auto& point) { point.lookup_loss_upper_bound = 0.031; }),
            std::nullopt);
}

TEST(CalibrationTest, SelectionKeepsAtLeastTheScoredTokensAndAGainHidesNoLoss) {
  const SelectionStep step = MakeTable().selection_steps[0];
  EXPECT_EQ(CountKeptTokens(step, 4000), 1440);
  EXPECT_EQ(CountKeptTokens(step, 16000), 1440);
  EXPECT_EQ(CountKeptTokens(step, 20000), 1800);
  EXPECT_EQ(CountKeptTokens(step, 100000), 2400);
  EXPECT_EQ(CountKeptTokens(step, 30000, /*document_count=*/2), 2880);
  EXPECT_EQ(CountKeptTokens(step, 30000, /*document_count=*/3), 3600);
  EXPECT_DOUBLE_EQ(ComputeKeptScore(step.tasks[0]), 0.9);
  EXPECT_EQ(ComputeKeptScore({.whole_document_score = 0.1, .score = 0.7}), 1);
}

TEST(CalibrationTest, FormatVersion1ParsesButItsMeasurementsDoNotCount) {
  const auto table = ParseCalibrationTable(R"({
      "format_version": 1, "model_hash": "ab12", "numerics_version": 1, "head_scores": [0.5],
      "ladder": [{"name": "old", "prefix_token_count": 64, "halo_token_count": 256,
                  "window_bit_count": 3, "row_bit_counts": [4], "segment_token_counts": [64],
                  "measurements": [{"slice_count": 6, "prompt_token_count": 4096, "accuracy": 0.99,
                                    "accuracy_lower_bound": 0.98, "accuracy_upper_bound": 1,
                                    "kl_divergence": 0.01}]}]})");
  ASSERT_TRUE(table) << table.error().message;
  EXPECT_EQ(table->compression_steps.at(0).measurements.at(0).accuracy, 0.99);
  EXPECT_EQ(LookUpAccuracy(table->compression_steps[0], 6, 4096), std::nullopt);
}

TEST(CalibrationTest, OneSliceAndLosslessSettingsAreExact) {
  EXPECT_EQ(LookUpAccuracy(MakeTable().compression_steps[0], 1, 100000), 1.0);
  EXPECT_EQ(LookUpAccuracy({}, 50, 100000), 1.0);
  EXPECT_EQ(LookUpAccuracy({.compression = {.heads = {{8, 16}, {8, 16}}}}, 50, 100000), 1.0);
}

TEST(CalibrationTest, BorrowedTableKeepsTheShareAndPositionsOfRetrievalHeads) {
  const CalibrationTable table = BorrowCalibrationTable(
      MakeTable(), {.model_hash = "cd", .layer_count = 4, .kv_head_count = 2});
  EXPECT_EQ(table.model_hash, "cd");
  EXPECT_EQ(table.compression_steps[0].compression,
            BuildCompressionSettings(std::vector{0., 0., 1., 1., 0., 0., 1., 1.},
                                     {.retrieval_head_share = 0.5}));
}

TEST(CalibrationTest, JsonRoundTripPreservesTheTable) {
  const std::string text = FormatCalibrationTable(MakeTable());
  const auto parsed = ParseCalibrationTable(text);
  ASSERT_TRUE(parsed) << parsed.error().message;
  EXPECT_EQ(parsed->compression_steps.at(0).compression,
            MakeTable().compression_steps[0].compression);
  EXPECT_EQ(parsed->compression_steps[0].measurements.at(0).accuracy_upper_bound, 0.98);
  EXPECT_EQ(parsed->selection_steps.at(0).tasks.at(0).score, 0.45);
  EXPECT_EQ(LookUpAccuracy(parsed->compression_steps[0], 4, 4000), 0.97);
  EXPECT_EQ(FormatCalibrationTable(*parsed), text);
}

TEST(CalibrationTest, StepWithoutARankingFieldGetsThatOfItsRelease) {
  CalibrationTable table = MakeTable();
  table.draft_model_name = "example/draft";
  table.selection_steps[0].ranking.reset();
  const auto is_last_step_current = [&](int format_version) {
    auto json = nlohmann::json::parse(FormatCalibrationTable(table));
    json["format_version"] = format_version;
    // `calibrate --steps-from` writes the table again, in the latest format.
    const std::string text = FormatCalibrationTable(ParseCalibrationTable(json.dump()).value());
    return IsScoredWithRanking(ParseCalibrationTable(text)->selection_steps.back(),
                               {.uses_draft_model = true});
  };
  EXPECT_FALSE(is_last_step_current(2));
  EXPECT_FALSE(is_last_step_current(3));
  EXPECT_TRUE(is_last_step_current(4));
  table.selection_steps.push_back(table.selection_steps[0]);
  table.selection_steps[0].tasks.push_back({"drafting", 12, 0.7, 0.7});
  table.selection_steps[1].share = 0.25;
  EXPECT_FALSE(is_last_step_current(4));
}

TEST(CalibrationTest, EarlierStepOfTheSampleContractsCoversTheLongestOfThem) {
  const auto get_limit = [](int question_count, int lookup_count, int max_prompt_token_count) {
    CalibrationTable table = MakeTable();
    table.question_count = question_count;
    SelectionStep& step = table.selection_steps[0];
    step.prompt_token_count = 6000;
    step.max_prompt_token_count = max_prompt_token_count;
    step.tasks = {{"lookup", lookup_count, 1, 1}};
    return GetDocumentTokenLimit(
        ParseCalibrationTable(FormatCalibrationTable(table)).value().selection_steps[0]);
  };
  EXPECT_EQ(get_limit(82, 30, 0), 10500);
  EXPECT_EQ(get_limit(82, 30, 9000), 9000);
  EXPECT_EQ(get_limit(82, 31, 0), 8000);
  EXPECT_EQ(get_limit(99, 30, 0), 8000);
}

TEST(CalibrationTest, DigestStepsAreStoredApartFromTheStepsThatEarlierReleasesRead) {
  CalibrationTable table = MakeTable();
  const size_t passage_step_count = table.selection_steps.size();
  SelectionStep digest_step = table.selection_steps.front();
  digest_step.name = "digest";
  digest_step.is_digest = true;
  digest_step.max_long_prompt_token_count = 90000;
  table.selection_steps.push_back(digest_step);
  const std::string text = FormatCalibrationTable(table);
  const auto json = nlohmann::json::parse(text);
  EXPECT_EQ(json["format_version"], 4);
  EXPECT_EQ(json["selection_steps"].size(), passage_step_count);
  const std::vector<SelectionStep> steps = ParseCalibrationTable(text).value().selection_steps;
  ASSERT_EQ(steps.size(), passage_step_count + 1);
  EXPECT_FALSE(steps.front().is_digest);
  EXPECT_TRUE(steps.back().is_digest);
  for (const bool uses_draft_model : {false, true})
    EXPECT_TRUE(IsScoredWithRanking(steps.back(), {.uses_draft_model = uses_draft_model}));
  EXPECT_EQ(GetDocumentTokenLimit(steps.back()), 90000);
  EXPECT_EQ(GetMainScoreTokenLimit(steps.back()), GetDocumentTokenLimit(steps.front()));
}

TEST(CalibrationTest, BuiltInStepsNameTheCurrentRankingAndItsModels) {
  for (const CalibrationTable& table : ListBuiltInCalibrationTables()) {
    for (const SelectionStep& step : table.selection_steps) {
      SCOPED_TRACE(table.model_name + " " + step.name);
      const RankingIdentity ranking = step.ranking.value_or(RankingIdentity());
      EXPECT_EQ(ranking.version, GetCurrentRankingVersion(step));
      EXPECT_NE(ranking.encoder_hash, "");
      EXPECT_EQ(ranking.uses_draft_model, !ranking.draft_model_hash.empty());
    }
  }
}

TEST(CalibrationTest, ParserNamesTheInvalidField) {
  const auto parse_with = [](const std::string& pointer, const nlohmann::json& value) {
    auto json = nlohmann::json::parse(FormatCalibrationTable(MakeTable()));
    json[nlohmann::json::json_pointer(pointer)] = value;
    const auto result = ParseCalibrationTable(json.dump());
    return result ? "" : result.error().message;
  };
  EXPECT_THAT(parse_with("/format_version", 5), HasSubstr("format_version is 5"));
  EXPECT_THAT(parse_with("/ladder/0/measurements/0/accuracy", 1.5), HasSubstr("[0, 1]"));
  EXPECT_THAT(parse_with("/ladder/0/row_bit_counts", {5}),
              HasSubstr("ladder[0].segment_token_counts must be as long as row_bit_counts"));
  EXPECT_THAT(parse_with("/ladder/0/cluster_bit_counts", {5}),
              HasSubstr("ladder[0].cluster_bit_counts"));
  EXPECT_THAT(parse_with("/ladder/0/segment_token_counts/0", 0),
              HasSubstr("segment_token_count is 0"));
  EXPECT_THAT(parse_with("/model_hash", 3), HasSubstr("model_hash has the wrong type"));
  EXPECT_THAT(parse_with("/selection_steps/0/share", 0), HasSubstr("share must be positive"));
  EXPECT_THAT(parse_with("/selection_steps/0/compression_name", "x"),
              HasSubstr("names no compression step"));
  EXPECT_FALSE(ParseCalibrationTable("{"));
}

TEST(CalibrationTest, BuiltInTablesCompressShortAndLongPromptsAtTheDefaultFloor) {
  const std::vector<CalibrationTable> tables = ListBuiltInCalibrationTables();
  ASSERT_EQ(tables.size(), 6);
  // These have plans of up to 8 slices.
  const std::map<std::string, int> max_token_counts = {
      {"HuggingFaceTB/SmolLM2-135M-Instruct", 8000},
      {"HuggingFaceTB/SmolLM2-360M-Instruct", 8000},
      {"ibm-granite/granite-3.1-1b-a400m-instruct", 16000}};
  for (const CalibrationTable& table : tables) {
    std::vector<std::pair<int, int>> sizes = {{2, 1000}, {8, 1000}};
    if (max_token_counts.contains(table.model_name)) {
      sizes.emplace_back(8, max_token_counts.at(table.model_name));
    } else {
      sizes.insert(sizes.end(), {{32, 4096}, {6, 12000}, {32, 32000}});
    }
    for (const auto& size : sizes) {
      EXPECT_TRUE(std::ranges::any_of(table.compression_steps,
                                      [&](const CalibratedSettings& step) {
                                        return LookUpAccuracy(step, size.first, size.second) >=
                                               kDefaultAccuracyFloor;
                                      }))
          << table.model_name << ": " << size.first << " slices of " << size.second << " tokens";
    }
  }
}

TEST(CalibrationTest, RandomModelBorrowsTheTableOfTheNearestSize) {
  const CalibrationTable large =
      BorrowBuiltInCalibrationTable({.layer_count = 40, .hidden_size = 4096, .kv_head_count = 8});
  EXPECT_EQ(large.model_name, "ibm-granite/granite-3.3-8b-instruct");
  EXPECT_FALSE(large.selection_steps.empty());
  const CalibrationTable tiny =
      BorrowBuiltInCalibrationTable({.layer_count = 2, .hidden_size = 128, .kv_head_count = 2});
  EXPECT_EQ(tiny.model_name, "ibm-granite/granite-4.0-350m");
}

TEST(CalibrationTest, BuiltInTablesParseAndAreFoundByModelHash) {
  for (const auto& json : nlohmann::json::parse(GetBuiltInCalibrationTablesJson())) {
    const auto table = ParseCalibrationTable(json.dump());
    ASSERT_TRUE(table) << table.error().message;
    EXPECT_TRUE(FindBuiltInCalibrationTable(table->model_hash)) << "stale numerics_version";
  }
  EXPECT_FALSE(FindBuiltInCalibrationTable("unknown"));
}

// This point got a fourth text after three had missed the floor, so each of its two intervals may
// spend only half of the error rate.
TEST(CalibrationTest, PointThatWasTestedTwiceHasTheWiderInterval) {
  constexpr double kMeanAccuracy = 0.97382;
  constexpr double kStandardError = 0.002756;
  constexpr double kStudentQuantile = 4.1765;  // At 0.9875, with 3 degrees of freedom.
  const std::vector<CalibrationTable> tables = ListBuiltInCalibrationTables();
  const auto table = std::ranges::find(tables, "ibm-granite/granite-3.3-8b-instruct",
                                       &CalibrationTable::model_name);
  ASSERT_NE(table, tables.end());
  const auto step =
      std::ranges::find(table->compression_steps, "retrieval-70", &CalibratedSettings::name);
  ASSERT_NE(step, table->compression_steps.end());
  EXPECT_NEAR(LookUpAccuracy(*step, 32, 32256).value_or(0),
              kMeanAccuracy - kStudentQuantile * kStandardError, 1e-4);
}

}  // namespace
}  // namespace seqsplit
