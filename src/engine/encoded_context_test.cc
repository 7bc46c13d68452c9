// A generating task gives the reference's bits from its encoded context, from the decoded one, and
// across changes between them.

#include <gtest/gtest.h>

#include "engine/executor_test_support.h"

namespace seqsplit {
namespace {

constexpr int kAnswerTokenCount = 150;

// Inverts KeepDecodedContext after every `period` commands and events, or never if that is 0.
void ExpectReferenceTokens(const Model& model, const Plan& plan, int period) {
  SCOPED_TRACE(period);
  const SharedHeader header = BuildHeader(plan, kAnswerTokenCount);
  const std::vector<wire::Token> expected = GenerateReferenceTokens(*header, model);
  ExecutorHarness harness(2, model);
  TaskId task_id = 0;
  int step_count = 0;
  const auto advance_step = [&] {
    if (period > 0 && ++step_count % period == 0)
      harness.Submit(KeepDecodedContext{task_id, step_count / period % 2 == 1});
  };
  harness.on_event = [&](const ExecutorEvent&) { advance_step(); };
  const auto run_range = [&](TokenRange range, int known_count) {
    harness.StartRange(++task_id, header, range,
                       {expected.begin(), expected.begin() + known_count});
    for (const ChunkProduced& chunk : harness.chunks) {
      harness.Import(task_id, {chunk});
      advance_step();
    }
    EXPECT_TRUE(harness.RunUntilEnded(task_id));
  };
  for (const TokenRange& slice : plan.slices) run_range(slice, 0);
  EXPECT_EQ(harness.tokens[task_id], expected);

  constexpr int kKnownTokenCount = 100;
  const int end = header->prompt_tokens_size() + kKnownTokenCount;
  run_range({GetBlockBegin(end - 1), end}, kKnownTokenCount);
  EXPECT_EQ(harness.tokens[task_id],
            std::vector(expected.begin() + kKnownTokenCount, expected.end()));
}

TEST(EncodedContextTest, EqualsReferenceForEveryEncoding) {
  CompressionSettings quantized_rows;
  for (int head = 0; head < GetTestModel().config.shape.GetTotalKvHeadCount(); ++head)
    quantized_rows.heads.push_back({.row_bit_count = 2 + head, .segment_token_count = 16});
  for (const Plan& plan : {BuildPlan({256, 512, 700}, BuildMixedCompression()),
                           BuildPlan({232, 456, 650}, quantized_rows), BuildPlan({232, 300})}) {
    for (const int period : {0, 1, 23}) ExpectReferenceTokens(GetTestModel(), plan, period);
  }
}

TEST(EncodedContextTest, EqualsReferenceWithWindowsAndSharedLayers) {
  const Model& model = GetTestModel("random:tiny-gemma");
  const Plan plan = BuildPlan({256, 512, 700}, ExtendHaloToWindow({}, model.config.shape), model);
  for (const int period : {0, 1, 23}) ExpectReferenceTokens(model, plan, period);
}

TEST(EncodedContextTest, FlippedBitInAKeptChunkEndsTheTaskWithoutAWrongToken) {
  const Plan plan = BuildPlan({256, 300}, BuildMixedCompression());
  const SharedHeader header = BuildHeader(plan, 30000);
  ExecutorHarness harness(2);
  harness.StartRange(1, header, plan.slices[0]);
  ASSERT_TRUE(harness.RunUntilEnded(1));
  const std::vector<ChunkProduced> chunks = harness.chunks;
  harness.StartRange(2, header, plan.slices[1]);
  harness.Import(2, chunks);
  harness.RunUntil([&] { return !harness.tokens[2].empty(); });
  // The end of a later task shows that the paused one is not reading the chunk.
  harness.Submit(SetPausedTasks{{2}});
  harness.StartRange(3, header, plan.slices[0]);
  ASSERT_TRUE(harness.RunUntilEnded(3));
  const size_t token_count = harness.tokens[2].size();
  const_cast<char&>(chunks.front().bytes->at(100)) ^= 4;
  harness.Submit(SetPausedTasks{});
  EXPECT_FALSE(harness.RunUntilEnded(2));
  // A step that had passed the chunk's layer can still end, with its proposed tokens.
  std::vector<wire::Token> expected = GenerateReferenceTokens(*BuildHeader(plan, token_count + 20));
  ASSERT_LT(harness.tokens[2].size(), expected.size());
  expected.resize(harness.tokens[2].size());
  EXPECT_EQ(harness.tokens[2], expected);
}

}  // namespace
}  // namespace seqsplit
