#pragma once

// A directory locks an account after a few wrong passwords. So once it has rejected the service
// account, no node binds again for a time that grows with each rejection.

#include "directory/directory_configuration.h"
#include "library/cluster_client.h"

namespace seqsplit {

// The registry entry with the BindBackoff. An empty value ends the backoff.
inline constexpr const char* kBindBackoffKey = "directory/bind_backoff";

struct BindBackoff {
  int rejection_count = 0;
  int64_t last_rejection_unix_ms = 0;

  // Fails with kUnavailable, and names the cause and the remaining time.
  Status CheckIsOver(const DirectoryConfiguration& configuration, int64_t unix_ms) const;
};

Result<BindBackoff> ReadBindBackoff(ClusterClient& client);

// Does nothing if `configuration` has been replaced. A failure only allows another bind.
void WriteBindBackoff(ClusterClient& client, const DirectoryConfiguration& configuration,
                      const BindBackoff& backoff);

}  // namespace seqsplit
