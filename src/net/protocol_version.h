#pragma once

// docs/internals/protocol-versions.md says how to add a version.

#include <cstdint>
#include <string>

namespace seqsplit {

// The versions of the peer protocol that a node can receive and send.
struct ProtocolOffer {
  uint32_t min_version = 0;
  uint32_t max_version = 0;
  std::string release;  // Empty for releases before 0.3.0.
};

// Returns this program's offer, without the versions below `activated_version`, which can be 0. It
// always has this program's greatest version, also if that is below `activated_version`.
ProtocolOffer BuildProtocolOffer(uint32_t activated_version);

// Returns which of the two nodes to upgrade, or an empty string if their offers share a version.
std::string DescribeProtocolMismatch(const std::string& node, const ProtocolOffer& offer,
                                     const std::string& peer, const ProtocolOffer& peer_offer);

}  // namespace seqsplit
