#include "node/host/heap_trimmer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <iostream>
#include <string>
#include <thread>
#include <vector>

#include "engine/slab_memory.h"

namespace seqsplit {
namespace {

constexpr int64_t kBlockBytes = 64 << 10;
constexpr int64_t kTotalBytes = int64_t{400} << 20;

class HeapTrimmerTest : public testing::Test {
 protected:
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "the sanitizers replace the allocator";
#endif
    TrimHeap();
    initial_bytes_ = ReadResidentBytes();
  }

  // Allocates kTotalBytes and frees 99% of it. The rest keeps the heap from shrinking.
  void FragmentHeap() {
    std::vector<std::string> blocks(kTotalBytes / kBlockBytes, std::string(kBlockBytes, 'x'));
    for (size_t index = 99; index < blocks.size(); index += 100) {
      retained_blocks_.push_back(std::move(blocks[index]));
    }
  }

  int64_t CountAddedBytes() const { return ReadResidentBytes() - initial_bytes_; }

  int64_t initial_bytes_ = 0;
  std::vector<std::string> retained_blocks_;
  const HeapTrimmer::Clock::time_point start_time_ = HeapTrimmer::Clock::now();
};

TEST_F(HeapTrimmerTest, ReleasesFreePagesAboveTheBudget) {
  HeapTrimmer trimmer(/*budget_bytes=*/0, /*reserve_bytes=*/kTotalBytes);
  FragmentHeap();
  trimmer.TrimIfDue(/*is_idle=*/false, start_time_);
  EXPECT_LT(CountAddedBytes(), kTotalBytes / 2);
}

TEST_F(HeapTrimmerTest, ReleasesOnlyTheExcess) {
  constexpr int64_t kBudgetBytes = kTotalBytes / 4;
  HeapTrimmer trimmer(kBudgetBytes);
  FragmentHeap();
  trimmer.TrimIfDue(/*is_idle=*/false, start_time_);
  EXPECT_GT(CountAddedBytes(), kBudgetBytes);
  EXPECT_TRUE(IsBudgetResident());
}

TEST_F(HeapTrimmerTest, TakesSlabsBeyondTheBudgetFromFreeHeapPages) {
  HeapTrimmer trimmer(kTotalBytes * 3 / 4);
  FragmentHeap();
  trimmer.TrimIfDue(/*is_idle=*/false, start_time_);
  std::vector<SlabMemory> slabs(kTotalBytes / 2 / kSlabByteCount);
  for (SlabMemory& slab : slabs) {
    slab = AllocateSlabMemory();
    std::fill_n(slab.get(), kSlabByteCount, std::byte{1});
  }
  EXPECT_LT(CountAddedBytes(), kTotalBytes * 5 / 4);
}

TEST_F(HeapTrimmerTest, CountsLiveSlabsAndReleasesFreedSlabs) {
  HeapTrimmer trimmer(/*budget_bytes=*/0);
  std::vector<SlabMemory> slabs(kTotalBytes / kSlabByteCount);
  for (SlabMemory& slab : slabs) {
    slab = AllocateSlabMemory();
    std::fill_n(slab.get(), kSlabByteCount, std::byte{1});
  }
  trimmer.TrimIfDue(/*is_idle=*/false, start_time_);
  EXPECT_GE(trimmer.GetAllocatedBytes(), kTotalBytes);
  slabs.clear();
  trimmer.TrimIfDue(/*is_idle=*/false, start_time_ + std::chrono::minutes(1));
  EXPECT_LT(CountAddedBytes(), kTotalBytes / 2);
}

TEST_F(HeapTrimmerTest, TrimsAgainAfterAllocationsDuringATrim) {
  UseSingleHeap();
  HeapTrimmer trimmer(/*budget_bytes=*/0);
  const std::vector<std::string> live_blocks(kTotalBytes / kBlockBytes,
                                             std::string(kBlockBytes, 'x'));
  FragmentHeap();
  std::vector<std::string> concurrent_blocks;
  {
    const std::jthread allocator(
        [&, peak_bytes = ReadResidentBytes()](const std::stop_token& stop) {
          while (!stop.stop_requested() && ReadResidentBytes() >= peak_bytes)
            std::this_thread::yield();
          concurrent_blocks = live_blocks;
        });
    trimmer.TrimIfDue(/*is_idle=*/false, start_time_);
  }
  TrimHeap();
  const int64_t resident_bytes = ReadResidentBytes();
  constexpr int64_t kFreedBytes = int64_t{80} << 20;
  concurrent_blocks.erase(concurrent_blocks.begin(),
                          concurrent_blocks.begin() + kFreedBytes / kBlockBytes);
  trimmer.TrimIfDue(/*is_idle=*/false, start_time_ + std::chrono::seconds(2));
  EXPECT_LT(ReadResidentBytes(), resident_bytes - kFreedBytes / 2);
}

TEST_F(HeapTrimmerTest, KeepsFreePagesWithinTheBudgetUntilTheNodeIsIdle) {
  HeapTrimmer trimmer(kTotalBytes);
  FragmentHeap();
  trimmer.TrimIfDue(/*is_idle=*/false, start_time_ + std::chrono::minutes(5));
  trimmer.TrimIfDue(/*is_idle=*/true, start_time_ + std::chrono::seconds(330));
  EXPECT_GT(CountAddedBytes(), kTotalBytes / 2);
  trimmer.TrimIfDue(/*is_idle=*/true, start_time_ + std::chrono::minutes(7));
  EXPECT_LT(CountAddedBytes(), kTotalBytes / 2);
}

TEST_F(HeapTrimmerTest, MeasuresWithinTheBudgetOnlyWhenIdleAndEveryThirtySeconds) {
  HeapTrimmer trimmer(kTotalBytes);
  const int64_t initial_allocated_bytes = trimmer.GetAllocatedBytes();
  retained_blocks_.assign(100, std::string(kBlockBytes, 'x'));
  trimmer.TrimIfDue(/*is_idle=*/false, start_time_);
  EXPECT_EQ(trimmer.GetAllocatedBytes(), initial_allocated_bytes);
  trimmer.TrimIfDue(/*is_idle=*/true, start_time_);
  const int64_t peak_allocated_bytes = trimmer.GetAllocatedBytes();
  EXPECT_GT(peak_allocated_bytes, initial_allocated_bytes + 99 * kBlockBytes);
  retained_blocks_.clear();
  trimmer.TrimIfDue(/*is_idle=*/true, start_time_ + std::chrono::seconds(29));
  EXPECT_EQ(trimmer.GetAllocatedBytes(), peak_allocated_bytes);
  trimmer.TrimIfDue(/*is_idle=*/true, start_time_ + std::chrono::seconds(30));
  EXPECT_LT(trimmer.GetAllocatedBytes(), initial_allocated_bytes + kBlockBytes);
}

// A new thread reuses the heap of one that ended before UseSingleHeap, so this needs a new process.
TEST_F(HeapTrimmerTest, AnotherThreadReusesFreedPages) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto fragment_in_two_threads = [this] {
    UseSingleHeap();
    FragmentHeap();
    std::thread([this] { FragmentHeap(); }).join();
    std::cerr << CountAddedBytes() << " bytes were added";
    std::_Exit(CountAddedBytes() < kTotalBytes * 3 / 2 ? 0 : 1);
  };
  EXPECT_EXIT(fragment_in_two_threads(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace seqsplit
