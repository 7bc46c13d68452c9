#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "base/error.h"
#include "cluster/replication.pb.h"

namespace seqsplit {

// Replaces the values of some of the entries with values of the same size.
using RegistryEditor = std::function<Status(std::vector<wire::CatalogEntry>&)>;

// Applies `edit_entries` to the intact registry rows of a closed store, which can be corrupt.
//
// A write through SQLite would replay or discard the log, and follow corrupt pointers. So this
// searches the database file for the exact bytes of each edited row, and overwrites only its value
// and its checksum. A row that the write-ahead log contains stays unchanged.
Status OverwriteRegistryValues(const std::filesystem::path& store_directory,
                               const RegistryEditor& edit_entries);

}  // namespace seqsplit
