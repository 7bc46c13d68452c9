#pragma once

#include "api/people/api_key.h"
#include "cluster/merge/merge_rules.h"

namespace seqsplit {

// Returns nothing unless `entry` describes a valid or a revoked key.
std::optional<Principal> ParseKey(const wire::CatalogEntry& entry);

// Returns the result of SelectMergedEntries under the rules for people:
// - A key that `catalog` lacks is disabled, because its revocation can be lost.
// - A purge also ends the keys and erases the names that only the other side has.
// - If a later cluster has issued a key to a purged person, the person stays, and only their
//   records of the earlier clusters are deleted.
// - A matter's expiry is omitted if a later cluster has used the matter.
// - RemoveCyclicReplacements and RestoreRedactedNames apply.
// - ResolveAccountConflicts applies, and its warnings are appended to `warnings`.
// Fails with kConflict if both sides have API keys, but none in common.
Result<Catalog::Entries> BuildMergedEntries(const Catalog& catalog, const wire::MergeBatch& batch,
                                            std::vector<std::string>& warnings);

}  // namespace seqsplit
