#pragma once

#include "cluster/catalog/catalog.h"
#include "cluster/merge.pb.h"

namespace seqsplit {

// Two clusters can have given one directory account to different people. The person in `catalog`
// keeps it, and joins the other's matters. This appends that, and the revocation and unlinking of
// the other's key, to `entries`, which are about to be merged from `batch`. A later merge
// copies the memberships that it adds. If `catalog` has revoked or unlinked the other person for
// another reason, nothing is copied. Returns a warning for each account.
std::vector<std::string> ResolveAccountConflicts(const Catalog& catalog,
                                                 const wire::MergeBatch& batch,
                                                 Catalog::Entries& entries);

}  // namespace seqsplit
