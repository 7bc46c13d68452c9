#include "node/calibration/calibration_job.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

TEST(CalibrationJobTest, ScoringSelectorIsReservedAndItsInterruptionEndsTheRound) {
  constexpr int64_t kFreeBytes = int64_t{1} << 30;
  const auto model = LoadModel("random:tiny,layers=1,positions=131072").value();
  std::vector<CorpusDocument> documents = ListBuiltInDocuments();
  for (CorpusDocument& document : documents) document.text.resize(1100);
  std::optional<CalibrationJob> job;
  int load_count = 0;
  const auto load_selector = [&]() -> Result<std::shared_ptr<Selector>> {
    ++load_count;
    EXPECT_FALSE(job->GetTask().TryReserveMemory(kFreeBytes - kScoringSelectorBytes + 1));
    EXPECT_TRUE(job->GetTask().TryReserveMemory(kFreeBytes - kScoringSelectorBytes));
    return MakeError(ErrorCode::kCancelled, "the test has ended");
  };
  job.emplace(*model, CalibrationJob::Options{.scope = {documents, kLongestCalibratedLength, 2},
                                              .self = "node",
                                              .thread_count = 2,
                                              .load_selector = load_selector});
  job->GetLog().MergeShares({}, {{"node", 0}});
  job->GetTask().SetResources({.is_idle = true, .free_bytes = kFreeBytes});
  while (!job->GetTask().GetResult()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_EQ(load_count, 1);
  EXPECT_EQ(job->GetLatestTable()->round_count, 1);
}

}  // namespace
}  // namespace seqsplit
