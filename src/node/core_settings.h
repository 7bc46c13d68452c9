#pragma once

#include "cluster/node_core.h"
#include "node/bootstrap.h"

namespace seqsplit {

// Combines the configuration with the calibration table and a measurement of this machine, which
// blocks for a short prefill. Leaves membership.peer_address to the caller.
Result<CoreSettings> BuildCoreSettings(const NodeSettings& settings, const NodeAssets& assets,
                                       const wire::NodeState& state);

}  // namespace seqsplit
