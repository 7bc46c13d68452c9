#pragma once

#include <chrono>
#include <memory>
#include <optional>

#include "api/http/api_error.h"
#include "api/http/awaitable.h"
#include "cluster/cluster_service.h"

namespace seqsplit {

// A cluster call whose events a coroutine awaits. Destroying it closes the call. Used on one strand
// only. It queues at most the events of one response, whose length max_tokens bounds.
class PendingCall {
 public:
  using Clock = std::chrono::steady_clock;

  // With `retains_record`, a record with `store: false` that the call opens does not expire while
  // this object exists, however late its events are read.
  PendingCall(const boost::asio::any_io_executor& strand, ClusterService& cluster, ClientCall call,
              bool retains_record = false);
  PendingCall(const PendingCall&) = delete;
  PendingCall& operator=(const PendingCall&) = delete;
  ~PendingCall();

  // Returns the next event, or nothing at `timeout_time`. Throws if the coroutine is cancelled.
  Awaitable<std::optional<ClientEvent>> WaitForEvent(
      Clock::time_point timeout_time = Clock::time_point::max());

  // Returns the next event if it has arrived.
  std::optional<ClientEvent> PollEvent();

 private:
  struct EventQueue;

  ClusterService& cluster_;
  std::shared_ptr<EventQueue> queue_;
  CallId call_id_;
};

ApiError ConvertCallFailure(const CallFailed& failure);

// Returns the one event, of type `Reply`, that answers a call. Fails with status 503 at
// `timeout_time`.
template <typename Reply>
Awaitable<ApiResult<Reply>> WaitForReply(PendingCall& pending,
                                         PendingCall::Clock::time_point timeout_time) {
  std::optional<ClientEvent> event = co_await pending.WaitForEvent(timeout_time);
  if (!event) co_return MakeError(ErrorCode::kUnavailable, "The cluster did not reply in time.");
  if (const auto* failure = std::get_if<CallFailed>(&*event)) {
    co_return std::unexpected(ConvertCallFailure(*failure));
  }
  co_return std::get<Reply>(*std::move(event));
}

// Starts such a call, and waits for its reply.
template <typename Reply>
Awaitable<ApiResult<Reply>> CallCluster(
    ClusterService& cluster, ClientCall call,
    PendingCall::Clock::time_point timeout_time = PendingCall::Clock::time_point::max()) {
  const auto strand = co_await boost::asio::this_coro::executor;
  PendingCall pending(strand, cluster, std::move(call));
  co_return co_await WaitForReply<Reply>(pending, timeout_time);
}

}  // namespace seqsplit
