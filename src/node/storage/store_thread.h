#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "store/record_store.h"

namespace seqsplit {

// Runs a RecordStore on a thread of its own. The commands that arrive during one commit form the
// next. The core bounds the queue. Thread-safe.
class StoreThread {
 public:
  // Runs on the store's thread, in command order.
  using EventCallback = std::function<void(std::vector<StoreEvent>)>;

  StoreThread(std::unique_ptr<RecordStore> store, std::filesystem::path data_directory,
              EventCallback on_events);

  void SubmitCommands(std::vector<StoreCommand> commands);

 private:
  void RunBatches(const std::stop_token& stop);

  std::unique_ptr<RecordStore> store_;
  const std::filesystem::path data_directory_;
  EventCallback on_events_;
  std::mutex mutex_;
  std::condition_variable_any has_commands_;
  std::deque<StoreCommand> queue_;
  std::jthread thread_;  // Destroyed first. It completes the queued commands.
};

}  // namespace seqsplit
