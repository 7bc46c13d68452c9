#pragma once

// The catalog entries that give a record the same retention period on every node, whichever changes
// and upgrades that node has missed.

#include <optional>
#include <string>

#include "cluster/replication/replication_context.h"

namespace seqsplit {

// Returns the RETENTION_LIMIT entries that go with an admin's write of `setting`, unless that is
// another setting.
Catalog::Entries BuildRetentionLimits(const ReplicationContext& context,
                                      const wire::CatalogEntry& setting);

// Writes the UPGRADE_RETENTION of this node, which is about to be upgraded, from its configuration.
void AnnounceLegacyRetention(ReplicationContext& context, const ReplicationSettings& settings);

// Tells the clock whether a member's UPGRADE_RETENTION is missing, and writes this node's if an
// earlier release has upgraded it.
void UpdateUpgradeState(ReplicationContext& context);

// Returns the `retention_ms` of a new record: nothing while a late upgrade can lengthen the period.
std::optional<int64_t> SelectOriginalRetentionMs(const ReplicationContext& context,
                                                 const std::string& principal);

}  // namespace seqsplit
