#include "engine/prompt_lookup.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

using Tokens = std::vector<TokenId>;

Tokens ListProposedTokens(PromptLookup lookup, int max_count) {
  Tokens tokens;
  while (std::ssize(tokens) < max_count)
    tokens.push_back(lookup.PredictToken(tokens).value().token_id);
  return tokens;
}

TEST(PromptLookupTest, ProposesNothingWithoutMatch) {
  EXPECT_FALSE(PromptLookup(Tokens{}).PredictToken());
  EXPECT_FALSE(PromptLookup(Tokens{1, 2, 3}).PredictToken());
}

TEST(PromptLookupTest, PrefersLongestThenMostFrequentThenLatestMatch) {
  EXPECT_EQ(ListProposedTokens(PromptLookup(Tokens{1, 2, 3, 4, 2, 5, 2, 5, 1, 2}), 2),
            (Tokens{3, 4}));
  EXPECT_EQ(ListProposedTokens(PromptLookup(Tokens{2, 5, 6, 2, 5, 7, 2, 3, 9, 2}), 2),
            (Tokens{5, 7}));
}

TEST(PromptLookupTest, ContinuesCyclePastTheEnd) {
  PromptLookup lookup(Tokens{9, 1, 2});
  lookup.AppendToken(1);
  EXPECT_EQ(ListProposedTokens(lookup, 5), (Tokens{2, 1, 2, 1, 2}));
}

TEST(PromptLookupTest, ProbabilityFollowsOutcomes) {
  PromptLookup lookup(Tokens{0});
  for (TokenId token_id = 1; token_id <= 50; ++token_id) {
    lookup.AppendToken(token_id);
    lookup.AppendToken(0);
  }
  EXPECT_LT(lookup.PredictToken().value().hit_rate, 0.05);
  for (TokenId token_id = 1; token_id <= 30; ++token_id) {
    lookup.AppendToken(token_id);
    lookup.AppendToken(0);
  }
  double probability = 1;
  for (int count = 0; count < 8; ++count)
    probability *= lookup.PredictToken(ListProposedTokens(lookup, count)).value().hit_rate;
  EXPECT_GT(probability, 0.8);
}

}  // namespace
}  // namespace seqsplit
