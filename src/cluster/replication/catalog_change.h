#pragma once

#include <optional>

#include "cluster/replication/broadcast.h"

namespace seqsplit {

// Sends a new catalog entry to every reachable member and waits until they have synced it. Members
// that it misses get the entry from CatalogSync, also if this object is destroyed early.
class CatalogChange {
 public:
  CatalogChange(ReplicationContext& context, const wire::CatalogEntry& entry);
  CatalogChange(ReplicationContext& context, const std::vector<wire::CatalogEntry>& entries);

  // Returns nothing while it waits. Fails with kUnavailable if the entry is on too few disks to
  // survive the loss of one; the entry still applies.
  std::optional<Result<ChangeApplied>> Poll();

 private:
  ReplicationContext& context_;
  Broadcast broadcast_;
};

}  // namespace seqsplit
