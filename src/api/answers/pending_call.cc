#include "api/answers/pending_call.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <deque>
#include <mutex>
#include <variant>

#include "base/inheriting_mutex.h"
#include "cluster/serialized_tokens.h"

namespace seqsplit {

namespace asio = boost::asio;

// Shared with the cluster's thread, which can deliver an event after the server is destroyed.
struct PendingCall::EventQueue : std::enable_shared_from_this<EventQueue> {
  void PushEvent(ClientEvent event) {
    const std::scoped_lock lock(mutex);
    if (!wake_timer) return;
    const auto* opened = std::get_if<StreamOpened>(&event);
    if (retaining_cluster != nullptr && opened != nullptr && opened->header->is_temporary()) {
      retain_call_id = retaining_cluster->StartCall(RetainRecordCall{opened->header->response_id()},
                                                    [](const ClientEvent&) {});
    }
    if (const auto* committed = std::get_if<TokensCommitted>(&event)) {
      events.emplace_back(SerializedTokens(committed->tokens));
    } else {
      events.emplace_back(std::move(event));
    }
    // A post to the server's threads signals a condition variable, which in glibc before 2.41 waits
    // until the threads that it woke earlier have run. With one waiting thread it never does.
    static asio::thread_pool relay_thread(1);
    asio::post(relay_thread, [queue = shared_from_this()] { queue->WakeCaller(); });
  }

  void WakeCaller() {
    const std::scoped_lock lock(wake_mutex);
    if (!wake_timer) return;
    asio::post(wake_timer->get_executor(), [timer = wake_timer] { timer->cancel(); });
  }

  std::optional<ClientEvent> PopEvent() {
    std::unique_lock lock(mutex);
    if (events.empty()) return std::nullopt;
    auto event = std::move(events.front());
    events.pop_front();
    lock.unlock();
    if (const auto* tokens = std::get_if<SerializedTokens>(&event))
      return TokensCommitted{tokens->ParseTokens(0, tokens->size())};
    return std::get<ClientEvent>(std::move(event));
  }

  InheritingMutex mutex;
  std::mutex wake_mutex;  // Taken before `mutex`. Either permits a read of wake_timer.
  // The tokens of a later choice wait here until the earlier choices have been delivered.
  std::deque<std::variant<ClientEvent, SerializedTokens>> events;
  std::shared_ptr<asio::steady_timer> wake_timer;  // Null once the call is closed.
  ClusterService* retaining_cluster = nullptr;
  std::optional<CallId> retain_call_id;
};

PendingCall::PendingCall(const asio::any_io_executor& strand, ClusterService& cluster,
                         ClientCall call, bool retains_record)
    : cluster_(cluster), queue_(std::make_shared<EventQueue>()) {
  if (retains_record) queue_->retaining_cluster = &cluster;
  queue_->wake_timer = std::make_shared<asio::steady_timer>(strand);
  call_id_ = cluster.StartCall(
      std::move(call), [queue = queue_](ClientEvent event) { queue->PushEvent(std::move(event)); });
}

PendingCall::~PendingCall() {
  cluster_.CloseCall(call_id_);
  const std::scoped_lock wake_lock(queue_->wake_mutex);
  std::unique_lock lock(queue_->mutex);
  queue_->wake_timer.reset();
  const std::optional<CallId> retain_call_id = queue_->retain_call_id;
  lock.unlock();
  if (retain_call_id) cluster_.CloseCall(*retain_call_id);
}

Awaitable<std::optional<ClientEvent>> PendingCall::WaitForEvent(Clock::time_point timeout_time) {
  while (true) {
    std::optional<ClientEvent> event = queue_->PopEvent();
    if (event || Clock::now() >= timeout_time) co_return event;
    queue_->wake_timer->expires_at(timeout_time);
    co_await queue_->wake_timer->async_wait(asio::as_tuple(asio::use_awaitable));
  }
}

std::optional<ClientEvent> PendingCall::PollEvent() { return queue_->PopEvent(); }

ApiError ConvertCallFailure(const CallFailed& failure) {
  ApiError error(failure.error);
  error.retry_after = std::chrono::ceil<std::chrono::milliseconds>(failure.retry_after);
  error.suggested_deadline =
      std::chrono::ceil<std::chrono::milliseconds>(failure.suggested_deadline);
  error.is_repeat_unsafe = failure.is_repeat_unsafe;
  return error;
}

}  // namespace seqsplit
