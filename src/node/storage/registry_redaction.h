#pragma once

// Which registry entries have the names of a matter or a person, and their values without those.

#include <string>

#include "cluster/replication.pb.h"

namespace seqsplit {

// Returns the ID of the matter or person whose purge erases `entry`, or an empty string.
std::string FindEntryOwner(const wire::CatalogEntry& entry);

// Empties the names and descriptions in the value of such an entry. It keeps its size and its other
// fields, so that a merge decides as before.
void RedactEntry(wire::CatalogEntry& entry);

}  // namespace seqsplit
