#pragma once

#include <coroutine>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/error.h"

namespace seqsplit {

enum class Progress : uint8_t {
  kRunnable,
  kBlocked,  // Resuming is harmless, but achieves nothing until some input arrives.
  kDone,
};

// A coroutine that yields kRunnable or kBlocked and returns a Status. It starts suspended.
// Destroying it abandons the computation. Not thread-safe.
class Resumable {
 public:
  // NOLINTBEGIN(readability-identifier-naming): the language defines these names.
  struct promise_type {
    Resumable get_return_object() { return Resumable(this); }
    std::suspend_always initial_suspend() { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    std::suspend_always yield_value(Progress progress) {
      result = progress;
      return {};
    }
    void return_value(const Status& status) {
      result = status ? Result<Progress>(Progress::kDone) : std::unexpected(status.error());
    }
    void unhandled_exception() { throw; }

    Result<Progress> result;
  };
  // NOLINTEND(readability-identifier-naming)

  // Runs to the next suspension. Must not be called again after kDone or an error.
  Result<Progress> Resume() {
    Handle::from_promise(*promise_).resume();
    return promise_->result;
  }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  struct Destroyer {
    void operator()(promise_type* promise) const { Handle::from_promise(*promise).destroy(); }
  };

  explicit Resumable(promise_type* promise) : promise_(promise) {}

  std::unique_ptr<promise_type, Destroyer> promise_;
};

}  // namespace seqsplit
