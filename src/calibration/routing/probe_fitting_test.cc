#include "calibration/routing/probe_fitting.h"

#include <gmock/gmock.h>

#include "base/json_fields.h"
#include "calibration/routing/logistic_regression.h"
#include "plan/calibration.h"
#include "plan/routing_heads.h"
#include "selection/routing/request_router.h"

namespace seqsplit {
namespace {

TEST(LogisticRegressionTest, FindsSmallFeatureBesideLargeOffsetAndNoise) {
  std::vector<std::vector<float>> rows(200);
  std::vector<LabelledFeatures> examples;
  for (size_t index = 0; index < rows.size(); ++index) {
    const bool label = index % 5 == 0;
    rows[index] = {40, static_cast<float>(index * 7 % 13), label ? 3.1F : 3.0F};
    examples.push_back({rows[index], label});
  }
  const ProbeHead head = FitLogisticRegression(examples, /*weight_decay=*/0.01);
  EXPECT_GT(head.ComputeLogit(std::vector{40.0F, 20.0F, 3.1F}), 2);
  EXPECT_LT(head.ComputeLogit(std::vector{40.0F, 20.0F, 3.0F}), -2);
}

TEST(ProbeFittingTest, ProbeOfRandomWeightsFailsItsCheckAndIsNotUsed) {
  const auto model = LoadModel("random:tiny").value();
  Runtime runtime(*model, 2);
  CalibrationTable table;
  table.routing_probe = std::make_shared<const RoutingProbe>(FitRoutingProbe(runtime).value());
  EXPECT_GT(table.routing_probe->line_probe.threshold, 0);
  const auto probe = ParseCalibrationTable(FormatCalibrationTable(table)).value().routing_probe;
  ASSERT_THAT(probe, testing::Pointee(*table.routing_probe));
  EXPECT_FALSE(RequestRouter(model, 1).BuildRoutingOptions(probe, "").classify_requests);
}

TEST(ProbeFittingTest, WholeDocumentHeadsAreStoredApartFromThoseOfRelease03) {
  const ModelShape shape = LoadModel("random:tiny").value()->config.shape;
  RoutingProbe probe = BuildTimingRoutingProbe(shape);
  std::vector<ProbeHead>& heads = probe.request_probe.heads;
  heads.resize(kRequestHeadCount + kWholeDocumentHeadCount, heads.front());
  const nlohmann::json json = EncodeRoutingProbe(probe);
  EXPECT_EQ(json["request_probe"]["heads"].size(), 6);
  EXPECT_THAT(DecodeRoutingProbe(JsonFields(json, "probe")), testing::Pointee(probe));
  EXPECT_TRUE(probe.IsUsable(shape));
  heads.pop_back();
  EXPECT_FALSE(probe.IsUsable(shape));
}

TEST(ProbeFittingTest, InterruptionIsAnErrorAndNoFailedCheck) {
  const auto model = LoadModel("random:tiny").value();
  Runtime runtime(*model, 1);
  runtime.wait_until_runnable = []() -> Status { return MakeError(ErrorCode::kBusy, "busy"); };
  EXPECT_EQ(FitRoutingProbe(runtime).error().code, ErrorCode::kBusy);
}

}  // namespace
}  // namespace seqsplit
