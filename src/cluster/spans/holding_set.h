#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/placement.h"
#include "cluster/session.pb.h"

namespace seqsplit {

// The cached spans that one plan and token sequence can use, as the planner's input, and the
// translation of the planner's output back to span identities.
class HoldingSet {
 public:
  HoldingSet() = default;
  HoldingSet(Plan plan, std::string block_keys);

  // Adds the span if any of it is usable. Of spans with equal kind and range but different tokens,
  // the one with the longest usable part is kept.
  void AddSpan(const NodeId& node, const wire::SpanIdentity& identity);
  void AddSpans(const HoldingSet& other);

  std::vector<Holding> ListHoldings() const;

  // Returns the node whose spans cover the most usable tokens, if any node has a span.
  // `rank` selects among equals.
  std::optional<NodeId> FindLargestHolder(size_t rank) const;

  // Returns `placement`, which was made from ListHoldings, as workers receive it.
  wire::Placement EncodePlacement(const Placement& placement) const;

 private:
  struct Entry {
    wire::SpanIdentity identity;
    int usable_end = 0;
    std::set<NodeId> nodes;
  };

  // Returns the usable tokens of each node's spans.
  std::map<NodeId, int> CountHeldTokens() const;
  wire::TaskInput EncodeInput(const TaskInput& input) const;

  Plan plan_;
  std::string block_keys_;
  std::map<ContextSpan, Entry> entries_;
};

}  // namespace seqsplit
