#pragma once

// Two clusters can have replaced versions of a file by each other. Applying the replacements of
// both would leave no version, so a restore or a merge omits those on a cycle.

#include <map>
#include <set>
#include <string>

#include "cluster/catalog/catalog.h"

namespace seqsplit {

using SuccessorGraph = std::map<std::string, std::set<std::string>>;

// Returns the keys that are on a cycle or between two cycles. An edge to its own key does not
// count.
std::set<std::string> FindCyclicKeys(const SuccessorGraph& graph);

// Removes those markers of replaced blobs from `entries` that are on a cycle, together with the
// markers in `catalog`.
void RemoveCyclicReplacements(const Catalog& catalog, Catalog::Entries& entries);

}  // namespace seqsplit
