#pragma once

#include <optional>

#include "cluster/catalog/catalog_change.h"

namespace seqsplit {

// Gives the markers in ReplicationContext::proposed_cancellations their final length.
//
// Lookups with different quorums find different lengths, because a store can hold tokens that were
// never committed. Each is valid, so an ordered change selects the first. One change carries every
// pending proposal of this node.
class CancellationFinalizer {
 public:
  explicit CancellationFinalizer(const CatalogServices& services)
      : services_(services), context_(services.context) {}

  void Poll();

 private:
  Result<PreparedChange> BuildChange() const;

  CatalogServices services_;
  ReplicationContext& context_;
  std::optional<CatalogChange> change_;
};

}  // namespace seqsplit
