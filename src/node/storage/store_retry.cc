#include "node/storage/store_retry.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>

#include "store/record_store.h"

namespace seqsplit {
namespace {

constexpr std::chrono::seconds kRetryInterval(5);

bool CanLoadStore(const std::filesystem::path& data_directory) {
  const Result<std::unique_ptr<RecordStore>> store = RecordStore::Open(data_directory);
  return store && !(*store)->LoadSnapshot().failure;
}

}  // namespace

std::jthread StartStoreRetry(std::filesystem::path data_directory,
                             std::function<void()> on_success) {
  return std::jthread([data_directory = std::move(data_directory),
                       on_success = std::move(on_success)](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any condition;
    do {
      condition.wait_for(lock, stop_token, kRetryInterval, [] { return false; });
      if (stop_token.stop_requested()) return;
    } while (!CanLoadStore(data_directory));
    spdlog::info("the store in {} can be opened again", data_directory.string());
    on_success();
  });
}

}  // namespace seqsplit
