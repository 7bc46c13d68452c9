#pragma once

#include <filesystem>

#include "store/record_store.h"

namespace seqsplit {

// Returns the store's snapshot. If the files were copied to `data_directory`, or back into it,
// since the previous call, it first applies MarkStoreAsCopy.
//
// Each call creates a new file records.db-origin and saves its creation time, which no copy
// preserves, in the store. A snapshot of the whole file system preserves both, and is not detected.
StoreSnapshot LoadSnapshotAndCheckOrigin(RecordStore& store,
                                         const std::filesystem::path& data_directory);

}  // namespace seqsplit
