#include "node/storage/store_thread.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace seqsplit {
namespace {

// Bounds the time between two events, from which the core detects a hung disk.
constexpr int kMaxBatchCommandCount = 256;

}  // namespace

StoreThread::StoreThread(std::unique_ptr<RecordStore> store, EventCallback on_events)
    : store_(std::move(store)),
      on_events_(std::move(on_events)),
      thread_([this](const std::stop_token& stop) { RunBatches(stop); }) {}

void StoreThread::SubmitCommands(std::vector<StoreCommand> commands) {
  if (commands.empty()) return;
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(commands, std::back_inserter(queue_));
  }
  has_commands_.notify_one();
}

void StoreThread::RunBatches(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (has_commands_.wait(lock, stop, [&] { return !queue_.empty(); })) {
    const auto end = std::ranges::next(queue_.begin(), kMaxBatchCommandCount, queue_.end());
    const std::vector<StoreCommand> batch(std::move_iterator(queue_.begin()),
                                          std::move_iterator(end));
    queue_.erase(queue_.begin(), end);
    lock.unlock();
    on_events_(store_->ExecuteBatch(batch));
    lock.lock();
  }
}

}  // namespace seqsplit
