#pragma once

#include "cluster/membership.pb.h"
#include "cluster/view.h"

namespace seqsplit {

// Copies what a node reports about itself into its entry of the view. The node can compute for this
// one only if its engine hash equals `own_engine_hash`.
void CopyReport(const wire::NodeReport& report, uint64_t own_engine_hash, NodeView& view);

}  // namespace seqsplit
