// A gateway whose scheduler has other floors or another calibration table.

#include <gtest/gtest.h>

#include "cluster/gateway/job_supervisor.h"
#include "cluster/scheduler/scheduler.h"
#include "cluster/session_test_support.h"

namespace seqsplit {
namespace {

class ProposalCheckTest : public SessionTest {
 protected:
  ProposalCheckTest() {
    view_.scheduler = "n1";
    settings_.selection_floor = 0.85;
    settings_.calibration.selection_steps = {
        {.name = "share-25", .share = 0.25, .compression_name = "lossless", .score = 0.9}};
  }

  // Returns the header that gateway n0 assigns, or nothing if it refuses the request. It has
  // `settings_`, and scheduler n1 has `stale_settings`.
  std::optional<wire::ResponseHeader> AdmitRequest(const PlannerSettings& stale_settings,
                                                   std::vector<PromptVariant> variants = {}) {
    planner_ = Planner(settings_);
    const Planner stale_planner(stale_settings);
    SessionContext stale_context{core_, view_, stale_planner, context_.default_deadline, 1000};
    Scheduler stale_scheduler(stale_context);
    Scheduler own_scheduler(context_);
    RequestStatus status(context_, 1);
    PlanNegotiation negotiation(context_, 1,
                                {.header = MakeHeader(12000, 12000),
                                 .deadline = std::chrono::seconds(60),
                                 .prompt_variants = std::move(variants)},
                                /*is_speculative=*/false);
    JobSupervisor supervisor(context_, status, negotiation);
    while (supervisor.GetJob() == nullptr) {
      if (supervisor.GetFailure()) return std::nullopt;
      const OutgoingMessage request = TakeMessages(wire::SessionMessage::kPlanRequest).at(0);
      (request.destination == "n1" ? stale_scheduler : own_scheduler)
          .HandleMessage("n0", request.envelope.session());
      supervisor.HandleMessage(request.destination, TakeMessage(wire::SessionMessage::kPlanReply));
    }
    return supervisor.GetJob()->GetAssignment().header();
  }

  static bool IsExact(const wire::ResponseHeader& header) {
    const Plan plan = DecodePlan(header.plan());
    return (plan.slices.size() == 1 || IsLossless(plan.compression)) &&
           header.calibrated_accuracy() == 1;
  }

  PlannerSettings settings_ = planner_.GetSettings();
};

TEST_F(ProposalCheckTest, AcceptsALossyPlanAboveItsFloor) {
  EXPECT_FALSE(IsExact(AdmitRequest(settings_).value()));
}

TEST_F(ProposalCheckTest, RejectsAPlanBelowItsAccuracyFloor) {
  const PlannerSettings stale_settings = settings_;
  settings_.accuracy_floor = 1;
  EXPECT_TRUE(IsExact(AdmitRequest(stale_settings).value()));
}

TEST_F(ProposalCheckTest, RejectsAPlanThatItsTableLacks) {
  const PlannerSettings stale_settings = settings_;
  settings_.calibration.compression_steps.clear();
  EXPECT_TRUE(IsExact(AdmitRequest(stale_settings).value()));
}

TEST_F(ProposalCheckTest, StatesTheAccuracyOfItsOwnTable) {
  const PlannerSettings stale_settings = settings_;
  for (CalibratedSettings& step : settings_.calibration.compression_steps) {
    for (AccuracyMeasurement& point : step.measurements) point.accuracy_lower_bound = 0.9876;
  }
  EXPECT_EQ(AdmitRequest(stale_settings).value().calibrated_accuracy(), 0.9876);
}

TEST_F(ProposalCheckTest, RejectsASelectionBelowItsSelectionFloor) {
  const PlannerSettings stale_settings = settings_;
  const std::vector<PromptVariant> variants = {
      {.kept_ranges = {{0, 3000}}, .selection_step = "share-25"}};
  EXPECT_EQ(AdmitRequest(stale_settings, variants).value().selection_score(), 0.9);
  settings_.selection_floor = 0.95;
  EXPECT_FALSE(AdmitRequest(stale_settings, variants));
}

}  // namespace
}  // namespace seqsplit
