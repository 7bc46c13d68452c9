#include "kernels/thread_activity.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <latch>
#include <thread>
#include <vector>

namespace seqsplit {
namespace {

std::vector<int> ListAllowedProcessors() {
  cpu_set_t mask;
  EXPECT_EQ(sched_getaffinity(0, sizeof(mask), &mask), 0);
  std::vector<int> processors;
  for (int processor = 0; processor < CPU_SETSIZE; ++processor) {
    if (CPU_ISSET(processor, &mask)) processors.push_back(processor);
  }
  return processors;
}

void SetAllowedProcessors(const std::vector<int>& processors) {
  cpu_set_t mask;
  CPU_ZERO(&mask);
  for (const int processor : processors) CPU_SET(processor, &mask);
  ASSERT_EQ(sched_setaffinity(0, sizeof(mask), &mask), 0);
}

// A busy thread that was last on processor `other` and may use `other_mask` waits while a thread
// that may use only processor `own` calls ExchangeProcessors. Returns that call's result.
bool TryExchange(int own, int other, const std::vector<int>& other_mask) {
  ThreadActivity other_activity;
  std::latch is_busy(1);
  std::latch is_exchanged(1);
  const std::jthread other_thread([&] {
    SetAllowedProcessors({other});
    other_activity.MarkBusy();
    SetAllowedProcessors(other_mask);
    is_busy.count_down();
    is_exchanged.wait();
    EXPECT_EQ(ListAllowedProcessors(), other_mask);
  });
  bool result = false;
  std::jthread([&] {
    SetAllowedProcessors({own});
    is_busy.wait();
    result = ThreadActivity().ExchangeProcessors(other_activity);
    EXPECT_EQ(ListAllowedProcessors(), std::vector{own});
  }).join();
  is_exchanged.count_down();
  return result;
}

TEST(ThreadActivityTest, ReportsCpuTimeOnlyWhileBusy) {
  ThreadActivity activity;
  EXPECT_EQ(activity.ReadBusyCpuTimeNs(), std::nullopt);
  activity.MarkBusy();
  EXPECT_GT(activity.ReadBusyCpuTimeNs(), 0);
  activity.MarkIdle();
  EXPECT_EQ(activity.ReadBusyCpuTimeNs(), std::nullopt);
}

TEST(ThreadActivityTest, ExchangeRespectsAndKeepsAffinityMasks) {
  const std::vector<int> processors = ListAllowedProcessors();
  if (processors.size() < 2) GTEST_SKIP() << "requires two processors";
  EXPECT_TRUE(TryExchange(processors[0], processors[1], processors));
  EXPECT_FALSE(TryExchange(processors[0], processors[1], {processors[1]}));
  EXPECT_FALSE(TryExchange(processors[0], processors[0], processors));
}

}  // namespace
}  // namespace seqsplit
