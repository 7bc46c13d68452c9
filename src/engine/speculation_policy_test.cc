#include "engine/speculation_policy.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace seqsplit {
namespace {

std::vector<ProposedToken> BuildProposal(double hit_rate) {
  std::vector<ProposedToken> proposal = {{0, hit_rate}};
  while (proposal.size() < 8) proposal.push_back({0, proposal.back().probability * hit_rate});
  return proposal;
}

std::vector<int> SelectLengths(const std::vector<double>& hit_rates) {
  std::vector<std::vector<ProposedToken>> proposals(hit_rates.size());
  std::ranges::transform(hit_rates, proposals.begin(), BuildProposal);
  return SelectProposalLengths(proposals,
                               {ProposalCost().EstimateRelativeCost(std::ssize(hit_rates))})
      .lengths;
}

TEST(SpeculationPolicyTest, LengthFollowsHitRate) {
  EXPECT_EQ(SelectLengths({0.98}), std::vector{8});
  EXPECT_EQ(SelectLengths({0.4}), std::vector{2});
  EXPECT_EQ(SelectLengths({0.05}), std::vector{0});
}

TEST(SpeculationPolicyTest, LargeBatchVerifiesOnlyLikelyTokens) {
  std::vector<double> hit_rates(25, 0.5);
  hit_rates[3] = 0.98;
  std::vector<int> expected(25);
  expected[3] = 1;
  EXPECT_EQ(SelectLengths(hit_rates), expected);
}

TEST(SpeculationPolicyTest, ManyQuotingSessionsLengthenTheirStepLittle) {
  EXPECT_EQ(SelectLengths(std::vector(7, 0.98)), std::vector({1, 1, 1, 1, 1, 0, 0}));
}

TEST(SpeculationPolicyTest, CostIsMeasuredDespitePreemptedSteps) {
  for (const double relative_cost : {0.05, 0.3}) {
    ProposalCost cost;
    for (int step = 0; step < 200; ++step) {
      const int proposed_count = step * step % 7;
      const double base_seconds = step % 23 == 0 ? 1 : 0.1;
      cost.RecordStep({1, proposed_count, base_seconds * (1 + relative_cost * proposed_count)});
    }
    EXPECT_NEAR(cost.EstimateRelativeCost(1), relative_cost, 0.25 * relative_cost);
  }
}

TEST(SpeculationPolicyTest, CostReturnsToItsPriorWithoutProposals) {
  ProposalCost cost;
  const double prior = cost.EstimateRelativeCost(1);
  for (int step = 0; step < 20; ++step) cost.RecordStep({1, step % 2 * 5, 0.1 + step % 2});
  EXPECT_GT(cost.EstimateRelativeCost(1), 2 * prior);
  for (int step = 0; step < 300; ++step) cost.RecordStep({1, 0, 0.1});
  EXPECT_NEAR(cost.EstimateRelativeCost(1), prior, 0.1 * prior);
}

TEST(SpeculationPolicyTest, SpeedupIncludesTheDraftingTime) {
  const Proposals proposals = {{{0, 0.8}, {0, 0.01}}};
  EXPECT_DOUBLE_EQ(SelectProposalLengths(proposals, {0.1, 0.4}).speedup, 1.8 / 1.5);
}

TEST(SpeculationPolicyTest, DraftCostFollowsSamplesButNotOnePreemptedPass) {
  DraftCost cost(0.1);
  cost.RecordSample(50);
  EXPECT_LT(cost.GetUnitCost(), 0.15);
  for (int pass = 0; pass < 40; ++pass) cost.RecordSample(1);
  EXPECT_NEAR(cost.GetUnitCost(), 1, 0.05);
  for (int step = 0; step < 3000; ++step) cost.DecayToPrior();
  EXPECT_NEAR(cost.GetUnitCost(), 0.1, 0.01);
}

}  // namespace
}  // namespace seqsplit
