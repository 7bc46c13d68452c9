#include "base/json_structure.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

TEST(KeepTopLevelScalarsTest, EmptiesContainersAndLongStrings) {
  EXPECT_EQ(
      KeepTopLevelScalars(R"({"a": [{"deadline_ms": 1}, "]\"\\"], "b": {"c": {}}, "d": 2e3})"),
      R"({"a":[],"b":{},"d":2e3})");
  EXPECT_EQ(KeepTopLevelScalars(R"({"a": ")" + std::string(300, '{') + R"(", "b": "x y"})"),
            R"({"a":"","b":"x y"})");
}

TEST(KeepTopLevelScalarsTest, BoundsTheResultOfMalformedText) {
  EXPECT_EQ(KeepTopLevelScalars(R"({"a\)"), R"({"a\)");
  EXPECT_EQ(KeepTopLevelScalars(std::string(100'000, ']')), "");
}

}  // namespace
}  // namespace seqsplit
