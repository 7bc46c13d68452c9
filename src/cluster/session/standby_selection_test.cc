#include "cluster/session/standby_selection.h"

#include <gmock/gmock.h>

#include "cluster/session/session_test_support.h"

namespace seqsplit {
namespace {

using StandbySelectionTest = SessionTest;

TEST_F(StandbySelectionTest, SpreadsOverTheFasterLinks) {
  StandbyRequest request{.proposed_node = "n2"};
  for (int index = 0; index < 8; ++index) ++request.session_counts[SelectStandby(view_, request)];
  using testing::Pair;
  EXPECT_THAT(request.session_counts,
              testing::ElementsAre(Pair("n1", 3), Pair("n2", 4), Pair("n3", 1)));
}

TEST_F(StandbySelectionTest, TakesTheProposedNodeForAFirstSession) {
  EXPECT_EQ(SelectStandby(view_, {.proposed_node = "n4"}), "n4");
}

TEST_F(StandbySelectionTest, PrefersAnotherMachineWithFreeMemory) {
  view_.nodes["n1"].machine_id = "n0";
  view_.nodes["n2"].is_draining = true;
  view_.nodes["n3"].memory_reserved_bytes = view_.nodes["n3"].memory_budget_bytes;
  EXPECT_EQ(SelectStandby(view_, {.proposed_node = "n1", .memory_bytes = 1}), "n4");
}

}  // namespace
}  // namespace seqsplit
