#pragma once

#include <cstddef>

#include "cluster/view.h"

namespace seqsplit {

// Returns one of the well-connected nodes, on another machine than the owner's if there is one.
// Different values of `rank` select different nodes. Empty if no other node can take work.
NodeId SelectStandby(const ClusterView& view, const NodeId& owner, size_t rank);

}  // namespace seqsplit
