#pragma once

#include "cluster/catalog/catalog.h"

namespace seqsplit {

// Disables every API key until an admin confirms it, and expires every enrolment. Nodes with equal
// catalogs write equal entries, and any later change of a key or enrolment supersedes them.
void DisableApiKeys(Catalog& catalog);

}  // namespace seqsplit
