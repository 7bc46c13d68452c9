#pragma once

#include <optional>
#include <string>

#include "api/answers/pending_call.h"
#include "api/http/api_error.h"
#include "api/http/awaitable.h"
#include "api/people/request_access.h"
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

// Detects that an open request has lost its access. A stream continues without a lease, so this
// checks the registry that the node last learned. Used on one strand only.
class RevocationMonitor {
 public:
  // The deletion of a file that `context_tags` name counts as a revocation too.
  RevocationMonitor(ClusterService& cluster, const RequestAccess& access,
                    std::vector<std::string> context_tags = {});

  // Fails with status 401, 403 or 404 if a completed check shows a revocation. Starts any check
  // that is due. Waits for it only if the call is late, as after a write that a slow reader has
  // blocked.
  Awaitable<Status> CheckKey();

  // Returns the error of the first check that fails.
  Awaitable<Error> WaitForRevocation();

  PendingCall::Clock::time_point GetNextCheckTime() const { return next_check_time_; }

 private:
  Status FinishCheck(const std::optional<ClientEvent>& event);

  ClusterService& cluster_;
  ReadRegistryCall check_call_;
  std::unique_ptr<PendingCall> pending_check_;
  PendingCall::Clock::time_point next_check_time_;
};

// Writes the entry of the cluster's first admin key unless it exists or was revoked. Retries until
// the registry is available.
Awaitable<void> RegisterInitialKey(ClusterService& cluster, std::string api_key_hash);

}  // namespace seqsplit
