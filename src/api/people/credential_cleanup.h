#pragma once

#include <chrono>
#include <map>

#include "api/http/api_error.h"
#include "api/http/awaitable.h"
#include "cluster/cluster_service.h"

namespace seqsplit {

// Empties the credential slots of purged people, which have the names of program keys and the
// addresses of sessions. A purge by release 0.3.0 left them, also in its archives.
Awaitable<ApiStatus> ErasePurgedCredentials(ClusterService& cluster);

// When this process first saw each session, by its secret's hash.
using SessionObservations = std::map<std::string, std::chrono::steady_clock::time_point>;

// Empties the slots of the sessions that this process has seen for their whole lifetime. Their own
// times can be from a wall clock that was ahead. Updates `observations`.
Awaitable<ApiStatus> EraseExpiredSessions(ClusterService& cluster,
                                          SessionObservations& observations);

}  // namespace seqsplit
