#pragma once

#include <functional>
#include <memory>
#include <string>

#include "model/model.h"
#include "node/models/model_copier.h"
#include "node/storage/state_file.h"

namespace seqsplit {

// What a node needs before its core can start.
struct NodeAssets {
  std::string private_key;  // For the transport.
  std::shared_ptr<const Model> model;
  LocatedModel located_model;
  bool is_model_confirmed = false;  // See ModelUpdater.
};

// Loads the model, and makes sure of the HTTPS certificate. Blocks while it gets either from the
// peers, for which it listens on the peer address until it returns.
Result<NodeAssets> PrepareNodeAssets(const NodeSettings& settings, StateFile& state_file);

// Makes the model of a pending change the one that this node loads from now on. If the process ends
// between PrepareNodeAssets and this call, or the call fails, the next start returns to the
// previous model.
Status CommitModelTrial(const NodeSettings& settings, StateFile& state_file);

// Returns the members that a seed knows. Fails with kUnauthenticated unless a seed and this node
// accept each other, and with kUnavailable if no member admits this node within a few seconds.
Result<wire::MemberList> QuerySeed(const NodeSettings& settings);

// For a worker node with `state`. Fails as QuerySeed does, or with kConflict if the data directory
// is that of a member.
Status CheckEnrolment(const NodeSettings& settings, const wire::NodeState& state);

// Answers other nodes' QuerySeed. `state_file` must outlive the network.
void ServeMemberList(PeerNetwork& network, const StateFile& state_file,
                     std::function<bool(const NodeId&)> is_admitted);

}  // namespace seqsplit
