#pragma once

// The changes that commands make to the store of a stopped node.

#include <set>
#include <string>

#include "base/error.h"
#include "cluster/replication.pb.h"
#include "cluster/types.h"

namespace seqsplit {

// Returns the state of the only node of a new cluster. `random_id` must not be 0.
wire::StoreState BuildFounderState(const NodeId& node, const std::string& machine_id,
                                   uint64_t random_id);

// Makes a store that was put back from a backup catch up, and get its copies, as an emptied one
// does.
void AnnounceBackup(wire::StoreState& state);

// Starts the next epoch, whose storage nodes are those of `state` without `lost_nodes`, and whose
// founder is `self`. Fails with kInvalidArgument unless all of these are storage nodes and `self`
// is not lost. `random_id` must not be 0.
Status StartNextEpoch(wire::StoreState& state, const NodeId& self,
                      const std::set<NodeId>& lost_nodes, uint64_t random_id);

}  // namespace seqsplit
