#pragma once

#include <chrono>
#include <string>

#include "cli/cluster_client.h"

namespace seqsplit {

// Calls the routes under /v1/admin/backup, and returns the bodies of their replies. Not
// thread-safe.
class BackupClient {
 public:
  BackupClient(ClusterEndpoints endpoints, std::chrono::seconds retry_timeout)
      : endpoints_(std::move(endpoints)), retry_timeout_(retry_timeout) {}

  const std::vector<std::string>& GetUrls() const { return endpoints_.urls; }

  // Sends one request: a GET, or with `body` a POST. Fails with kUnavailable if a retry can
  // succeed.
  Result<std::string> RequestFromNode(const std::string& url, const std::string& subpath,
                                      const std::string& body = "") const;

  // Tries the nodes in turn, from the one that answered last, until the retry timeout has passed or
  // every node has refused permanently.
  Result<std::string> RequestFromCluster(const std::string& subpath, const std::string& body = "");

 private:
  ClusterEndpoints endpoints_;
  const std::chrono::seconds retry_timeout_;
};

}  // namespace seqsplit
