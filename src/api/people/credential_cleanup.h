#pragma once

#include "api/http/api_error.h"
#include "api/http/awaitable.h"
#include "cluster/cluster_service.h"

namespace seqsplit {

// Empties the credential slots of purged people, which have the names of program keys and the
// addresses of sessions. A purge by release 0.3.0 left them, also in its archives.
Awaitable<ApiStatus> ErasePurgedCredentials(ClusterService& cluster);

}  // namespace seqsplit
