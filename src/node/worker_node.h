#pragma once

#include "node/node.h"

namespace seqsplit {

// Runs a worker node on the calling thread: a WorkerNodeCore with the network and the executor
// around it. `settings.secret` is its enrolment token. SIGTERM and SIGHUP drain it first. It
// returns kRestartNeeded when the cluster has changed its model.
Result<NodeExit> RunWorkerNode(const NodeSettings& settings);

}  // namespace seqsplit
