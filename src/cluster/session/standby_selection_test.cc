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
  for (size_t rank = 0; rank < 12; ++rank) standbys.insert(SelectStandby(view_, "n0", rank));
  EXPECT_THAT(standbys, testing::ElementsAre("n3", "n4"));
}

}  // namespace
}  // namespace seqsplit
