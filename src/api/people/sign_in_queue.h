#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "api/http/worker_pool.h"
#include "api/people/directory_people.h"
#include "library/cluster_client.h"

namespace seqsplit {

// The arguments of BuildSignIn.
struct SignInRequest {
  DirectoryConfiguration configuration;
  DirectoryAccount account;
  Credential session;
};

// Stores the sign-ins of one node by group commit. Each is an ordered change, and concurrent ones
// would preempt each other's proposals; see journal/directory-sign-in.md. Thread-safe.
class SignInQueue {
 public:
  explicit SignInQueue(ClusterService& cluster) : client_(cluster) {}

  // Returns the account key, once every node has the session.
  Awaitable<Result<Principal>> CommitSignIn(const SignInRequest& request);

  // As WorkerPool::StopThreads.
  void StopThreads();

 private:
  struct PendingSignIn {
    SignInRequest request;
    std::optional<Result<Principal>> result;
  };
  using Batch = std::vector<std::shared_ptr<PendingSignIn>>;

  Batch TakeBatch();
  void CommitBatch(const Batch& batch);

  ClusterClient client_;
  std::mutex mutex_;
  std::deque<std::weak_ptr<PendingSignIn>> queue_;  // One expires when its client leaves.
  WorkerPool workers_{2};                           // It runs one job of a queue at a time.
};

}  // namespace seqsplit
