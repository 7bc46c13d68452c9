#include "engine/sampling.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <limits>

namespace seqsplit {
namespace {

using testing::DoubleNear;
using testing::Pointwise;

const std::vector<float> kLogits = {std::log(0.1F), std::log(0.4F), std::log(0.2F), std::log(0.2F),
                                    std::log(0.1F)};

void ExpectFrequencies(SamplingRequest request, const std::vector<double>& expected) {
  constexpr int kDrawCount = 20000;
  std::vector<double> frequencies(kLogits.size());
  for (request.position = 0; request.position < kDrawCount; ++request.position) {
    frequencies[SampleToken(kLogits, request)] += 1.0 / kDrawCount;
  }
  EXPECT_THAT(frequencies, Pointwise(DoubleNear(0.015), expected));
}

TEST(SamplingTest, GreedyBreaksTiesByIndexAndHonoursExclusions) {
  EXPECT_EQ(SampleToken(kLogits, {}), 1);
  EXPECT_EQ(SampleToken(kLogits, {.excluded_tokens = std::vector<TokenId>{1, 99}}), 2);
}

TEST(SamplingTest, FrequenciesFollowTemperatureAndTopP) {
  ExpectFrequencies({.temperature = 1}, {0.1, 0.4, 0.2, 0.2, 0.1});
  ExpectFrequencies({.temperature = 0.5F}, {1 / 26.0, 16 / 26.0, 4 / 26.0, 4 / 26.0, 1 / 26.0});
  ExpectFrequencies({.temperature = 1, .top_p = 0.75F}, {0, 0.5, 0.25, 0.25, 0});
  ExpectFrequencies({.temperature = 1, .top_p = 0.5F}, {0, 2 / 3.0, 1 / 3.0, 0, 0});
  ExpectFrequencies({.temperature = 1, .top_p = 1e-30F}, {0, 1, 0, 0, 0});
  ExpectFrequencies({.temperature = 1e-30F}, {0, 1, 0, 0, 0});
  ExpectFrequencies({.temperature = 1, .excluded_tokens = std::vector<TokenId>{1, 99}},
                    {1 / 6.0, 0, 2 / 6.0, 2 / 6.0, 1 / 6.0});
}

TEST(SamplingTest, DrawDependsOnSeedAndPositionOnly) {
  const std::vector<float> flat_logits(100000);
  const auto draw = [&](uint64_t seed, int position) {
    return SampleToken(flat_logits, {.temperature = 1, .seed = seed, .position = position});
  };
  EXPECT_EQ(draw(1, 2), draw(1, 2));
  EXPECT_NE(draw(1, 2), draw(2, 1));
  EXPECT_NE(draw(1, 2), draw(1, 3));
}

TEST(SamplingTest, NonFiniteLogitsGiveValidToken) {
  constexpr float kInfinity = std::numeric_limits<float>::infinity();
  const std::vector<float> logits = {std::nanf(""), kInfinity, -kInfinity, 1};
  EXPECT_EQ(SampleToken(logits, {.temperature = 1, .top_p = 0.5F}), 1);
}

TEST(SamplingTest, ComputesLogProbabilities) {
  EXPECT_NEAR(ComputeLogSumExp(kLogits), 0, 1e-4);
  EXPECT_EQ(FindTopTokens(kLogits, 4), (std::vector<TokenId>{1, 2, 3, 0}));
}

TEST(SamplingTest, FrequenciesFollowTopKAndMinP) {
  ExpectFrequencies({.temperature = 1, .top_k = 2}, {0, 2 / 3.0, 1 / 3.0, 0, 0});
  ExpectFrequencies({.temperature = 1, .top_k = 9}, {0.1, 0.4, 0.2, 0.2, 0.1});
  ExpectFrequencies({.temperature = 1, .top_k = 2, .top_p = 0.6F}, {0, 1, 0, 0, 0});
  ExpectFrequencies({.temperature = 1, .min_p = 0.3F}, {0, 0.5, 0.25, 0.25, 0});
}

TEST(SamplingTest, OnlyTheRepetitionPenaltyCountsThePrompt) {
  TokenPenalties penalties({.repetition = 2, .frequency = 0.25F, .presence = 1},
                           std::vector<TokenId>{0, 1, 1});
  for (const TokenId token_id : {2, 3, 3}) penalties.AddResponseToken(token_id);
  const std::span<const float> logits =
      penalties.ApplyPenalties(std::vector<float>{4, -4, 4, 4, 4});
  EXPECT_THAT(std::vector(logits.begin(), logits.end()), testing::ElementsAre(2, -8, 0.75, 0.5, 4));
}

}  // namespace
}  // namespace seqsplit
