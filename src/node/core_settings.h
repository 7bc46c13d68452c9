#pragma once

#include "cluster/node_core.h"
#include "node/bootstrap.h"

namespace seqsplit {

// The node's memory budget, in two parts.
struct MemoryBudget {
  int64_t engine_reserve_bytes = 0;  // The executor keeps these resident all the time.
  int64_t session_bytes = 0;
};

// Returns half of what the weights leave of `limit_bytes`. Where that is less than the weights, it
// returns up to their size, as long as the node stays within 85% of `limit_bytes`.
int64_t ComputeDefaultBudgetBytes(int64_t limit_bytes, int64_t weight_bytes);

MemoryBudget ComputeMemoryBudget(const NodeSettings& settings, const Model& model);

// Combines the configuration with a measurement of this machine, which
// blocks for a short prefill. Leaves membership.peer_address to the caller.
Result<CoreSettings> BuildCoreSettings(const NodeSettings& settings, const NodeAssets& assets,
                                       const wire::NodeState& state,
                                       const MemoryBudget& memory_budget);

// Logs each configured value that `cluster_settings` override, and a missing or borrowed table.
void LogSettingWarnings(const NodeSettings& settings, const ClusterSettings& cluster_settings);

}  // namespace seqsplit
