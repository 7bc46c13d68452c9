#include "api/http/worker_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <future>

namespace seqsplit {
namespace {

TEST(WorkerPoolTest, BlockedJobsOfOnePrincipalDelayNeitherAnotherNorTheIoThread) {
  constexpr int kJobCount = 2 * WorkerPool::kThreadCount;
  boost::asio::io_context io_context;
  WorkerPool pool;
  std::promise<void> other_promise;
  const std::shared_future<void> other_future = other_promise.get_future();
  std::atomic<int> unblocked_count = 0;
  const auto wait_for_other = [&] {
    unblocked_count += other_future.wait_for(std::chrono::seconds(20)) == std::future_status::ready;
  };
  for (int index = 0; index < kJobCount; ++index) {
    co_spawn(io_context, pool.RunJob("busy", {}, wait_for_other), boost::asio::detached);
  }
  co_spawn(io_context, pool.RunJob("other", {}, [] {}),
           [&](const std::exception_ptr&) { other_promise.set_value(); });
  io_context.run();
  EXPECT_EQ(unblocked_count, kJobCount);
}

}  // namespace
}  // namespace seqsplit
