#pragma once

#include <atomic>
#include <future>
#include <stop_token>

#include "api/http/api_error.h"
#include "api/http/worker_pool.h"
#include "api/people/directory_people.h"
#include "api/people/sign_in_queue.h"
#include "cluster/cluster_service.h"
#include "directory/attempt_limiter.h"

namespace seqsplit {

struct SignInAttempt {
  std::string client_address;
  std::string username;
  std::string password;
  std::string account_name;  // Set by VerifyAttempt if the directory has `username`.
};

// A node's access to the directory. Its LDAP calls run on threads of their own, so a slow directory
// delays no other request. Thread-safe.
class DirectoryService {
 public:
  explicit DirectoryService(ClusterService& cluster) : cluster_(cluster) {}

  // Fails with status 404 if the cluster has no directory.
  Awaitable<ApiResult<DirectoryConfiguration>> ReadConfiguration(bool requires_lease = true);

  // Returns an account that may sign in. Fails with status 401, 403, 429 or 503.
  Awaitable<ApiResult<DirectoryAccount>> VerifyAttempt(const DirectoryConfiguration& configuration,
                                                       SignInAttempt& attempt);

  Awaitable<ApiResult<std::optional<DirectoryAccount>>> FindAccount(
      const DirectoryConfiguration& configuration, const std::string& username);

  // Compares every valid account key with the directory. Fails with the code
  // "directory_unavailable" if no server shows accounts. If `is_stored` is false, the configuration
  // is on trial, so the bind backoff neither applies nor changes.
  Awaitable<ApiResult<AccountChanges>> ReadAccountChanges(
      const DirectoryConfiguration& configuration, bool is_stored = true);

  // Returns the cause for each of several servers that accepts no TLS connection. It does not bind,
  // because rejected binds could lock the service account.
  Awaitable<std::vector<std::string>> ListServerProblems(
      const DirectoryConfiguration& configuration);

  SignInQueue& GetSignInQueue() { return sign_in_queue_; }

  // As WorkerPool::StopThreads, after interrupting the running LDAP calls.
  void StopThreads();

 private:
  using Clock = WorkerPool::Clock;

  template <typename Value>
  Awaitable<Value> RunJob(std::string queue_name, std::function<Value()> function);

  // Runs `operation` on one server after another until it succeeds, starting with the one that last
  // did. Fails with kUnauthenticated if none does and one has rejected the service account.
  using Operation = std::function<Status(DirectoryClient&)>;
  Status RunOnReplicas(const DirectoryConfiguration& configuration, const Operation& operation);
  // As RunOnReplicas, under the bind backoff. Fails with kUnavailable.
  Status RunOnStoredDirectory(const DirectoryConfiguration& configuration,
                              const Operation& operation);
  ApiResult<DirectoryAccount> VerifyPassword(const DirectoryConfiguration& configuration,
                                             SignInAttempt& attempt);

  ClusterService& cluster_;
  ClusterClient client_{cluster_};
  std::stop_source stop_source_;
  std::atomic<size_t> url_index_ = 0;
  AttemptLimiter account_limiter_{5, std::chrono::minutes(1)};
  // Behind a proxy, the whole office has one address.
  AttemptLimiter address_limiter_{100, std::chrono::seconds(3)};
  WorkerPool workers_{8};
  SignInQueue sign_in_queue_{cluster_};
};

}  // namespace seqsplit
