#include "plan/token_ranges.h"

#include <gmock/gmock.h>

#include <bit>

#include "plan/kept_ranges.h"

namespace seqsplit {
namespace {

std::vector<TokenRange> ListSetBits(unsigned mask) {
  std::vector<TokenRange> ranges;
  for (int bit = 0; bit < 6; ++bit) {
    if ((mask >> bit & 1) != 0) AppendPositions({bit, bit + 1}, ranges);
  }
  return ranges;
}

TEST(TokenRangesTest, OperationsEqualThoseOnBitMasks) {
  for (unsigned left = 0; left < 64; ++left) {
    EXPECT_EQ(ClipRanges(ListSetBits(left), {1, 4}), ListSetBits(left & 0b1110));
    EXPECT_EQ(CountPositionsWithin(ListSetBits(left), {1, 4}), std::popcount(left & 0b1110));
    EXPECT_EQ(HasSevenBits({.seven_bit_ranges = ListSetBits(left)}, 3), (left & 0b1000) != 0);
    for (unsigned right = 0; right < 64; ++right) {
      EXPECT_EQ(FindFirstDifference(ListSetBits(left), ListSetBits(right)),
                left == right ? std::numeric_limits<int>::max() : std::countr_zero(left ^ right));
    }
  }
}

TEST(TokenRangesTest, KeptPassagesAndGapsAreDocumentPositionsButTheNoteIsNot) {
  const std::vector<TokenRange> documents = {{10, 100}};
  const std::vector<TokenRange> kept_ranges = {{0, 20}, {50, 60}, {95, 110}, {30, 35}, {110, 120}};
  EXPECT_THAT(MapToKeptPositions(documents, kept_ranges, 2, {100, {7, 7, 7}}),
              testing::ElementsAre(TokenRange{10, 39}, TokenRange{52, 61}));
}

TEST(TokenRangesTest, RepeatedPassagesAndTheirGapsAreNoDocumentPositions) {
  const std::vector<TokenRange> documents = {{10, 100}};
  const std::vector<TokenRange> kept_ranges = {{0, 105}, {30, 40}, {60, 70}, {105, 120}};
  EXPECT_THAT(MapToKeptPositions(documents, kept_ranges, 2, {}),
              testing::ElementsAre(TokenRange{10, 100}));
}

}  // namespace
}  // namespace seqsplit
