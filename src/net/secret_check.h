#pragma once

#include <string>

#include "net/address.h"

namespace seqsplit {

// For a node that no member has admitted yet, and whose secret a member rejects.
inline constexpr const char* kRejoinAdvice =
    "Each `seqsplit remove` replaces the secret. Stop this machine's node if it runs, and run the "
    "command that `seqsplit join-command` prints on a member";

// True if the node that runs as `node_id` at `address` rejects `secret`. False if it accepts it, or
// if no node answers within 4 s. The connection uses that node's own ID, so it adds no peer.
bool IsSecretRejected(const std::string& node_id, const HostPort& address,
                      const std::string& secret);

}  // namespace seqsplit
