#include "node/peers/shared_work_log.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

class SharedWorkLogTest : public testing::Test {
 protected:
  void SetUp() override { ExchangeShares(); }

  void ExchangeShares() {
    if (const auto share = first_.FindUnsavedShare()) registry_["a"] = *share;
    if (const auto share = second_.FindUnsavedShare()) registry_["b"] = *share;
    first_.MergeShares(registry_, working_nodes_);
    second_.MergeShares(registry_, working_nodes_);
  }

  std::optional<size_t> ClaimUnit(SharedWorkLog& log, double stalled_seconds = 0) const {
    return log.ClaimUnit(units_, stalled_seconds, [](size_t) { return true; });
  }

  std::vector<UnitSummary> units_ = {{"0", "x", 1}, {"1", "x", 2}, {"2", "y", 4}, {"3", "y", 8}};
  std::map<NodeId, wire::WorkShare> registry_;
  SharedWorkLog::Incarnations working_nodes_ = {{"a", 1}, {"b", 1}};
  SharedWorkLog first_{"a", 1, "documents"};
  SharedWorkLog second_{"b", 1, "documents"};
};

TEST_F(SharedWorkLogTest, NodesRunDifferentGroupsAndGetAllResults) {
  for (size_t index = 0; index < 2; ++index) {
    EXPECT_FALSE(first_.FindResults(units_));
    EXPECT_EQ(ClaimUnit(first_), index);
    EXPECT_EQ(ClaimUnit(second_), index + 2);
    first_.StoreResult(units_[index], index, 1);
    second_.StoreResult(units_[index + 2], index + 2, 4);
    ExchangeShares();
  }
  EXPECT_EQ(nlohmann::json(first_.FindResults(units_).value()).dump(), "[0,1,2,3]");
  EXPECT_EQ(second_.SumCompletedCost(), 15);
  EXPECT_EQ(second_.EstimateCostRate(), 3);
  EXPECT_FALSE(first_.FindUnsavedShare());
}

TEST_F(SharedWorkLogTest, LowerNodeIdKeepsAContestedGroup) {
  units_.resize(2);
  EXPECT_TRUE(ClaimUnit(first_) && ClaimUnit(second_));
  ExchangeShares();
  EXPECT_TRUE(ClaimUnit(first_));
  EXPECT_FALSE(ClaimUnit(second_));
}

TEST_F(SharedWorkLogTest, ClaimEndsWhenItsNodeStopsOrRestarts) {
  units_.resize(2);
  ASSERT_TRUE(ClaimUnit(first_));
  ExchangeShares();
  EXPECT_FALSE(ClaimUnit(second_));
  second_.MergeShares(registry_, {{"b", 1}});
  EXPECT_TRUE(ClaimUnit(second_));
  second_.MergeShares(registry_, {{"a", 2}, {"b", 1}});
  EXPECT_TRUE(ClaimUnit(second_));
}

TEST_F(SharedWorkLogTest, NodeTakesOverFromOneThatIsFarSlower) {
  units_.resize(2);
  first_.StoreResult(units_[0], 0, 10);
  ASSERT_TRUE(ClaimUnit(first_));
  ExchangeShares();
  EXPECT_FALSE(ClaimUnit(second_, /*stalled_seconds=*/50));
  EXPECT_EQ(ClaimUnit(second_, /*stalled_seconds=*/100), 1);
}

TEST_F(SharedWorkLogTest, RestartKeepsOnlyTheResultsOfTheSameDocuments) {
  first_.StoreResult(units_[0], 0, 1);
  ExchangeShares();
  for (const auto& [documents_hash, expected_count] : {std::pair("documents", 2), {"other", 1}}) {
    SharedWorkLog restarted("a", 2, documents_hash);
    restarted.MergeShares(registry_, working_nodes_);
    restarted.StoreResult(units_[1], 1, 1);
    EXPECT_EQ(restarted.FindUnsavedShare().value().results_size(), expected_count);
  }
}

}  // namespace
}  // namespace seqsplit
