#include "engine/prompt_lookup.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

using Tokens = std::vector<TokenId>;

Tokens ListProposedTokens(const PromptLookup& lookup, int max_count) {
  Tokens tokens;
  for (const ProposedToken& proposed : lookup.ProposeTokens(max_count)) {
    tokens.push_back(proposed.token_id);
  }
  return tokens;
}

TEST(PromptLookupTest, ProposesNothingWithoutMatch) {
  EXPECT_TRUE(PromptLookup(Tokens{}).ProposeTokens(3).empty());
  EXPECT_TRUE(PromptLookup(Tokens{1, 2, 3}).ProposeTokens(3).empty());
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
  EXPECT_LT(lookup.ProposeTokens(1).at(0).probability, 0.05);
  for (TokenId token_id = 1; token_id <= 30; ++token_id) {
    lookup.AppendToken(token_id);
    lookup.AppendToken(0);
  }
  EXPECT_GT(lookup.ProposeTokens(8).at(7).probability, 0.8);
}

}  // namespace
}  // namespace seqsplit
