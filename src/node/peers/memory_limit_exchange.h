#pragma once

#include <map>

#include "base/resource_limits.h"
#include "cluster/view.h"
#include "node/models/model_check.h"
#include "node/peers/peer_network.h"

namespace seqsplit {

// Tells the peers this node's memory limit, and collects theirs. Used on the event loop's thread.
class MemoryLimitExchange {
 public:
  explicit MemoryLimitExchange(PeerNetwork& network);

  // Reads the limit again, and sends it if it has changed.
  void UpdateOwnLimit();

  // Returns the limits of the reachable nodes, this one included. Nodes that share a host or a
  // control group get equal shares of it.
  MemoryLimits ListLimits(const ClusterView& view) const;

 private:
  void SendOwnLimit(const NodeId& peer);

  PeerNetwork& network_;
  MemoryLimit own_limit_ = ReadMemoryLimit();
  std::map<NodeId, MemoryLimit> peer_limits_;
};

}  // namespace seqsplit
