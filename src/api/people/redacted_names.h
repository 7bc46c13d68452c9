#pragma once

// A set-aside store empties the names of a purged person; see node/storage/registry_redaction.h.
// Another input of a restore or a merge can lack that purge, and have the names.

#include "cluster/catalog/catalog.h"
#include "cluster/merge.pb.h"

namespace seqsplit {

// Fills the empty names of people and program keys from the entries of `catalog` and `batch`.
// `entries` are those to merge. It receives a revision of each such entry of `catalog` that it does
// not supersede.
void RestoreRedactedNames(const Catalog& catalog, const wire::MergeBatch& batch,
                          Catalog::Entries& entries);

}  // namespace seqsplit
