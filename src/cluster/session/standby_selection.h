#pragma once

#include <string_view>

#include "cluster/view.h"

namespace seqsplit {

// Returns one of the well-connected nodes, on another machine than the owner's if there is one.
// Empty if no other node can take work. Documents spread over the nodes, and one document keeps its
// node, and so its cached copy, while other nodes come and go.
NodeId SelectStandby(const ClusterView& view, const NodeId& owner, std::string_view document_key);

}  // namespace seqsplit
