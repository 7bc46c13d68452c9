#pragma once

#include <optional>
#include <string>

#include "cluster/catalog/catalog_lease.h"
#include "cluster/replication/key_lookup.h"
#include "cluster/replication/replica.h"

namespace seqsplit {

// Completes the decision on the idempotency key of each local copy whose gateway did not, because
// it crashed, was cut off or lost its client. A record that loses was never delivered, and is
// deleted. One key is resolved at a time.
class KeyResolver {
 public:
  KeyResolver(ReplicationContext& context, const CatalogLease& lease, Replica& replica)
      : context_(context), lease_(lease), replica_(replica) {}

  void HandleTick();

 private:
  void StartNextLookup();

  ReplicationContext& context_;
  const CatalogLease& lease_;
  Replica& replica_;
  std::string response_id_;  // The last one that was visited, and that of `lookup_`.
  std::optional<KeyLookup> lookup_;
  Instant next_lookup_time_ = Instant::min();
};

}  // namespace seqsplit
