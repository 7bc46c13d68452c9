#include "cluster/session/job_progress.h"

#include <gmock/gmock.h>

#include "cluster/session/session_test_support.h"

namespace seqsplit {
namespace {

using JobProgressTest = SessionTest;

TEST_F(JobProgressTest, BlamesOnlyTheSilentEndOfAStalledLink) {
  wire::Placement placement;
  wire::PlacedTask& task = *placement.add_tasks();
  task.set_node("n2");
  *task.mutable_range() = EncodeRange({64, 128});
  *task.add_inputs()->mutable_span()->mutable_range() = EncodeRange({0, 64});
  wire::JobReport report;
  wire::SpanProgress& span = *report.add_spans();
  *span.mutable_range() = EncodeRange({0, 64});
  span.set_source("n1");
  JobProgress progress(placement, context_.GetModel().layer_count);
  progress.SetReport("n2", report);

  EXPECT_THAT(progress.FindBottleneck(view_).nodes, testing::ElementsAre("n1", "n2"));
  view_.nodes["n2"].is_suspected = true;
  EXPECT_THAT(progress.FindBottleneck(view_).nodes, testing::ElementsAre("n2"));
}

}  // namespace
}  // namespace seqsplit
