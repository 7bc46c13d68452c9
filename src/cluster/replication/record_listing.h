#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/replication/broadcast.h"

namespace seqsplit {

// Collects one principal's records from the reachable storage nodes.
class RecordListing {
 public:
  // An empty `idempotency_key` matches every record.
  RecordListing(ReplicationContext& context, const ListRecordsCall& call,
                const std::string& idempotency_key);

  // Returns nothing while it waits; then the records, newest first, each with its longest count.
  std::optional<std::vector<wire::RecordSummary>> Poll();

 private:
  ReplicationContext& context_;
  Broadcast broadcast_;
};

}  // namespace seqsplit
