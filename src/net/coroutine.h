#pragma once

// Boost 1.81's awaitable.hpp uses std::exchange without including <utility>.
// clang-format off
#include <utility>
// clang-format on

#include <boost/asio/awaitable.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <chrono>
#include <exception>
#include <memory>

namespace seqsplit {

namespace asio = boost::asio;

// Starts `coroutine` from the event loop, never inside this call, and keeps `owner` alive until it
// ends. An exception that escapes from it is a bug, and leaves the event loop.
inline void SpawnCoroutine(const asio::any_io_executor& executor, asio::awaitable<void> coroutine,
                           std::shared_ptr<void> owner = nullptr) {
  auto on_end = [owner = std::move(owner)](const std::exception_ptr& failure) {
    if (failure) std::rethrow_exception(failure);
  };
  asio::post(executor, [executor, coroutine = std::move(coroutine), on_end]() mutable {
    asio::co_spawn(executor, std::move(coroutine), on_end);
  });
}

// Returns after `timeout`, or as soon as `timer` is cancelled.
inline asio::awaitable<void> WaitOnTimer(asio::steady_timer& timer,
                                         std::chrono::steady_clock::duration timeout) {
  boost::system::error_code cancellation;
  timer.expires_after(timeout);
  co_await timer.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
}

inline asio::awaitable<void> SleepFor(std::chrono::steady_clock::duration duration) {
  asio::steady_timer timer(co_await asio::this_coro::executor);
  co_await WaitOnTimer(timer, duration);
}

}  // namespace seqsplit
