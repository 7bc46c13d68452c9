#include "net/protocol_version.h"

#include <fmt/core.h>

#include <algorithm>

namespace seqsplit {
namespace {

// Must not exceed the previous release's kMaxProtocolVersion, or an upgrade stops all nodes.
constexpr uint32_t kMinProtocolVersion = 7;
// Raised by any change to the frames or messages that an earlier release would misread.
constexpr uint32_t kMaxProtocolVersion = 7;

std::string DescribeOutdatedNode(const std::string& old_node, const ProtocolOffer& old_offer,
                                 const std::string& new_node, const ProtocolOffer& new_offer) {
  if (old_offer.max_version >= new_offer.min_version) return "";
  return fmt::format(
      "node {0} has peer protocol versions up to {1}, but node {2} needs {3} or later; upgrade {0} "
      "to seqsplit {4}",
      old_node, old_offer.max_version, new_node, new_offer.min_version, new_offer.release);
}

}  // namespace

ProtocolOffer BuildProtocolOffer(uint32_t activated_version) {
  return {std::clamp(activated_version, kMinProtocolVersion, kMaxProtocolVersion),
          kMaxProtocolVersion, SEQSPLIT_VERSION};
}

std::string DescribeProtocolMismatch(const std::string& node, const ProtocolOffer& offer,
                                     const std::string& peer, const ProtocolOffer& peer_offer) {
  return offer.max_version < peer_offer.min_version
             ? DescribeOutdatedNode(node, offer, peer, peer_offer)
             : DescribeOutdatedNode(peer, peer_offer, node, offer);
}

}  // namespace seqsplit
