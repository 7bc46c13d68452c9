#include "cluster/session/standby_selection.h"

#include <gmock/gmock.h>

#include <set>

#include "cluster/session/session_test_support.h"

namespace seqsplit {
namespace {

using StandbySelectionTest = SessionTest;

TEST_F(StandbySelectionTest, SpreadsOverWellConnectedNodesOnOtherMachines) {
  view_.nodes["n1"].machine_id = "n0";
  view_.nodes["n2"].is_draining = true;
  std::set<NodeId> standbys;
  for (int index = 0; index < 12; ++index)
    standbys.insert(SelectStandby(view_, "n0", std::to_string(index)));
  EXPECT_THAT(standbys, testing::ElementsAre("n3", "n4"));
}

TEST_F(StandbySelectionTest, KeepsADocumentsStandbyWhenAnotherNodeIsLost) {
  for (int index = 0; index < 12; ++index) {
    ClusterView view = view_;
    const NodeId standby = SelectStandby(view, "n0", std::to_string(index));
    view.nodes[standby == "n1" ? "n2" : "n1"].is_reachable = false;
    EXPECT_EQ(SelectStandby(view, "n0", std::to_string(index)), standby);
  }
}

}  // namespace
}  // namespace seqsplit
