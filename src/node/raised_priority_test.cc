#include "node/raised_priority.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>

#include "kernels/thread_pool.h"

namespace seqsplit {
namespace {

int GetNiceValue() { return getpriority(PRIO_PROCESS, gettid()); }

TEST(RaisedPriorityTest, AppliesOnlyToTheCallerAndOnlyForItsLifetime) {
  const int initial_value = GetNiceValue();
  const auto get_compute_value = [] {
    LowerThreadPriority();
    return GetNiceValue();
  };
  const int compute_value = std::async(std::launch::async, get_compute_value).get();
  {
    const RaisedPriority priority;
    if (GetNiceValue() == initial_value) GTEST_SKIP() << "the process may not raise its priority";
    EXPECT_LT(GetNiceValue(), initial_value);
    EXPECT_EQ(std::async(std::launch::async, GetNiceValue).get(), initial_value);
    EXPECT_EQ(std::async(std::launch::async, get_compute_value).get(), compute_value);
  }
  EXPECT_EQ(GetNiceValue(), initial_value);
}

}  // namespace
}  // namespace seqsplit
