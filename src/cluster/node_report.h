#pragma once

#include <span>

#include "cluster/membership.pb.h"
#include "cluster/view.h"

namespace seqsplit {

// These omit NodeTopology::unreachable_peers.
NodeTopology DecodeZones(const wire::NodeZones& zones);
wire::NodeZones EncodeZones(const NodeTopology& topology);

// Copies what a node reports about itself into its entry of the view. The node can compute for this
// one only if it has the engine hash of `own_report`, and undisputed weights.
void CopyReport(const wire::NodeReport& report, const wire::NodeReport& own_report, NodeView& view);

// Returns whether another digest of the same model has at least the support of this node's. Nodes
// that converted the weights count first, because those that read a cache may share one file.
bool AreWeightsDisputed(const wire::NodeReport& own_report,
                        std::span<const wire::NodeReport* const> peer_reports);

}  // namespace seqsplit
