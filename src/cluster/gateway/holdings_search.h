#pragma once

#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/session_context.h"
#include "cluster/spans/holding_set.h"

namespace seqsplit {

// Asks the reachable storage nodes and the expected holders which of a response's spans they hold.
class HoldingsSearch {
 public:
  // The search ends as soon as each of `expected_holders`, if there are any, has reported spans, or
  // any node reports an orphaned job. `ignored_nodes` are left out.
  HoldingsSearch(SessionContext& context, const wire::ResponseHeader& header,
                 const std::string& block_keys, std::set<NodeId> expected_holders,
                 std::set<NodeId> ignored_nodes);

  void HandleReply(const NodeId& sender, const wire::HoldingsReply& reply);

  // True once every node has replied or become unreachable, or after a timeout.
  bool IsComplete() const;

  const HoldingSet& GetHoldings() const { return holdings_; }

  // Returns the node that still decodes the response for an earlier gateway, if any. It can have
  // replied before it noticed the loss of that gateway.
  const std::optional<NodeId>& GetOrphanedOwner() const {
    return orphaned_owner_ || has_other_gateway_ ? orphaned_owner_ : decoding_node_;
  }

  // Returns the nodes with a complete standby copy, the owner's first choice first.
  std::vector<NodeId> ListStandbys() const;

  // True if another node is generating the response for a client of its own.
  bool HasOtherGateway() const { return has_other_gateway_; }

  // Returns the nodes that accepted tasks at the start, without those whose reply is still awaited.
  std::set<NodeId> ListCoveredNodes() const;

 private:
  SessionContext& context_;
  uint64_t query_id_;
  Instant start_time_;
  std::set<NodeId> expected_holders_;  // Those that have not reported spans.
  std::set<NodeId> ignored_nodes_;
  std::set<NodeId> pending_nodes_;
  std::set<NodeId> compute_nodes_;
  HoldingSet holdings_;
  std::optional<NodeId> orphaned_owner_;
  std::optional<NodeId> decoding_node_;
  std::set<std::pair<int, NodeId>> ranked_standbys_;
  bool has_other_gateway_ = false;
};

}  // namespace seqsplit
