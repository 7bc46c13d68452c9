#pragma once

#include <string>

#include "api/api_error.h"
#include "api/api_key.h"
#include "api/awaitable.h"
#include "cluster/cluster_service.h"

namespace seqsplit {

// Returns the holder of the bearer key in `authorization`, the value of a request's header. Reads
// the registry each time, so a revocation applies at once. Fails with status 401, or with 503 if
// this node may have missed a revocation.
Awaitable<ApiResult<Principal>> AuthenticateRequest(ClusterService& cluster,
                                                    std::string authorization);

// Writes the entry of the cluster's first admin key unless it exists or was revoked. Retries until
// the registry is available.
Awaitable<void> RegisterInitialKey(ClusterService& cluster, std::string api_key_hash);

}  // namespace seqsplit
