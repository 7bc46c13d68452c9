#pragma once

// The changes to a store that precede the start of its node.

#include <string>

#include "cluster/replication.pb.h"
#include "cluster/types.h"

namespace seqsplit {

// Returns the state of the only node of a new cluster. `random_id` must not be 0.
wire::StoreState BuildFounderState(const NodeId& node, const std::string& machine_id,
                                   uint64_t random_id);

// Makes a store whose files were copied catch up, and get its copies, as an emptied one does. It
// keeps its contents unless a peer saw the original get further.
void MarkStoreAsCopy(wire::StoreState& state);

// Returns the state of an empty store that belongs to the cluster and epoch of `identity`.
wire::StoreState BuildRejoiningState(const wire::ClusterIdentity& identity);

}  // namespace seqsplit
