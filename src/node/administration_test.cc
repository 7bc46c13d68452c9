#include "node/administration.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

namespace seqsplit {
namespace {

using testing::ElementsAre;
using testing::Key;

void AddMember(wire::NodeState& state, const NodeId& node) {
  wire::Member& member = *state.add_members();
  member.set_node_id(node);
  member.set_key_fingerprint("key of " + node);
}

void RemoveMember(wire::NodeState& state, const NodeId& node) {
  const std::string value = BuildRemovalEntry(state, node).value().value.value();
  ASSERT_TRUE((*state.mutable_removals())[node].ParseFromString(value));
  state.mutable_members()->erase(std::ranges::find(state.members(), node, &wire::Member::node_id));
}

wire::NodeState BuildState() {
  wire::NodeState state;
  state.set_node_id("a");
  for (const char* node : {"a", "b", "y", "z"}) {
    AddMember(state, node);
    (*state.mutable_member_keys()->mutable_keys())[node] = "a key";
  }
  return state;
}

TEST(AdministrationTest, TheLatestRemovalsSecretIsInForce) {
  wire::NodeState state = BuildState();
  RemoveMember(state, "z");
  RemoveMember(state, "y");
  const PeerTrust trust = BuildPeerTrust("configured", state);
  EXPECT_THAT(trust.secrets, ElementsAre("configured", state.removals().at("z").secret(),
                                         state.removals().at("y").secret()));
  EXPECT_NE(trust.secrets[1], trust.secrets[2]);
  EXPECT_THAT(trust.trusted_keys, ElementsAre(Key("a"), Key("b")));
  EXPECT_THAT(trust.removed_nodes, ElementsAre("y", "z"));
}

TEST(AdministrationTest, AMemberKnownOnlyFromGossipIsNotTrustedByKey) {
  wire::NodeState state = BuildState();
  RemoveMember(state, "z");
  AddMember(state, "z renamed");
  AddMember(state, "joiner");
  (*state.mutable_unrecorded_keys())["joiner"] = "a key";
  RemoveMember(state, "y");
  EXPECT_THAT(BuildPeerTrust("configured", state).trusted_keys,
              ElementsAre(Key("a"), Key("b"), Key("joiner")));
}

}  // namespace
}  // namespace seqsplit
