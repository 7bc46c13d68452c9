#include "plan/plan.h"

#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "plan/kept_ranges.h"

namespace seqsplit {
namespace {

using PlanEdit = std::function<void(Plan&)>;

Plan BuildValidPlan() {
  return {.model_hash = "ab",
          .slices = {{0, 128}, {128, 320}, {320, 330}},
          .compression = {
              .heads = {{0, 16}, {5, 16}}, .prefix_token_count = 64, .halo_token_count = 128}};
}

PlanEdit SetSevenBitRanges(const std::vector<TokenRange>& ranges) {
  return [ranges](Plan& plan) {
    plan.compression.has_seven_bit_documents = true;
    plan.seven_bit_ranges = ranges;
  };
}

TEST(PlanTest, IdDependsOnTheSevenBitRanges) {
  Plan plan = BuildValidPlan();
  std::set<std::string> ids = {ComputePlanId(plan)};
  for (const auto& ranges : {std::vector<TokenRange>(), {{64, 300}}, {{64, 301}}, {{65, 300}}}) {
    SetSevenBitRanges(ranges)(plan);
    EXPECT_TRUE(ValidatePlan(plan, 330, 2));
    EXPECT_TRUE(ids.insert(ComputePlanId(plan)).second);
  }
}

TEST(PlanTest, ValidationRejectsEachViolatedConstraint) {
  ASSERT_TRUE(ValidatePlan(BuildValidPlan(), 330, 2));
  const std::vector<PlanEdit> edits = {
      [](Plan& plan) { plan.slices.clear(); },
      [](Plan& plan) { plan.seven_bit_ranges = {{64, 300}}; },
      SetSevenBitRanges({{64, 331}}),
      SetSevenBitRanges({{-1, 300}}),
      SetSevenBitRanges({{70, 70}}),
      SetSevenBitRanges({{64, 100}, {100, 300}}),
      SetSevenBitRanges({{200, 300}, {64, 100}}),
      [](Plan& plan) { plan.slices = {{64, 330}}; },
      [](Plan& plan) { plan.slices = {{0, 128}, {192, 330}}; },
      [](Plan& plan) { plan.slices = {{0, 130}, {130, 330}}; },
      [](Plan& plan) { plan.slices = {{0, 64}, {64, 330}}; },
      [](Plan& plan) { plan.slices = {{0, 329}}; },
      [](Plan& plan) { plan.compression.heads.pop_back(); },
      [](Plan& plan) { plan.compression.heads[0].row_bit_count = 1; },
      [](Plan& plan) { plan.compression.heads[0].row_bit_count = 9; },
      [](Plan& plan) { plan.compression.heads[0].cluster_bit_count = 1; },
      [](Plan& plan) { plan.compression.heads[0].cluster_bit_count = 8; },
      [](Plan& plan) { plan.compression.heads[1].cluster_bit_count = 3; },
      [](Plan& plan) { plan.compression.heads[0].segment_token_count = 0; },
      [](Plan& plan) { plan.compression.heads[0].segment_token_count = 24; },
      [](Plan& plan) { plan.compression.coarse_heads = {{0, 16}, {0, 16}}; },
      [](Plan& plan) { plan.compression = {.coarse_heads = {{0}, {0}}}; },
      [](Plan& plan) { plan.compression = {.heads = {{0}, {0}}, .coarse_heads = {{0, 16}}}; },
      [](Plan& plan) { plan.compression = {.heads = {{0}, {0}}, .coarse_heads = {{0}, {3}}}; },
      [](Plan& plan) { plan.compression.prefix_token_count = -64; },
      [](Plan& plan) { plan.compression.halo_token_count = 100; },
      [](Plan& plan) { plan.compression.window_bit_count = 0; }};
  for (size_t index = 0; index < edits.size(); ++index) {
    Plan plan = BuildValidPlan();
    edits[index](plan);
    EXPECT_FALSE(ValidatePlan(plan, 330, 2)) << "edit " << index;
  }
}

TEST(PlanTest, SliceBeginsInsideABlockOnlyIfEveryHeadSendsRows) {
  Plan plan{.slices = {{0, 104}, {104, 330}}, .compression = {.heads = {{3, 64}, {8, 16}}}};
  EXPECT_TRUE(ValidatePlan(plan, 330, 2));
  plan.compression.heads[0].row_bit_count = 0;
  EXPECT_FALSE(ValidatePlan(plan, 330, 2));
  EXPECT_FALSE(ValidatePlan({.slices = {{0, 104}, {104, 128}}}, 128, 2));
  EXPECT_FALSE(ValidatePlan({.slices = {{0, 100}, {100, 330}}}, 330, 2));
}

TEST(PlanTest, IdDistinguishesMeansClustersAndRows) {
  std::set<std::string> ids;
  for (const HeadCompression head : {HeadCompression{0, 16}, {0, 16, 3}, {0, 16, 4}, {3, 16}}) {
    Plan plan = BuildValidPlan();
    plan.compression.heads[0] = head;
    ASSERT_TRUE(ValidatePlan(plan, 330, 2));
    EXPECT_TRUE(ids.insert(ComputePlanId(plan)).second);
  }
}

TEST(PlanTest, AnswerPositionsBelongToTheLastSlice) {
  const Plan plan = BuildValidPlan();
  EXPECT_EQ(FindSliceIndex(plan, 0), 0);
  EXPECT_EQ(FindSliceIndex(plan, 127), 0);
  EXPECT_EQ(FindSliceIndex(plan, 128), 1);
  EXPECT_EQ(FindSliceIndex(plan, 5000), 2);
}

TEST(KeptRangesTest, CountsGapTokensOnlyBetweenRangesThatAreNotAdjacent) {
  const std::vector<TokenRange> ranges = {{0, 3}, {3, 5}, {7, 9}, {0, 1}};
  const std::vector<TokenId> whole_tokens(9);
  const std::vector<TokenId> gap_tokens(2);
  EXPECT_EQ(CountRangeTokens(ranges, /*gap_token_count=*/2), 12);
  EXPECT_EQ(ApplyKeptRanges(whole_tokens, ranges, gap_tokens).size(), 12);
}

}  // namespace
}  // namespace seqsplit
