#include "calibration/compression_steps.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

TEST(CompressionStepsTest, OnlyWideModelsGetUnmeasuredSevenBitStepsOnce) {
  CalibrationTable table;
  table.compression_steps = {{.name = "retrieval-70", .measurements = {{}}}, {.name = "rows-4"}};
  ModelShape shape;
  shape.hidden_size = kMinSevenBitHiddenSize - 1;
  AddSevenBitSteps(shape, table);
  ASSERT_EQ(table.compression_steps.size(), 2);

  shape.hidden_size = kMinSevenBitHiddenSize;
  AddSevenBitSteps(shape, table);
  AddSevenBitSteps(shape, table);
  ASSERT_EQ(table.compression_steps.size(), 3);
  const CalibratedSettings& step = table.compression_steps.back();
  EXPECT_EQ(step.name, "retrieval-70-7bit");
  EXPECT_TRUE(step.compression.has_seven_bit_documents);
  EXPECT_TRUE(step.measurements.empty());
  EXPECT_EQ(table.compression_steps.front().measurements.size(), 1);
}

}  // namespace
}  // namespace seqsplit
