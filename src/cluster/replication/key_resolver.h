#pragma once

#include <map>
#include <string>

#include "cluster/catalog/catalog_lease.h"
#include "cluster/replication/key_resolution.h"
#include "cluster/replication/replica.h"

namespace seqsplit {

// Resolves each local copy whose gateway did not complete its key's decision, because it crashed,
// was cut off or lost its client. The copy is marked as decided or superseded, or its record is
// deleted because the key's response was.
class KeyResolver {
 public:
  KeyResolver(ReplicationContext& context, const CatalogLease& lease, Replica& replica)
      : context_(context), lease_(lease), replica_(replica) {}

  void HandleTick();

 private:
  // Returns true when the resolution has ended.
  bool PollResolution(const std::string& response_id, KeyResolution& resolution);

  ReplicationContext& context_;
  const CatalogLease& lease_;
  Replica& replica_;
  std::map<std::string, Instant> due_times_;  // By response ID.
  std::map<std::string, KeyResolution> resolutions_;
};

}  // namespace seqsplit
