#include "node/host/heap_reserve.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <future>
#include <string>
#include <vector>

#include "node/host/heap_trimmer.h"

namespace seqsplit {
namespace {

int64_t CountPageFaults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

TEST(HeapReserveTest, AllocationsWithinTheReserveCauseFewPageFaults) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers replace the allocator";
#endif
  if (madvise(nullptr, 0, MADV_POPULATE_WRITE) != 0) GTEST_SKIP() << "needs Linux 5.14";
  malloc_trim(0);
  ASSERT_TRUE(PrefaultHeap(64 << 20, [] { return false; }));
  const int64_t initial_fault_count = CountPageFaults();
  const std::vector<std::string> chunks(100, std::string(400'000, 'x'));  // About 10,000 pages.
  EXPECT_LT(CountPageFaults() - initial_fault_count, 1000);
  EXPECT_EQ(chunks.back().back(), 'x');
}

TEST(HeapReserveTest, AllocatesNothingWhileTheBudgetIsResident) {
  UseSingleHeap();
  constexpr int64_t kReserveBytes = int64_t{1} << 30;
  HeapTrimmer trimmer(/*budget_bytes=*/-kReserveBytes);
  trimmer.TrimIfDue(/*is_idle=*/false, HeapTrimmer::Clock::now());
  ASSERT_TRUE(IsBudgetResident());
  const size_t initial_heap_bytes = mallinfo2().arena;
  std::promise<void> has_polled;
  int poll_count = 0;
  const std::jthread reserve = StartHeapReserve(kReserveBytes, [&] {
    if (++poll_count == 3) has_polled.set_value();
    return false;
  });
  has_polled.get_future().wait();
  EXPECT_LT(mallinfo2().arena, initial_heap_bytes + kReserveBytes / 2);
}

TEST(HeapReserveTest, StopsWhenAsked) {
  EXPECT_FALSE(PrefaultHeap(1 << 20, [] { return true; }));
}

TEST(HeapReserveTest, ASmallBudgetLimitsTheReserve) {
  const ModelShape shape{.layer_count = 28, .kv_head_count = 4, .head_size = 64};
  EXPECT_EQ(ComputeHeapReserveBytes(shape, int64_t{8} << 30), 86'016'000);
  EXPECT_EQ(ComputeHeapReserveBytes(shape, 80'000'000), 10'000'000);
}

}  // namespace
}  // namespace seqsplit
