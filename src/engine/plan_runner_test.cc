#include "engine/plan_runner.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "engine/sampling.h"
#include "engine/test_support.h"
#include "kernels/instruction_set.h"

namespace seqsplit {
namespace {

using Hashes = std::vector<uint64_t>;

// Returns the logits hash of each position from `first_position` on.
Hashes HashPositions(PlanRunner& runner, const Plan& plan, std::span<const TokenId> tokens,
                     int first_position, const TensorHook& on_tensor = {}) {
  Hashes hashes(tokens.size() - first_position);
  const auto store_hash = [&](int position, std::span<const float> logits) {
    hashes[position - first_position] = HashLogits(logits);
  };
  EXPECT_TRUE(runner.RunTokens(plan, tokens, first_position, store_hash, on_tensor));
  return hashes;
}

Hashes HashAllPositions(const Plan& plan, std::span<const TokenId> tokens, int thread_count = 1,
                        const Model& model = GetTestModel()) {
  Runtime runtime(model, thread_count);
  PlanRunner runner(runtime);
  return HashPositions(runner, plan, tokens, 0);
}

class PlanRunnerTest : public testing::Test {
 protected:
  const Plan plan_ = BuildPlan({256, 448, 640, 700}, BuildMixedCompression());
  const std::vector<TokenId> tokens_ = BuildRandomTokens(790, 1);
  const Hashes expected_ = HashAllPositions(plan_, tokens_);
};

TEST_F(PlanRunnerTest, ThreadCountChangesNoBit) {
  for (const int thread_count : {2, 3, 7}) {
    EXPECT_EQ(HashAllPositions(plan_, tokens_, thread_count), expected_);
  }
}

TEST_F(PlanRunnerTest, LosslessBoundariesInsideBlocksChangeNoBit) {
  const Hashes expected = HashAllPositions(BuildPlan({700}), tokens_);
  for (const int thread_count : {1, 3}) {
    EXPECT_EQ(HashAllPositions(BuildPlan({40, 136, 256, 440, 700}), tokens_, thread_count),
              expected);
  }
}

TEST_F(PlanRunnerTest, YieldingAfterEveryItemChangesNoBit) {
  Runtime runtime(GetTestModel(), 2);
  runtime.should_yield = [] { return true; };
  PlanRunner runner(runtime);
  EXPECT_EQ(HashPositions(runner, plan_, tokens_, 0), expected_);
}

TEST_F(PlanRunnerTest, InstructionSetChangesNoBit) {
  const Model& wide_model = GetTestModel("random:tiny,layers=3,head_size=128,bias=1,qk_norm=1");
  const Plan wide_plan = BuildPlan({256, 448, 700}, BuildMixedCompression(), wide_model);
  const Hashes wide_expected = HashAllPositions(wide_plan, tokens_, 1, wide_model);
  const InstructionSet original = GetInstructionSet();
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    SCOPED_TRACE(GetInstructionSetName(instruction_set));
    ForceInstructionSet(instruction_set);
    EXPECT_EQ(HashAllPositions(plan_, tokens_, 2), expected_);
    EXPECT_EQ(HashAllPositions(wide_plan, tokens_, 2, wide_model), wide_expected);
  }
  ForceInstructionSet(original);
}

TEST_F(PlanRunnerTest, ExpertsGiveTheSameBitsInAnyBatchOnAnyProcessor) {
  const Model& model =
      GetTestModel("random:tiny,hidden=576,feed_forward=64,experts=10,active_experts=3");
  const Plan plan = BuildPlan({128, 200}, {}, model);
  const auto tokens = std::span(tokens_).first(210);
  const Hashes expected = HashAllPositions(plan, tokens, 1, model);
  const InstructionSet original = GetInstructionSet();
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    ForceInstructionSet(instruction_set);
    // Two threads take a tile each, and five share one.
    for (const int thread_count : {2, 5}) {
      Runtime runtime(model, thread_count);
      PlanRunner runner(runtime);
      Hashes hashes = HashPositions(runner, plan, tokens.first(200), 0);
      const auto add_hash = [&](int, std::span<const float> logits) {
        hashes.push_back(HashLogits(logits));
      };
      for (const TokenId token : tokens.subspan(200))
        EXPECT_TRUE(runner.AppendToken(token, add_hash));
      EXPECT_EQ(hashes, expected) << GetInstructionSetName(instruction_set) << ", " << thread_count;
    }
  }
  ForceInstructionSet(original);
}

TEST_F(PlanRunnerTest, DecodeEqualsPrefill) {
  Runtime runtime(GetTestModel(), 3);
  PlanRunner runner(runtime);
  Hashes hashes = HashPositions(runner, plan_, std::span(tokens_).first(700), 0);
  for (const TokenId token : std::span(tokens_).subspan(700)) {
    ASSERT_TRUE(runner.AppendToken(
        token, [&](int, std::span<const float> logits) { hashes.push_back(HashLogits(logits)); }));
  }
  EXPECT_EQ(hashes, expected_);
}

TEST_F(PlanRunnerTest, LosslessPlanEqualsOneSliceAndCompressedPlanDoesNot) {
  const Hashes exact = HashAllPositions(BuildPlan({700}), tokens_);
  EXPECT_EQ(HashAllPositions(BuildPlan({64, 448, 640, 700}), tokens_), exact);
  CompressionSettings lossless = BuildMixedCompression();
  for (HeadCompression& head : lossless.heads) head = {kCacheBitCount, head.segment_token_count};
  EXPECT_EQ(HashAllPositions(BuildPlan({256, 700}, lossless), tokens_), exact);
  EXPECT_EQ(std::ranges::mismatch(expected_, exact).in1 - expected_.begin(), 256);
}

TEST_F(PlanRunnerTest, ClosedSlicesSeeTheCoarseHeadsAndTheLastSliceSeesTheOthers) {
  CompressionSettings coarse = BuildMixedCompression();
  coarse.heads.assign(6, {0, 16, 2});
  CompressionSettings both = coarse;
  both.coarse_heads = std::exchange(both.heads, std::vector<HeadCompression>(6, {0, 1, 4}));
  const Hashes hashes = HashAllPositions(BuildPlan({256, 448, 640, 700}, both), tokens_, 3);
  const auto count_equal_positions = [&](const CompressionSettings& compression) {
    const Hashes other = HashAllPositions(BuildPlan({256, 448, 640, 700}, compression), tokens_);
    return std::ranges::mismatch(hashes, other).in1 - hashes.begin();
  };
  EXPECT_EQ(count_equal_positions(both), tokens_.size());
  EXPECT_EQ(count_equal_positions(coarse), 640);
  both.coarse_heads.clear();
  EXPECT_EQ(count_equal_positions(both), 256);
}

TEST_F(PlanRunnerTest, LaterTokenNeverChangesEarlierRow) {
  for (const int position : {1, 63, 64, 255, 256, 300, 447, 699, 789}) {
    std::vector<TokenId> tokens = tokens_;
    tokens[position] ^= 1;
    const Hashes hashes = HashAllPositions(plan_, tokens);
    EXPECT_EQ(std::ranges::mismatch(expected_, hashes).in1 - expected_.begin(), position);
  }
}

TEST_F(PlanRunnerTest, ReusesCommonBlocksWithEqualBits) {
  Runtime runtime(GetTestModel(), 2);
  PlanRunner runner(runtime);
  for (const auto& [changed_position, expected_begin] :
       {std::pair(750, 704), {650, 640}, {639, 448}, {10, 0}}) {
    std::vector<TokenId> other_tokens = tokens_;
    other_tokens[changed_position] ^= 1;
    HashPositions(runner, plan_, other_tokens, 780);
    int computed_begin = 790;
    const Hashes hashes = HashPositions(
        runner, plan_, tokens_, 780, [&](TensorKind, int, int position, MatrixView<const float>) {
          computed_begin = std::min(computed_begin, position);
        });
    EXPECT_EQ(hashes, Hashes(expected_.begin() + 780, expected_.end()));
    EXPECT_EQ(computed_begin, expected_begin);
  }
}

TEST_F(PlanRunnerTest, SevenBitRangeChangesTheBitsFromItsFirstPositionAlsoAfterReuse) {
  Plan plan = plan_;
  plan.compression.has_seven_bit_documents = true;
  Runtime runtime(GetTestModel(), 3);
  PlanRunner runner(runtime);
  for (const TokenRange range : {TokenRange{100, 690}, {100, 500}, {70, 500}}) {
    plan.seven_bit_ranges = {range};
    const Hashes hashes = HashAllPositions(plan, tokens_);
    EXPECT_EQ(std::ranges::mismatch(hashes, expected_).in1 - hashes.begin(), range.begin);
    EXPECT_EQ(HashPositions(runner, plan, tokens_, 780),
              Hashes(hashes.begin() + 780, hashes.end()));
  }
}

TEST(WindowTest, TokenAffectsExactlyThePositionsOfItsWindow) {
  for (const int window : {1, 40, 64, 65, 66, 128, 150}) {
    const Model& model = GetTestModel(fmt::format("random:tiny,layers=1,window={}", window));
    const Plan plan = BuildPlan({192, 400}, ExtendHaloToWindow({}, model.config.shape), model);
    std::vector<TokenId> tokens = BuildRandomTokens(400, 1);
    const Hashes original = HashAllPositions(plan, tokens, 1, model);
    for (const int position : {0, 63, 127, 128, 191, 200}) {
      tokens[position] ^= 1;
      const Hashes changed = HashAllPositions(plan, tokens, 1, model);
      tokens[position] ^= 1;
      for (int index = 0; index < std::ssize(tokens); ++index) {
        ASSERT_EQ(changed[index] != original[index], position <= index && index < position + window)
            << "window " << window << ", token " << position << ", position " << index;
      }
    }
  }
}

TEST(WindowTest, GemmaGivesTheSameBitsInAnySlicesAndBatches) {
  const Model& model = GetTestModel("random:tiny-gemma,experts=4,active_experts=2");
  const std::vector<TokenId> tokens = BuildRandomTokens(540, 1);
  const Hashes expected = HashAllPositions(BuildPlan({400}, {}, model), tokens, 1, model);
  const Plan plan = BuildPlan({128, 320, 400}, ExtendHaloToWindow({}, model.config.shape), model);
  for (const int thread_count : {2, 5}) {
    Runtime runtime(model, thread_count);
    PlanRunner runner(runtime);
    Hashes hashes = HashPositions(runner, plan, std::span(tokens).first(400), 300);
    for (const TokenId token : std::span(tokens).subspan(400)) {
      ASSERT_TRUE(runner.AppendToken(token, [&](int, std::span<const float> logits) {
        hashes.push_back(HashLogits(logits));
      }));
    }
    EXPECT_EQ(hashes, Hashes(expected.begin() + 300, expected.end()));
    // This call reuses the rows before position 512.
    EXPECT_EQ(HashPositions(runner, plan, tokens, 539).front(), expected.back());
  }
}

TEST(WindowTest, RefusesAHaloShorterThanTheWindow) {
  const Model& model = GetTestModel("random:tiny-gemma");
  const Plan plan = BuildPlan({128, 200}, {.halo_token_count = 64}, model);
  EXPECT_EQ(ValidateSequence(model.config.shape, plan, BuildRandomTokens(200, 1)).error().message,
            "halo_token_count is 64, but the model's window needs 128");
}

}  // namespace
}  // namespace seqsplit
