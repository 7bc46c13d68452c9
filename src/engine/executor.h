#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "engine/draft_settings.h"
#include "engine/task.h"

namespace seqsplit {

struct Model;

// Runs a node's prefill and decode tasks on `thread_count` threads, one of which is the executor's
// own. See engine/task.h for the commands and events.
class Executor {
 public:
  // Runs on one of those threads at a time, in event order. It must not block; it may call Submit.
  using EventCallback = std::function<void(ExecutorEvent)>;

  static constexpr int kMaxProposedTokenCount = 15;

  // `model` must outlive the executor. With `reserved_bytes` (see ComputeEngineReserveBytes), it
  // makes that much memory resident now, and keeps no more than that between tasks. A decode step
  // verifies up to `max_proposed_count` proposed tokens of each task, which changes no bit.
  Executor(const Model& model, int thread_count, EventCallback on_event,
           std::optional<int64_t> reserved_bytes = std::nullopt,
           int max_proposed_count = kMaxProposedTokenCount);

  // Abandons the running tasks and joins the threads. No callback runs afterwards.
  ~Executor();

  // Thread-safe, and never waits for a computation. Commands take effect in submission order. An
  // invalid StartTask ends with TaskEnded and kInvalidArgument. The caller bounds the queue: it
  // submits only tasks that it has reserved memory for, and their chunks.
  void Submit(ExecutorCommand command);

  // A consumer that queues events calls RetainEvent from `on_event`, and ReleaseEvent when it has
  // handled that event. No stage starts while over kMaxRetainedEventCount events are retained, so
  // decode cannot outrun the consumer. Thread-safe.
  static constexpr int kMaxRetainedEventCount = 512;
  void RetainEvent();
  void ReleaseEvent();

  // Leaves the CPUs to a passage selection until the result is destroyed, within the limits of a
  // PauseBudget. The executor must outlive the result. Thread-safe, and never waits.
  std::shared_ptr<void> AcquirePause();

  // Replaces the draft model and its limits, which are initially empty. Thread-safe. It takes
  // effect within a few milliseconds, and does nothing if `settings` are unchanged.
  void SetDraftSettings(DraftSettings settings);

  // Fails with kDataCorrupt once weights or cached rows have failed a checksum. From then on every
  // task ends with that error, and no chunk or token is emitted. Thread-safe.
  Status GetMemoryStatus() const;

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace seqsplit
