#include "reviews/stored_object.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

TEST(StoredObjectTest, AcceptsTheResultsOfManyEditsOfTheLargestTable) {
  constexpr size_t kCellCount = 300'000;
  std::string bytes = "{";
  for (size_t index = 0; index < kCellCount; ++index) {
    bytes +=
        '"' + std::to_string(index) +
        R"(":{"id":"d-c","type":"cell","document_id":"d","column_id":"c","status":"not_found",)"
        R"("response_ids":[],"restore_version":0},)";
  }
  bytes.back() = '}';
  EXPECT_EQ(ParseStoredObject(bytes).size(), kCellCount);
}

TEST(StoredObjectTest, RejectsMillionsOfShortValues) {
  std::string bytes = R"({"a":[)";
  for (int index = 0; index < 2'000'000; ++index) bytes += "0,";
  EXPECT_TRUE(ParseStoredObject(bytes + "0]}").is_null());
}

}  // namespace
}  // namespace seqsplit
