#include "engine/slab_memory.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace seqsplit {
namespace {

TEST(SlabMemoryTest, ReusesAFreedSlabBetweenTwoLiveSlabs) {
  const SlabMemory first = AllocateSlabMemory();
  SlabMemory second = AllocateSlabMemory();
  const SlabMemory third = AllocateSlabMemory();
  const std::byte* const address = second.get();
  second.reset();
  EXPECT_EQ(AllocateSlabMemory().get(), address);
}

TEST(SlabMemoryTest, UnmapsOnlyFreedSlabs) {
  UnmapFreeSlabMemory();
  const int64_t initial_bytes = CountAllocatedSlabBytes();
  const SlabMemory live = AllocateSlabMemory();
  EXPECT_EQ(reinterpret_cast<uintptr_t>(live.get()) % kSlabByteCount, 0);
  std::fill_n(live.get(), kSlabByteCount, std::byte{1});
  AllocateSlabMemory()[0] = std::byte{2};
  EXPECT_EQ(CountAllocatedSlabBytes() - initial_bytes, kSlabByteCount);

  UnmapFreeSlabMemory();
  EXPECT_EQ(AllocateSlabMemory()[0], std::byte{0});
  EXPECT_EQ(std::count(live.get(), live.get() + kSlabByteCount, std::byte{1}), kSlabByteCount);
}

}  // namespace
}  // namespace seqsplit
