#pragma once

#include <string>

#include "cluster/replication.pb.h"

namespace seqsplit {

// The core asks its shell to restart the node, because its state cannot continue in the cluster.
struct RejoinRequest {
  std::string reason;
  wire::ClusterIdentity identity;  // For BuildRejoiningState.
  bool sets_store_aside = true;    // False if that state is only in memory.
  bool is_store_corrupt = false;
};

}  // namespace seqsplit
