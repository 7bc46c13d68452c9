#include "node/host/raised_priority.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>

#include "kernels/thread_pool.h"

namespace seqsplit {
namespace {

int GetNiceValue() { return getpriority(PRIO_PROCESS, gettid()); }

int GetPolicy() { return sched_getscheduler(0) & ~SCHED_RESET_ON_FORK; }

TEST(RaisedPriorityTest, AppliesOnlyToTheCallerAndOnlyForItsLifetime) {
  const int initial_policy = GetPolicy();
  const auto get_compute_value = [] {
    LowerThreadPriority();
    return GetNiceValue();
  };
  const int compute_value = std::async(std::launch::async, get_compute_value).get();
  {
    const RaisedPriority priority;
    if (GetPolicy() == initial_policy) GTEST_SKIP() << "the process may not raise its priority";
    EXPECT_EQ(GetPolicy(), SCHED_RR);
    EXPECT_EQ(std::async(std::launch::async, GetPolicy).get(), initial_policy);
    EXPECT_EQ(std::async(std::launch::async, get_compute_value).get(), compute_value);
  }
  EXPECT_EQ(GetPolicy(), initial_policy);
}

}  // namespace
}  // namespace seqsplit
