#include "calibration/calibration_sample.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

TEST(SampleLookupsTest, PromptNearTheContextLimitGetsAllLookups) {
  const auto model = LoadModel("random:tiny,positions=1024").value();
  Runtime runtime(*model, 1);
  CorpusDocument document;
  for (int number = 100; number < 400; ++number) document.text += fmt::format("{} ", number);
  const Corpus corpus = Corpus::Create(model->tokenizer, {&document, 1}).value();
  const CalibrationSample sample = CalibrationSample::Create(runtime, corpus, 0, 832).value();
  // A line has 13 tokens, so one answer holds 14 at most.
  EXPECT_EQ(sample.ComparePlan({{}}, {}).value().lookups.count, 48);
}

}  // namespace
}  // namespace seqsplit
