#pragma once

#include "cluster/view.h"
#include "plan/record.pb.h"

namespace seqsplit {

inline constexpr char kDisputedDefaultsMessage[] =
    "this node's model has other generation defaults than the cluster's; use another node, and "
    "restart this one with the same generation_config.json or without --model";

// The model hash omits the sampling defaults, which each gateway applies from its own files.
// Returns whether more reachable nodes with this node's model have other defaults than have its
// own. A tie goes to the defaults of more unreachable nodes, and then of the lowest node ID.
bool AreSamplingDefaultsDisputed(const ClusterView& view);

// Lowers the grammar's version to one that every node runs, so that each samples the same tokens.
void LimitNumberRuleVersion(const ClusterView& view, wire::SamplingSettings& sampling);

}  // namespace seqsplit
