#include "kernels/thread_pool.h"

#include <gmock/gmock.h>
#include <sched.h>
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
      std::this_thread::sleep_for(std::chrono::microseconds(80 * loop));
      ++worker_count;
    });
    ASSERT_EQ(worker_count, 3);
  }
}

TEST(ThreadPoolTest, RunsEachIndexOfNestedLoopsOnce) {
  ThreadPool pool(5);
  for (int loop = 0; loop < 2000; ++loop) {
    std::atomic<int> call_count = 0;
    pool.ParallelFor(loop % 7, [&](int /*index*/) {
      ExpectEachIndexRunsOnce(pool, loop % 11);
      pool.ParallelFor(3, [&](int /*index*/) {
        ExpectEachIndexRunsOnce(pool, 4);
        ++call_count;
      });
    });
    ASSERT_EQ(call_count, loop % 7 * 3);
  }
}

// The barrier opens only if every worker joins the caller's nested loop, awake or asleep.
TEST(ThreadPoolTest, SharesANestedLoopWithIdleWorkers) {
  ThreadPool pool(4);
  std::barrier barrier(4);
  const std::thread::id caller = std::this_thread::get_id();
  for (int loop = 0; loop < 50; ++loop) {
    std::atomic<int> call_count = 0;
    pool.ParallelFor(4, [&](int /*index*/) {
      barrier.arrive_and_wait();
      if (std::this_thread::get_id() != caller) return;
      std::this_thread::sleep_for(std::chrono::microseconds(20 * loop));
      pool.ParallelFor(4, [&](int /*index*/) {
        barrier.arrive_and_wait();
        ++call_count;
      });
    });
    ASSERT_EQ(call_count, 4);
  }
}

// A thread that the caller starts next would inherit a narrowed mask and keep it.
TEST(ThreadPoolTest, ReturnsWithTheCallersAffinityMask) {
  const auto count_processors = [] {
    cpu_set_t mask;
    EXPECT_EQ(sched_getaffinity(0, sizeof(mask), &mask), 0);
    return CPU_COUNT(&mask);
  };
  const int processor_count = count_processors();
  ThreadPool pool(2);
  const std::thread::id caller = std::this_thread::get_id();
  for (int loop = 0; loop < 3000; ++loop) {
    // The CPU time of a sleeping thread does not advance, so it counts as preempted.
    pool.ParallelFor(2, [&](int /*index*/) {
      if (std::this_thread::get_id() != caller) return;
      std::this_thread::sleep_for(std::chrono::microseconds(loop % 100));
    });
    ASSERT_EQ(count_processors(), processor_count) << "loop " << loop;
  }
}

TEST(ThreadPoolTest, BackgroundTaskRunsLoopsBesideThoseOfTheCaller) {
  ThreadPool pool(4);
  for (int round = 0; round < 100; ++round) {
    std::atomic<bool> has_caller_finished = false;
    pool.StartBackgroundTask([&] {
      for (int loop = 0; loop < 20; ++loop) {
        pool.SetBackgroundThreadCount(1 + loop % 3);
        pool.ParallelFor(5, [&](int /*index*/) { ExpectEachIndexRunsOnce(pool, 3); });
        ExpectEachIndexRunsOnce(pool, 9);
      }
      has_caller_finished.wait(false);
    });
    for (int loop = 0; loop < 20; ++loop) {
      pool.ParallelFor(5, [&](int /*index*/) { ExpectEachIndexRunsOnce(pool, 9); });
    }
    EXPECT_TRUE(pool.HasBackgroundTask());
    has_caller_finished = true;
    has_caller_finished.notify_one();
    pool.FinishBackgroundTask();
    ASSERT_FALSE(pool.HasBackgroundTask());
  }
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
