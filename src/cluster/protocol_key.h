#pragma once

#include <string_view>

namespace seqsplit {

// The registry entry with the activated version of the peer protocol, in decimal digits. It never
// decreases. Without it, nodes use the lowest version that they share.
inline constexpr std::string_view kProtocolVersionKey = "cluster/protocol_version";

}  // namespace seqsplit
