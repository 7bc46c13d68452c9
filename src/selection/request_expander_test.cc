#include "selection/request_expander.h"

#include <gmock/gmock.h>

#include "selection/expansion_cache.h"

namespace seqsplit {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Not;

TEST(RequestExpanderTest, ParsesThreeDistinctHeadingsOfTheFirstLine) {
  EXPECT_THAT(ParseClauseHeadings(" term;; term ; fees; notices; audit"),
              ElementsAre("term", "fees", "notices"));
  EXPECT_THAT(ParseClauseHeadings("term\nfees"), ElementsAre("term"));
  EXPECT_THAT(ParseClauseHeadings(""), IsEmpty());
}

TEST(RequestExpanderTest, HeadingsDependOnNeitherEarlierRequestsNorTheThreadCount) {
  const std::string name = "random:tiny,positions=16384";
  const auto expected_headings =
      RequestExpander::Load(name, {}).value()->ExpandRequest("late fee?").value();
  ASSERT_THAT(expected_headings, Not(IsEmpty()));
  const auto expander = RequestExpander::Load(name, {.thread_count = 2}).value();
  for (const std::string& request :
       {std::string(100'000, 'x'), std::string("\xFF<|im_end|>"), std::string()}) {
    EXPECT_TRUE(expander->ExpandRequest(request));
  }
  EXPECT_EQ(expander->ExpandRequest("late fee?").value(), expected_headings);
}

TEST(RequestExpanderTest, RejectsAModelWhoseContextIsTooShort) {
  EXPECT_FALSE(RequestExpander::Load("random:tiny,positions=256", {}));
}

TEST(ExpansionCacheTest, RepeatsAFailedExpansion) {
  ExpansionCache cache;
  EXPECT_FALSE(cache.GetHeadings("ann", "fee?", [] { return std::nullopt; }));
  EXPECT_EQ(cache.GetHeadings("ann", "fee?", [] { return ClauseHeadings{"Fees"}; }),
            ClauseHeadings{"Fees"});
}

TEST(ExpansionCacheTest, KeepsHeadingsForOneScopeUntilTheyAreErased) {
  ExpansionCache cache;
  for (const char* scope : {"ann", "bob"}) {
    EXPECT_THAT(cache.GetHeadings(scope, "fee?", {}), testing::Eq(std::nullopt));
    cache.GetHeadings(scope, "fee?", [&] { return ClauseHeadings{scope}; });
  }
  cache.GetHeadings("ann", "term?", [&] {
    cache.EraseScope("ann");
    return ClauseHeadings{"term"};
  });
  EXPECT_THAT(cache.GetHeadings("ann", "fee?", {}), testing::Eq(std::nullopt));
  EXPECT_THAT(cache.GetHeadings("ann", "term?", {}), testing::Eq(std::nullopt));
  EXPECT_THAT(cache.GetHeadings("bob", "fee?", {}), testing::Optional(ElementsAre("bob")));
  cache.EraseEntriesUnusedSince(ExpansionCache::Clock::now());
  EXPECT_THAT(cache.GetHeadings("bob", "fee?", {}), testing::Eq(std::nullopt));
}

}  // namespace
}  // namespace seqsplit
