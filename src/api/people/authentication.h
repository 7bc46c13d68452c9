#pragma once

#include <optional>
#include <string>

#include "api/answers/pending_call.h"
#include "api/http/api_error.h"
#include "api/http/awaitable.h"
#include "api/people/api_key.h"
#include "cluster/cluster_service.h"

namespace seqsplit {

// Returns the holder of the bearer key in `authorization`, the value of a request's header. Reads
// the registry each time, so a revocation applies at once. Fails with status 401, or with 503 if
// this node may have missed a revocation. `requires_confirmation` is as in ReadRegistryCall.
// Confirms a disabled admin key with `initial_api_key_hash`, which this node's configuration names.
Awaitable<ApiResult<Principal>> AuthenticateRequest(ClusterService& cluster,
                                                    std::string authorization,
                                                    std::string_view initial_api_key_hash,
                                                    bool requires_confirmation);

// Detects the revocation of an open request's key. A stream continues without a lease, so this
// reads the entry that the node last learned. Used on one strand
// only.
class RevocationMonitor {
 public:
  // The removal of `principal` from a matter that the request uses counts as a revocation too.
  RevocationMonitor(ClusterService& cluster, const Principal& principal);

  // Fails with status 401 or 404 if a completed read shows a revocation. Starts any read that is
  // due. Waits for it only if the call is late, as after a write that a slow reader has blocked.
  Awaitable<ApiStatus> CheckKey();

  // Returns once the key is revoked.
  Awaitable<void> WaitForRevocation();

  PendingCall::Clock::time_point GetNextCheckTime() const { return next_check_time_; }

 private:
  // A registry entry that must have a value.
  struct MonitoredEntry {
    std::string registry_key;
    Error error;
    std::string required_text;  // A part of the value.
    std::unique_ptr<PendingCall> pending_read;

    ApiStatus FinishRead(const std::optional<ClientEvent>& event);
  };

  ClusterService& cluster_;
  int64_t expiry_unix_ms_;  // As in UsedCredential.
  std::vector<MonitoredEntry> entries_;
  PendingCall::Clock::time_point next_check_time_;
};

// Writes the entry of the cluster's first admin key unless it exists or was revoked. Retries until
// the registry is available.
Awaitable<void> RegisterInitialKey(ClusterService& cluster, std::string api_key_hash);

}  // namespace seqsplit
