#pragma once

// A backup reads records for minutes, and can miss the successor of a file that is replaced
// meanwhile. So each of its pages renews a registry entry, the hold, and no replaced file is erased
// until that expires.

#include <optional>

#include "library/cluster_client.h"

namespace seqsplit {

// Fails with kConflict if the hold has expired since an earlier page. Another backup can have
// renewed it after that, which only `first_page_time_ms`, a cluster time, reveals.
Status RenewBackupHold(ClusterClient& client, bool is_first_page,
                       std::optional<int64_t> first_page_time_ms);

bool HasBackupHold(const RegistryReader& read_registry, int64_t cluster_time_ms);

// The same for this node's registry and the current time.
Result<bool> QueryBackupHold(ClusterClient& client);

// Follows an owner's ID in a principal without records, which has the markers that a hold defers.
// They erase nothing, and a restore or a merge reads them as those of the replaced blobs.
inline constexpr std::string_view kDeferredMarkerPrincipalSuffix = "/deferred";

std::string FormatDeferredMarkerKey(const std::string& owner_id, const std::string& blob_id);

}  // namespace seqsplit
