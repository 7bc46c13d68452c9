#pragma once

#include <chrono>

#include "engine/executor.h"
#include "engine/resumable.h"
#include "engine/task.h"

namespace seqsplit {

using ExecutorClock = std::chrono::steady_clock;

inline int64_t CountMicroseconds(ExecutorClock::duration duration) {
  return std::chrono::duration_cast<std::chrono::microseconds>(duration).count();
}

// Work that the executor schedules by priority. Used by one thread at a time. After an error
// the task is destroyed.
class ExecutorTask {
 public:
  virtual ~ExecutorTask() = default;

  virtual Status AcceptChunk(const ImportChunk& command) = 0;
  virtual Status AcceptHeadMessage(const SharedBytes& bytes) = 0;

  // Computes until a stage ends or the runtime asks it to yield.
  virtual Result<Progress> Resume() = 0;

  // Returns when a blocked task can continue without any input.
  virtual ExecutorClock::time_point GetWakeTime() const { return ExecutorClock::time_point::max(); }
};

}  // namespace seqsplit
