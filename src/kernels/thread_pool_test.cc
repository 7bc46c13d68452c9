#include "kernels/thread_pool.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <barrier>
#include <chrono>

namespace seqsplit {
namespace {

void ExpectEachIndexRunsOnce(ThreadPool& pool, int task_count) {
  std::vector<int> call_counts(task_count);
  pool.ParallelFor(task_count, [&](int index) { ++call_counts[index]; });
  ASSERT_THAT(call_counts, testing::Each(1));
}

TEST(ThreadPoolTest, RunsEachIndexOnce) {
  for (const int thread_count : {1, 2, 7}) {
    ThreadPool pool(thread_count);
    for (int loop = 0; loop < 5000; ++loop) ExpectEachIndexRunsOnce(pool, loop % 23);
  }
}

// The barrier opens only if every worker wakes. The workers then outlast the caller's spin.
TEST(ThreadPoolTest, WakesSleepingWorkersAndTheSleepingCaller) {
  ThreadPool pool(4);
  std::barrier barrier(4);
  const int caller_nice = getpriority(PRIO_PROCESS, gettid());
  for (int loop = 0; loop < 50; ++loop) {
    std::this_thread::sleep_for(std::chrono::microseconds(20 * loop));
    std::atomic<int> worker_count = 0;
    pool.ParallelFor(4, [&](int /*index*/) {
      barrier.arrive_and_wait();
      if (gettid() == getpid()) return;
      EXPECT_GE(getpriority(PRIO_PROCESS, gettid()), std::min(caller_nice + 1, 19));
      std::this_thread::sleep_for(std::chrono::microseconds(20 * loop));
      ++worker_count;
    });
    ASSERT_EQ(worker_count, 3);
  }
}

TEST(ThreadPoolTest, RunsNestedLoopsOnTheCallingThread) {
  ThreadPool pool(3);
  std::atomic<int> call_count = 0;
  pool.ParallelFor(5, [&](int /*index*/) {
    EXPECT_EQ(pool.GetAvailableThreadCount(), 1);
    const std::thread::id outer_thread = std::this_thread::get_id();
    pool.ParallelFor(7, [&](int /*index*/) {
      EXPECT_EQ(std::this_thread::get_id(), outer_thread);
      ++call_count;
    });
  });
  EXPECT_EQ(call_count, 35);
  EXPECT_EQ(pool.GetAvailableThreadCount(), 3);
}

TEST(ThreadPoolTest, AcceptsConcurrentCallers) {
  ThreadPool pool(3);
  const auto run_loops = [&] {
    for (int loop = 0; loop < 5000; ++loop) ExpectEachIndexRunsOnce(pool, 9);
  };
  const std::jthread other_caller(run_loops);
  run_loops();
}

}  // namespace
}  // namespace seqsplit
