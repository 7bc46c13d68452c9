#pragma once

// What the core and the transport tell each other about the keys of nodes.

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "cluster/membership.pb.h"
#include "cluster/types.h"

namespace seqsplit {

// The registry keeps each secret that a member was configured with, under this prefix and a hash.
// With them, a later member can authenticate to one that has missed the secret's replacement.
inline constexpr std::string_view kSecretKeyPrefix = "secret/";

using KeyFingerprints = std::map<NodeId, std::string>;

struct AuthenticatedPeer {
  std::string key_fingerprint;
  // It proved the secret of the latest removal, or that removal lists its key as its equivalent.
  bool knows_secret = false;
};

// The transport's current peers. The core gets them before any message of a peer with a new key.
struct PeerIdentities {
  std::map<NodeId, AuthenticatedPeer> peers;
  // The removals that `knows_secret` accounts for. Has this node once a member has rejected it as
  // removed.
  std::set<NodeId> removed_nodes;
  // The members that held a lease when they rejected this node, and have not accepted it since.
  // Also those at whose address a node has proved that a restore has replaced this cluster.
  std::set<NodeId> excluding_nodes;
  // The members whose address has neither answered nor failed to since this node's start.
  std::set<NodeId> undialled_nodes;
};

struct AdmittedPeer {
  NodeId node;
  bool has_lost_messages = false;  // The admission dropped some, as a ConnectionReset does.
};

struct AdmissionSettings {
  // This node's. Empty if the shell has no keys, as in the simulator: every peer is then a member.
  std::string key_fingerprint;
  std::string configured_secret;
  wire::MemberKeys stored_keys;  // They apply while the store has no configuration.
  // From the stored member list, for the storage nodes of a configuration that records no key.
  KeyFingerprints announced_keys;
};

}  // namespace seqsplit
