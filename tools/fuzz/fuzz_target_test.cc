#include "fuzz/fuzz_target.h"

#include <gtest/gtest.h>

namespace seqsplit::fuzz {
namespace {

// A rejected seed would keep the fuzzer out of most of its parser.
TEST(FuzzTargetTest, AcceptsEverySeed) {
  for (const FuzzTarget& target : ListFuzzTargets()) {
    EXPECT_FALSE(target.seeds.empty()) << target.name;
    for (size_t index = 0; index < target.seeds.size(); ++index) {
      EXPECT_TRUE(target.run_input(target.seeds[index])) << target.name << ", seed " << index;
    }
  }
}

}  // namespace
}  // namespace seqsplit::fuzz
