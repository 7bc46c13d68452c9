#pragma once

#include <array>
#include <filesystem>

#include "base/error.h"

namespace seqsplit {

// The files with a store's contents. A store exists once the last one does.
inline constexpr std::array kStoreFileNames = {"records.db-wal", "records.db-keys", "records.db"};

// Creates a store in `destination_directory` from the rows of a corrupt one that are readable, pass
// their checksums and have their encryption keys. It modifies the source, which must be a copy.
// Fails with kDataCorrupt if the database's header or its list of tables is unreadable.
Status SalvageStore(const std::filesystem::path& source_directory,
                    const std::filesystem::path& destination_directory);

}  // namespace seqsplit
