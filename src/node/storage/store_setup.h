#pragma once

// Changes to records.db while its node is stopped. Each fails with kConflict while the node runs.

#include <filesystem>
#include <string>

#include "base/error.h"
#include "cluster/types.h"

namespace seqsplit {

// Creates a cluster with a new ID, whose founder is `node`. Fails with kConflict if the store has
// been used.
Status CreateCluster(const std::filesystem::path& data_directory, const NodeId& node,
                     const std::string& machine_id);

// Returns 0 if there is no readable store, or if it belongs to no cluster yet.
uint64_t ReadClusterId(const std::filesystem::path& data_directory);

}  // namespace seqsplit
