#pragma once

// The registry entries through which an administrator changes the cluster.

#include <set>
#include <string>
#include <string_view>

#include "base/error.h"
#include "cluster/client_call.h"
#include "cluster/node_core.h"
#include "net/transport.h"
#include "node/node_state.pb.h"

namespace seqsplit {

inline constexpr std::string_view kDrainKeyPrefix = "drained/";
inline constexpr std::string_view kModelChangeKey = "cluster/model";
inline constexpr std::string_view kAcceptedModelKey = "cluster/accepted_model";
inline constexpr std::string_view kConfirmedModelKey = "cluster/confirmed_model";
inline constexpr std::string_view kModelDryRunKey = "cluster/dry_run_model";

// Returns 256 random bits in hexadecimal.
std::string GenerateClusterSecret();

// Returns which peers a node with this configured secret and this state accepts.
PeerTrust BuildPeerTrust(const std::string& configured_secret, const wire::NodeState& state);

// Copies the members and their keys to `state`, and adds the registry's removals and secrets.
void CopyMemberState(const NodeCore& core, wire::NodeState& state);

// Returns the removals that the members learn from `core`. The state file can have others, from
// another epoch.
std::set<NodeId> ListCatalogRemovals(const NodeCore& core);

AdmissionSettings BuildAdmissionSettings(std::string key_fingerprint, std::string configured_secret,
                                         const wire::NodeState& state);

// `proofs` must be those under the PeerTrust of `state`.
PeerIdentities BuildPeerIdentities(const std::map<NodeId, PeerProof>& proofs,
                                   const wire::NodeState& state);

// These fail with kNotFound if `node` is not a member, except for the removal of a lost node. A
// node cannot remove itself, because it would know the new secret.
Result<WriteRegistryCall> BuildRemovalEntry(const wire::NodeState& state, const NodeId& node);
Result<WriteRegistryCall> BuildDrainEntry(const wire::NodeState& state, const NodeId& node,
                                          bool is_draining);
bool IsDrainRequested(const std::string& drain_entry_value);

// The node that `state` belongs to becomes the source of the model.
WriteRegistryCall BuildModelChangeEntry(const wire::NodeState& state, const std::string& name,
                                        int weight_bit_count, bool is_dry_run);

// Returns an empty message if the registry lacks `key`.
wire::ModelChange ReadModelChange(const RegistryReader& read_registry, std::string_view key);

}  // namespace seqsplit
