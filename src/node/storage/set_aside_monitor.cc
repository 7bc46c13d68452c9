#include "node/storage/set_aside_monitor.h"

#include <spdlog/spdlog.h>

#include "node/storage/store_set_aside.h"

namespace seqsplit {
namespace {

constexpr std::chrono::seconds kUpdateInterval(1);

}  // namespace

SetAsideMonitor::SetAsideMonitor(std::filesystem::path data_directory,
                                 std::function<void()> on_prepared)
    : data_directory_(std::move(data_directory)), on_prepared_(std::move(on_prepared)) {
  UpdateStores();
  thread_ = std::jthread(std::bind_front(&SetAsideMonitor::RunLoop, this));
}

void SetAsideMonitor::SubmitRequest(const RejoinRequest& request) {
  const std::lock_guard lock(mutex_);
  if (request_) return;
  request_ = request;
  request_submitted_.notify_one();
}

nlohmann::json SetAsideMonitor::DescribeStores() const {
  const std::lock_guard lock(mutex_);
  return stores_;
}

void SetAsideMonitor::UpdateStores() {
  nlohmann::json stores = nlohmann::json::array();
  for (const std::filesystem::path& directory : ListSetAsideStores(data_directory_))
    stores.push_back({{"path", directory.string()}, {"reason", ReadSetAsideReason(directory)}});
  const std::lock_guard lock(mutex_);
  stores_ = std::move(stores);
}

void SetAsideMonitor::RunLoop(const std::stop_token& stop_token) {
  std::optional<RejoinRequest> request;
  bool has_logged_failure = false;
  while (true) {
    std::unique_lock lock(mutex_);
    request_submitted_.wait_for(lock, stop_token, kUpdateInterval,
                                [&] { return request_ && !request; });
    request = request_;
    lock.unlock();
    if (stop_token.stop_requested()) return;
    UpdateStores();
    if (!request) continue;
    const Status status = PrepareSetAside(data_directory_, *request);
    if (status) return on_prepared_();
    if (!std::exchange(has_logged_failure, true))
      spdlog::error("the store cannot be set aside yet: {}", status.error().message);
  }
}

}  // namespace seqsplit
