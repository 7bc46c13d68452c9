#pragma once

#include <string>

#include "net/address.h"

namespace seqsplit {

// True if the node that runs as `node_id` at `address` rejects `secret`. False if it accepts it, or
// if no node answers within 4 s. The connection uses that node's own ID, so it adds no peer.
bool IsSecretRejected(const std::string& node_id, const HostPort& address,
                      const std::string& secret);

}  // namespace seqsplit
