#pragma once

#include <boost/asio/thread_pool.hpp>
#include <filesystem>
#include <functional>
#include <utility>

#include "store/span_store.h"

namespace seqsplit {

// Runs a SpanStore on threads of its own. The core bounds the queues. Thread-safe.
class SpanStoreThreads {
 public:
  // Runs on any of the threads.
  using EventCallback = std::function<void(SpanFileEvent)>;

  SpanStoreThreads(std::filesystem::path directory, EventCallback on_event)
      : store_(std::move(directory)), on_event_(std::move(on_event)) {}
  // Completes the queued erasures.
  ~SpanStoreThreads() { writer_.join(); }

  // Call it before the first command.
  SpanFilesFound FindFiles() const { return {store_.ListSpans()}; }
  void SubmitCommand(SpanFileCommand command);

 private:
  void ExecuteCommand(const SpanFileCommand& command) const;

  SpanStore store_;
  EventCallback on_event_;
  boost::asio::thread_pool writer_{1};
  boost::asio::thread_pool readers_{kMaxConcurrentSpanReadCount};
};

}  // namespace seqsplit
