#include "node/models/draft_allocator.h"

#include <gtest/gtest.h>

#include "model/model.h"

namespace seqsplit {
namespace {

TEST(DraftAllocatorTest, AllocationFollowsSessionsAndFreeMemory) {
  const auto model = LoadModel("random:tiny").value();
  const int64_t session_bytes = CountDraftSessionBytes(*model);
  DraftAllocator allocator(*model);
  const auto allocate_sessions = [&](int session_count, int64_t free_bytes) {
    const int count =
        allocator.AllocateSessions(model, session_count, free_bytes).max_session_count;
    EXPECT_EQ(allocator.GetMemoryBytes(), count * session_bytes);
    return count;
  };
  EXPECT_EQ(allocate_sessions(0, 100 * session_bytes), 1);
  EXPECT_EQ(allocate_sessions(4, 100 * session_bytes), 4);
  EXPECT_EQ(allocate_sessions(4, 3 * session_bytes - 1), 2);
  EXPECT_EQ(allocate_sessions(4, -2 * session_bytes), 0);
  EXPECT_EQ(allocate_sessions(25, 100 * session_bytes), 0);
}

TEST(DraftAllocatorTest, UnsuitableModelGetsNoMemory) {
  const auto model = LoadModel("random:tiny").value();
  DraftAllocator allocator(*model);
  const auto draft_model = LoadModel("random:tiny,positions=2048").value();
  EXPECT_EQ(allocator.AllocateSessions(draft_model, 1, int64_t{1} << 30).model, nullptr);
  EXPECT_EQ(allocator.GetMemoryBytes(), 0);
}

}  // namespace
}  // namespace seqsplit
