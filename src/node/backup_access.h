#pragma once

#include <map>
#include <string>

#include "node/node_settings.h"
#include "node/node_state.pb.h"

namespace seqsplit {

// True if the IP address `client_address` is this machine's, a member's, or that of one of
// `configured_hosts`. Blocks while it resolves host names.
bool IsBackupClient(const std::string& client_address, const wire::NodeState& state,
                    std::vector<std::string> configured_hosts);

// Returns the files of the cluster CA by name: all that a restore needs if this node has the
// current key, else only the certificate, or nothing if the node uses no such CA.
std::map<std::string, std::string> ReadAuthorityFiles(const NodeSettings& settings);

}  // namespace seqsplit
