#pragma once

#include <atomic>
#include <future>

#include "base/timed_mutex.h"
#include "cluster/cluster_service.h"

namespace seqsplit {

// How long a change waits for a lock, or for the earlier ordered changes of its node.
inline constexpr std::chrono::seconds kChangeWaitTimeout(20);

std::unexpected<Error> MakeWaitTimeoutError();

// Blocking calls of a node's core. Thread-safe.
class ClusterClient {
 public:
  explicit ClusterClient(ClusterService& service) : service_(service) {}

  // `call` must have exactly one event.
  std::future<ClientEvent> StartCall(ClientCall call);
  Result<ClientEvent> WaitForEvent(std::future<ClientEvent> event) const;

  template <typename Reply>
  Result<Reply> RunCall(ClientCall call) {
    SEQSPLIT_ASSIGN_OR_RETURN(ClientEvent event, WaitForEvent(StartCall(std::move(call))));
    return std::get<Reply>(std::move(event));
  }

  // Returns `query(read_registry)`, which is a Result, unless one of its reads fails.
  template <typename Query>
  auto QueryRegistry(const Query& query) -> std::invoke_result_t<Query, const RegistryReader&> {
    Status status;
    auto result = query(CreateRegistryReader(status));
    SEQSPLIT_RETURN_IF_ERROR(status);
    return result;
  }

  // The parameters are as in ChangeRegistryCall.
  Status ChangeRegistry(AccessCheck check_access,
                        decltype(ChangeRegistryCall::build_change) build_change);

  // The same for an ordered change, which is atomic with `check_access` and `build_change`. It
  // returns once a majority has it, so only later changes are certain to see it.
  Result<ChangeApplied> RunOrderedChange(AccessCheck check_access,
                                         decltype(ChangeRegistryCall::build_change) build_change);

  // Makes every running and later call fail with kUnavailable.
  void StopCalls() { is_stopped_ = true; }

 private:
  RegistryReader CreateRegistryReader(Status& status);

  ClusterService& service_;
  std::atomic<bool> is_stopped_ = false;
  TimedMutex proposal_mutex_;  // Concurrent proposals of one node would preempt each other.
};

// Both return the value of exactly `key`, or an empty string.
std::string FindExactValue(const RegistryEntries& entries, const std::string& key);
std::string ReadExactValue(const RegistryReader& read_registry, const std::string& key);

}  // namespace seqsplit
