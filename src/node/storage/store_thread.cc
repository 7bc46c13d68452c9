#include "node/storage/store_thread.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/free_space.h"
#include "cluster/library_keys.h"

namespace seqsplit {
namespace {

// Bounds the time between two events, from which the core detects a hung disk.
constexpr int kMaxBatchCommandCount = 256;
constexpr uint32_t kMaxUploadDelaySeconds = 60;  // A later copy is a repair.

// Uploads must not take the space that answers and repairs need. The store rejects a new record
// without its header.
void RejectUploadsWithoutSpace(const std::filesystem::path& data_directory,
                               std::span<StoreCommand> batch) {
  for (StoreCommand& command : batch) {
    auto* write = std::get_if<WriteStoredRecord>(&command.operation);
    if (write == nullptr) continue;
    const wire::RecordCopy& copy = write->request.copy();
    if (IsBlobPrincipal(copy.metadata().principal()) &&
        copy.metadata().copy_delay_s() < kMaxUploadDelaySeconds &&
        !CheckFreeSpace(data_directory, copy.header().size())) {
      write->request.mutable_copy()->clear_header();
    }
  }
}

}  // namespace

StoreThread::StoreThread(std::unique_ptr<RecordStore> store, std::filesystem::path data_directory,
                         EventCallback on_events)
    : store_(std::move(store)),
      data_directory_(std::move(data_directory)),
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
    std::vector<StoreCommand> batch(std::move_iterator(queue_.begin()), std::move_iterator(end));
    queue_.erase(queue_.begin(), end);
    lock.unlock();
    RejectUploadsWithoutSpace(data_directory_, batch);
    on_events_(store_->ExecuteBatch(batch));
    lock.lock();
  }
}

}  // namespace seqsplit
