#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "base/error.h"
#include "cluster/replication.pb.h"

namespace seqsplit {

// Returns one flag for each record. An error ends the erasure.
using RecordSelector = std::function<Result<std::vector<bool>>(std::vector<wire::RecordMetadata>)>;

// Overwrites the encryption keys of the selected records in a closed store, which can be corrupt.
// It writes only the key file, so the other records stay as they are. A later reader treats the
// records as deleted.
Status EraseRecordKeys(const std::filesystem::path& store_directory,
                       const RecordSelector& select_records);

}  // namespace seqsplit
