#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <vector>

#include "engine/executor.h"
#include "engine/test_support.h"

namespace seqsplit {

// An executor whose events the test's thread consumes and records.
class ExecutorHarness {
 public:
  explicit ExecutorHarness(int thread_count, const Model& model = GetTestModel())
      : executor_(model, thread_count, [this](ExecutorEvent event) {
          const std::lock_guard lock(mutex_);
          queue_.push_back(std::move(event));
          has_event_.notify_one();
        }) {}

  void Submit(ExecutorCommand command) { executor_.Submit(std::move(command)); }
  std::shared_ptr<void> AcquirePause() { return executor_.AcquirePause(); }
  void SetDraftSettings(DraftSettings settings) { executor_.SetDraftSettings(std::move(settings)); }

  // Starts `range` with every output that it can produce. The last range of a response generates.
  void StartRange(TaskId task_id, const SharedHeader& header, TokenRange range,
                  std::vector<wire::Token> known_tokens = {}, int64_t priority = 0) {
    const bool generates = range.end == header->prompt_tokens_size() + std::ssize(known_tokens);
    Submit(StartTask{task_id, header, range,
                     ListProducibleContext(DecodePlan(header->plan()), range), generates,
                     /*emits_rows_in_prefill=*/false, std::move(known_tokens), priority});
  }

  void Import(TaskId task_id, const std::vector<ChunkProduced>& imported_chunks) {
    for (const ChunkProduced& chunk : imported_chunks) {
      Submit(ImportChunk{task_id, chunk.span, chunk.layer, chunk.bytes});
    }
  }

  // Records events and passes them to `on_event` until `is_done` holds.
  void RunUntil(const std::function<bool()>& is_done) {
    while (!is_done()) {
      std::unique_lock lock(mutex_);
      ASSERT_TRUE(
          has_event_.wait_for(lock, std::chrono::minutes(1), [&] { return !queue_.empty(); }));
      const ExecutorEvent& event = events.emplace_back(std::move(queue_.front()));
      queue_.pop_front();
      lock.unlock();
      if (const auto* chunk = std::get_if<ChunkProduced>(&event)) chunks.push_back(*chunk);
      if (const auto* end = std::get_if<TaskEnded>(&event)) statuses[end->task_id] = end->status;
      if (const auto* token = std::get_if<TokenProduced>(&event)) {
        tokens[token->task_id].push_back(token->token);
      }
      if (on_event) on_event(event);
    }
  }

  // Returns the task's status.
  Status RunUntilEnded(TaskId task_id) {
    RunUntil([&] { return statuses.contains(task_id); });
    return statuses[task_id];
  }

  template <typename Event>
  std::vector<Event> ListEvents() const {
    std::vector<Event> matches;
    for (const ExecutorEvent& event : events) {
      if (const auto* match = std::get_if<Event>(&event)) matches.push_back(*match);
    }
    return matches;
  }

  std::function<void(const ExecutorEvent&)> on_event;
  std::vector<ExecutorEvent> events;
  std::vector<ChunkProduced> chunks;
  std::map<TaskId, std::vector<wire::Token>> tokens;
  std::map<TaskId, Status> statuses;

 private:
  std::mutex mutex_;
  std::condition_variable has_event_;
  std::deque<ExecutorEvent> queue_;
  Executor executor_;
};

// Returns the chunks of every slice of the header's plan, and of the generated blocks.
inline std::vector<ChunkProduced> ProduceAllChunks(const SharedHeader& header) {
  ExecutorHarness harness(1);
  TaskId task_id = 0;
  for (const TokenRange& slice : DecodePlan(header->plan()).slices) {
    harness.StartRange(++task_id, header, slice);
    harness.Import(task_id, harness.chunks);
    EXPECT_TRUE(harness.RunUntilEnded(task_id));
  }
  return harness.chunks;
}

}  // namespace seqsplit
