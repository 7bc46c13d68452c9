#include "kernels/instruction_set.h"

#include <gmock/gmock.h>

#include "kernels/hardware_limits.h"

namespace seqsplit {
namespace {

TEST(InstructionSetTest, ParsesEverySupportedName) {
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    EXPECT_EQ(ParseInstructionSet(GetInstructionSetName(instruction_set)), instruction_set);
  }
  EXPECT_EQ(GetSupportedInstructionSets().back(), InstructionSet::kScalar);
}

TEST(InstructionSetTest, ErrorListsTheSupportedNames) {
  EXPECT_THAT(ParseInstructionSet("sse2").error(),
              testing::AllOf(testing::HasSubstr("'sse2'"), testing::EndsWith(" scalar")));
}

TEST(HardwareLimitsTest, MeasuresPositiveRates) {
  ThreadPool pool(2);
  EXPECT_GT(MeasureInt8Peak(pool, std::chrono::milliseconds(1)), 0);
  EXPECT_GT(MeasureMemoryBandwidth(pool, std::chrono::milliseconds(1)), 0);
}

}  // namespace
}  // namespace seqsplit
