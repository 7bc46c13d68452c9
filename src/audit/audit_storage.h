#pragma once

// New entries are batches in the catalog. Later they move into segments, which are records.

#include <functional>

#include "audit/audit_entry.h"
#include "library/cluster_client.h"

namespace seqsplit {

// Returns the write of a new batch. `entries` is not empty.
WriteRegistryCall BuildAuditBatch(std::span<const AuditEntry> entries);

// Moves the oldest of the batches in `staged` into one segment if they fill it or if one is
// from before `due_unix_ms`. Repeats that with the others.
Status PackAuditBatches(ClusterClient& client, const AuditRead& staged, int64_t due_unix_ms);

// The entries of a segment, or of all batches.
struct AuditPart {
  int64_t first_unix_ms = 0;
  int64_t last_unix_ms = 0;
  std::function<Result<std::vector<AuditEntry>>()> read_entries;
};

struct AuditPartList {
  std::vector<AuditPart> parts;  // By descending last_unix_ms. An entry can be in several.
  bool is_complete = true;       // False if further segments can be on unreachable nodes.
};

// Lists at least the parts with entries from `since_unix_ms` on. `client` must outlive the result.
Result<AuditPartList> ListAuditParts(ClusterClient& client, int64_t since_unix_ms);

}  // namespace seqsplit
