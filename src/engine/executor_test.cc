#include "engine/executor.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "engine/executor_test_support.h"

namespace seqsplit {
namespace {

SharedHeader BuildSlicedHeader(int token_count = 80) {
  return BuildHeader(BuildPlan({256, 512, 700}, BuildMixedCompression()), token_count);
}

// Runs one task between each pair of boundaries, all at once and later ranges first.
std::vector<wire::Token> RunRanges(const SharedHeader& header, const std::vector<int>& boundaries,
                                   int thread_count) {
  ExecutorHarness harness(thread_count);
  const TaskId task_count = boundaries.size() - 1;
  harness.on_event = [&](const ExecutorEvent& event) {
    if (const auto* chunk = std::get_if<ChunkProduced>(&event)) {
      for (TaskId task_id = 1; task_id <= task_count; ++task_id) harness.Import(task_id, {*chunk});
    }
  };
  for (TaskId task_id = task_count; task_id >= 1; --task_id) {
    harness.StartRange(task_id, header, {boundaries[task_id - 1], boundaries[task_id]}, {},
                       -static_cast<int64_t>(task_id));
  }
  for (TaskId task_id = 1; task_id <= task_count; ++task_id) {
    EXPECT_TRUE(harness.RunUntilEnded(task_id));
  }
  EXPECT_EQ(harness.ListEvents<LayerCompleted>().size(), 3 * task_count);
  return harness.tokens[task_count];
}

TEST(ExecutorTest, EqualsReferenceForAnyThreadCountAndDivisionOfSlices) {
  const SharedHeader header = BuildSlicedHeader();
  const std::vector<wire::Token> expected = GenerateReferenceTokens(*header);
  ASSERT_EQ(expected.size(), 80);
  EXPECT_EQ(RunRanges(header, {0, 256, 512, 700}, 1), expected);
  EXPECT_EQ(RunRanges(header, {0, 256, 512, 700}, 3), expected);
  EXPECT_EQ(RunRanges(header, {0, 64, 256, 448, 512, 576, 700}, 2), expected);
  EXPECT_EQ(RunRanges(header, {0, 64, 128, 192, 256, 320, 384, 448, 512, 576, 640, 700}, 4),
            expected);
}

TEST(ExecutorTest, EqualsReferenceWithSliceBoundariesInsideBlocks) {
  CompressionSettings compression;
  for (int head = 0; head < GetTestModel().config.shape.GetTotalKvHeadCount(); ++head) {
    compression.heads.push_back(
        {.row_bit_count = 3 + head % 6, .segment_token_count = 16 << head % 3});
  }
  const SharedHeader header = BuildHeader(BuildPlan({232, 456, 650}, compression), 80);
  const std::vector<wire::Token> expected = GenerateReferenceTokens(*header);
  ASSERT_EQ(expected.size(), 80);
  EXPECT_EQ(RunRanges(header, {0, 232, 456, 650}, 3), expected);
  EXPECT_EQ(RunRanges(header, {0, 192, 232, 256, 448, 456, 512, 640, 650}, 2), expected);
}

TEST(ExecutorTest, SessionAmongTwentyFourOthersEqualsItsReference) {
  constexpr int kSessionCount = 25;
  ExecutorHarness harness(3);
  std::vector<SharedHeader> headers;
  for (int index = 0; index < kSessionCount; ++index) {
    headers.push_back(BuildHeader(BuildPlan({1 + 7 * index}), 300 - index, index));
    harness.StartRange(index, headers.back(), {0, headers.back()->prompt_tokens_size()});
  }
  for (int index = 0; index < kSessionCount; ++index) {
    ASSERT_TRUE(harness.RunUntilEnded(index));
    EXPECT_EQ(harness.tokens[index], GenerateReferenceTokens(*headers[index]));
  }
  EXPECT_EQ(std::ranges::max(harness.ListEvents<DecodeStepCompleted>(), {},
                             &DecodeStepCompleted::session_count)
                .session_count,
            kSessionCount);
}

TEST(ExecutorTest, SessionsAndPrefillsThatOverlapEqualTheirReferences) {
  const SharedHeader prefill_header = BuildHeader(BuildPlan({1500}), 3);
  const std::vector<wire::Token> expected = GenerateReferenceTokens(*prefill_header);
  for (const int thread_count : {1, 2, 6}) {
    ExecutorHarness harness(thread_count);
    harness.StartRange(1, BuildHeader(BuildPlan({60}), 30000), {0, 60});
    harness.RunUntil([&] { return !harness.tokens[1].empty(); });
    // Two prefills are always queued, until the session has made three steps beside them.
    TaskId task_id = 2;
    const auto run_prefill = [&] {
      harness.StartRange(task_id + 1, prefill_header, {0, 1500}, {}, task_id + 1);
      harness.RunUntil([&] { return !harness.tokens[task_id].empty(); });
      ++task_id;
    };
    harness.StartRange(task_id, prefill_header, {0, 1500});
    run_prefill();
    const size_t token_count = harness.tokens[1].size() + 3;
    while (harness.tokens[1].size() < token_count) run_prefill();
    harness.Submit(StopTask{1});
    for (; task_id >= 2; --task_id) {
      ASSERT_TRUE(harness.RunUntilEnded(task_id));
      EXPECT_EQ(harness.tokens[task_id], expected);
    }
    auto session_tokens = GenerateReferenceTokens(*BuildHeader(BuildPlan({60}), token_count + 1));
    session_tokens.pop_back();
    harness.tokens[1].resize(token_count);
    EXPECT_EQ(harness.tokens[1], session_tokens);
  }
}

TEST(ExecutorTest, BackgroundAndUrgentWorkBesideAStreamEqualTheirReferences) {
  const SharedHeader header = BuildHeader(BuildPlan({300}), 4);
  const std::vector<wire::Token> expected = GenerateReferenceTokens(*header);
  for (const int thread_count : {1, 2, 6}) {
    ExecutorHarness harness(thread_count);
    harness.StartRange(1, BuildHeader(BuildPlan({60}), 30000), {0, 60});
    harness.RunUntil([&] { return !harness.tokens[1].empty(); });
    harness.Submit(StartTask{.task_id = 2,
                             .header = header,
                             .range = {0, 300},
                             .generates = true,
                             .priority = 1,
                             .is_background = true});
    harness.RunUntil([&] {
      const auto* layer = std::get_if<LayerCompleted>(&harness.events.back());
      return layer != nullptr && layer->task_id == 2;
    });
    harness.Submit(SetUrgentTasks{{3}});
    harness.StartRange(3, header, {0, 300});
    ASSERT_TRUE(harness.RunUntilEnded(3));
    harness.RunUntil([&] { return !harness.tokens[2].empty(); });
    harness.Submit(StopTask{1});
    ASSERT_TRUE(harness.RunUntilEnded(2));
    EXPECT_EQ(harness.tokens[2], expected);
    EXPECT_EQ(harness.tokens[3], expected);
    const size_t token_count = harness.tokens[1].size();
    auto stream_tokens = GenerateReferenceTokens(*BuildHeader(BuildPlan({60}), token_count + 1));
    stream_tokens.pop_back();
    EXPECT_EQ(harness.tokens[1], stream_tokens);
  }
}

TEST(ExecutorTest, PausedTasksWaitAndThenEqualTheirReferences) {
  const SharedHeader header = BuildHeader(BuildPlan({100}), 40);
  ExecutorHarness harness(2);
  harness.StartRange(1, BuildHeader(BuildPlan({100}), 30000), {0, 100});
  harness.RunUntil([&] { return !harness.tokens[1].empty(); });
  harness.Submit(SetPausedTasks{{1, 2}});
  harness.StartRange(2, header, {0, 100});
  harness.StartRange(3, header, {0, 100}, {}, /*priority=*/1);
  harness.RunUntil([&] { return harness.tokens[3].size() == 2; });
  const size_t token_count = harness.tokens[1].size();
  ASSERT_TRUE(harness.RunUntilEnded(3));
  EXPECT_EQ(harness.tokens[1].size(), token_count);
  EXPECT_TRUE(harness.tokens[2].empty());
  harness.Submit(SetPausedTasks{});
  ASSERT_TRUE(harness.RunUntilEnded(2));
  EXPECT_GT(harness.tokens[1].size(), token_count);
  EXPECT_EQ(harness.tokens[2], GenerateReferenceTokens(*header));
}

TEST(ExecutorTest, TakeoverContinuesFromAnyBlockWithShuffledAndRepeatedChunks) {
  const SharedHeader header = BuildSlicedHeader(150);
  const std::vector<wire::Token> expected = GenerateReferenceTokens(*header);
  std::vector<ChunkProduced> chunks = ProduceAllChunks(header);
  std::ranges::shuffle(chunks, std::mt19937(1));
  for (const auto& [begin, known_count] :
       {std::pair(512, 0), {512, 100}, {640, 1}, {704, 5}, {768, 132}, {832, 149}, {832, 150}}) {
    ExecutorHarness harness(2);
    std::vector<wire::Token> tokens(expected.begin(), expected.begin() + known_count);
    harness.StartRange(1, header, {begin, 700 + known_count}, tokens);
    harness.Import(1, chunks);
    harness.Import(1, chunks);
    ASSERT_TRUE(harness.RunUntilEnded(1));
    tokens.insert(tokens.end(), harness.tokens[1].begin(), harness.tokens[1].end());
    EXPECT_EQ(tokens, expected) << "begin " << begin << ", known_count " << known_count;
  }
}

TEST(ExecutorTest, TakeoverWithWrongLogitsHashProducesNoToken) {
  const SharedHeader header = BuildHeader(BuildPlan({30}), 10);
  std::vector<wire::Token> known_tokens = GenerateReferenceTokens(*header);
  known_tokens.resize(5);
  known_tokens[2].set_logits_hash(known_tokens[2].logits_hash() ^ 1);
  ExecutorHarness harness(1);
  harness.StartRange(1, header, {0, 35}, known_tokens);
  EXPECT_EQ(harness.RunUntilEnded(1).error().code, ErrorCode::kDataCorrupt);
  EXPECT_TRUE(harness.tokens.empty());
}

TEST(ExecutorTest, BlocksAfterUsableEndAreIgnored) {
  const SharedHeader header = BuildHeader(BuildPlan({200}), 5);
  auto other_header = std::make_shared<wire::ResponseHeader>(*header);
  other_header->set_prompt_tokens(70, header->prompt_tokens(70) ^ 1);
  ExecutorHarness harness(1);
  harness.StartRange(1, header, {192, 200});
  for (const ChunkProduced& chunk : ProduceAllChunks(other_header)) {
    harness.Submit(ImportChunk{1, chunk.span, chunk.layer, chunk.bytes, 70});
  }
  harness.Import(1, ProduceAllChunks(header));
  ASSERT_TRUE(harness.RunUntilEnded(1));
  EXPECT_EQ(harness.tokens[1], GenerateReferenceTokens(*header));
}

TEST(ExecutorTest, GeneratedRowsFollowTheirTokens) {
  ExecutorHarness harness(1);
  harness.on_event = [&](const ExecutorEvent& event) {
    if (const auto* chunk = std::get_if<ChunkProduced>(&event)) {
      EXPECT_LT(chunk->span.range.end, 100 + std::ssize(harness.tokens[1]));
    }
  };
  harness.StartRange(1, BuildHeader(BuildPlan({100}), 100), {0, 100});
  ASSERT_TRUE(harness.RunUntilEnded(1));
  EXPECT_EQ(harness.chunks.size(), 3 * 3);
}

TEST(ExecutorTest, MalformedChunksEndTheTask) {
  const SharedHeader header = BuildSlicedHeader(1);
  const std::vector<ChunkProduced> chunks = ProduceAllChunks(header);
  const ChunkProduced& valid = chunks.front();
  const std::vector<ChunkProduced> malformed_chunks = {
      {0, valid.span, 3, valid.bytes},
      {0, valid.span, -1, valid.bytes},
      {0, {valid.span.kind, {-64, 192}}, 0, valid.bytes},
      {0, {valid.span.kind, {1, 257}}, 0, valid.bytes},
      {0, valid.span, 0, ShareBytes(valid.bytes->substr(1))},
      {0, valid.span, 0, ShareBytes(std::string(valid.bytes->size(), '\xff'))}};
  for (const ChunkProduced& malformed : malformed_chunks) {
    ExecutorHarness harness(2);
    harness.StartRange(1, header, {512, 700});
    harness.Import(1, {malformed});
    harness.Import(1, chunks);
    EXPECT_EQ(harness.RunUntilEnded(1).error().code, ErrorCode::kDataCorrupt);
    EXPECT_TRUE(harness.tokens.empty());
  }
}

TEST(ExecutorTest, InvalidTasksAreRefused) {
  const SharedHeader header = BuildSlicedHeader();
  const auto edit_header = [&](const std::function<void(wire::ResponseHeader&)>& edit) {
    auto edited = std::make_shared<wire::ResponseHeader>(*header);
    edit(*edited);
    return StartTask{1, edited, {512, 700}, {}, true};
  };
  const std::vector<StartTask> commands = {
      {1, header, {0, 320}},
      {1, header, {32, 256}},
      {1, header, {-64, 256}},
      {1, header, {512, 701}},
      {1, header, {512, 640}, {}, true},
      {1, header, {0, 256}, {{ContextKind::kRows, {0, 320}}}},
      edit_header([](auto& edited) { edited.set_prompt_tokens(3, 1 << 20); }),
      edit_header([](auto& edited) { edited.mutable_plan()->set_model_hash("00"); }),
      edit_header([](auto& edited) { edited.mutable_plan()->set_numerics_version(0); }),
      edit_header([](auto& edited) { edited.mutable_plan()->clear_slices(); }),
      edit_header([](auto& edited) { edited.mutable_sampling()->set_temperature(-1); })};
  for (const StartTask& command : commands) {
    ExecutorHarness harness(1);
    harness.Submit(command);
    EXPECT_EQ(harness.RunUntilEnded(1).error().code, ErrorCode::kInvalidArgument);
  }
}

TEST(ExecutorTest, BlockedAndStoppedTasksDoNotAffectOthers) {
  const SharedHeader header = BuildHeader(BuildPlan({40}), 200);
  ExecutorHarness harness(2);
  harness.StartRange(1, BuildSlicedHeader(), {512, 700}, {}, -100);
  harness.StartRange(2, BuildHeader(BuildPlan({10}), 30000), {0, 10});
  harness.RunUntil([&] { return harness.tokens[2].size() >= 3; });
  harness.StartRange(3, header, {0, 40});
  harness.RunUntil([&] { return !harness.tokens[3].empty(); });
  harness.Submit(StopTask{2});
  ASSERT_TRUE(harness.RunUntilEnded(3));
  EXPECT_EQ(harness.tokens[3], GenerateReferenceTokens(*header));
  EXPECT_EQ(harness.statuses.size(), 1);
}

TEST(ExecutorTest, DecodeDoesNotOutrunTheConsumerOfItsEvents) {
  constexpr int kTokenCount = 2 * Executor::kMaxRetainedEventCount;
  std::atomic<int> event_count = 0;
  std::atomic<bool> has_ended = false;
  Executor executor(GetTestModel(), 1, [&](const ExecutorEvent& event) {
    executor.RetainEvent();
    if (std::holds_alternative<TaskEnded>(event)) has_ended = true;
    ++event_count;
  });
  executor.Submit(StartTask{1, BuildHeader(BuildPlan({10}), kTokenCount), {0, 10}, {}, true});
  int released_count = 0;
  while (!has_ended) {
    // Without this wait, a slow host would stay below the limit even if nothing enforced it.
    while (!has_ended && event_count - released_count <= Executor::kMaxRetainedEventCount)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    const int retained_count = event_count - released_count;
    // The last stage can add a step's tokens and a block's chunks.
    ASSERT_LE(retained_count, Executor::kMaxRetainedEventCount + 64);
    for (int index = 0; index < retained_count; ++index, ++released_count) executor.ReleaseEvent();
  }
  EXPECT_GT(event_count, kTokenCount);
}

TEST(ExecutorTest, LowerPriorityValuePreemptsRunningPrefill) {
  ExecutorHarness harness(2);
  harness.StartRange(1, BuildHeader(BuildPlan({32000}), 1), {0, 32000}, {}, 5);
  const SharedHeader header = BuildHeader(BuildPlan({100}), 1);
  harness.StartRange(2, header, {0, 100}, {}, 4);
  ASSERT_TRUE(harness.RunUntilEnded(2));
  EXPECT_EQ(harness.tokens[2], GenerateReferenceTokens(*header));
  EXPECT_FALSE(harness.tokens.contains(1));
}

}  // namespace
}  // namespace seqsplit
