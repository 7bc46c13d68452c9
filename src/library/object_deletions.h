#pragma once

// A review or a checklist is an object whose versions are internal files with its ID as their name.
// Its files share an incarnation ID from its creation to its deletion, which writes a
// registry entry for that incarnation. Merges keep the entry, so it also covers the versions that
// the deleting cluster never had.

#include "cluster/client_call.h"
#include "library/library_reader.h"

namespace seqsplit {

std::string FormatOwnerDeletionPrefix(const std::string& owner_id);

// Returns the prefix of the entries of all incarnations of the object that `file` belongs to.
std::string FormatObjectDeletionPrefix(const FileInfo& file);

// `file` needs its `incarnation_id`. `restore_version` is that of this cluster.
WriteRegistryCall BuildObjectDeletion(const FileInfo& file, int64_t restore_version,
                                      int64_t unix_ms);

// In the next functions, `deletions` has at least the entries of the object of `file`.

// Release 0.3.0 stored no incarnation ID. Such a file gets one from the number of deletions that
// preceded it.
std::string DeriveIncarnationId(const RegistryEntries& deletions, const FileInfo& file);

// Every attempt to create an object in the cluster with `file.restore_version` gets the same ID
// until the next deletion, which therefore also covers an attempt that is still unconfirmed.
std::string SelectNewIncarnationId(const RegistryEntries& deletions, const FileInfo& file);

bool IsObjectDeleted(const RegistryEntries& deletions, const FileInfo& file);

}  // namespace seqsplit
