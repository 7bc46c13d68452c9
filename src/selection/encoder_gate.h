#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <stop_token>

namespace seqsplit {

// Stops the encoder's threads while a ModelTask needs the CPUs. Another machine can take over
// embeddings, but not a running task. Thread-safe, and must outlive its results.
class EncoderGate {
 public:
  // The gate is closed until the result is destroyed.
  std::shared_ptr<void> AcquirePause() {
    ChangePauseCount(1);
    return {this, [](EncoderGate* gate) { gate->ChangePauseCount(-1); }};
  }

  // Returns a function for one job, which blocks while the gate is closed. It does so only in the
  // job's first second, so that tasks cannot starve it. It returns false after a stop request.
  std::function<bool()> CreateWaiter(const std::stop_token& stop_token = {}) {
    return
        [this, stop_token, deadline = std::chrono::steady_clock::now() + std::chrono::seconds(1)] {
          std::unique_lock lock(mutex_);
          is_open_.wait_until(lock, stop_token, deadline, [this] { return pause_count_ == 0; });
          return !stop_token.stop_requested();
        };
  }

 private:
  void ChangePauseCount(int difference) {
    const std::scoped_lock lock(mutex_);
    pause_count_ += difference;
    is_open_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable_any is_open_;
  int pause_count_ = 0;
};

}  // namespace seqsplit
