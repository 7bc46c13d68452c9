#include "selection/selection_service.h"

#include <spdlog/spdlog.h>

namespace seqsplit {
namespace {

constexpr std::chrono::seconds kLoadTimeout(30);
constexpr std::chrono::minutes kRetryInterval(1);

}  // namespace

SelectionService::SelectionService(const SelectorOptions& options)
    : SelectionService([options](const std::stop_token&) { return Selector::Load(options); }) {}

void SelectionService::LaunchLoadIfDue() {
  if (Clock::now() < retry_time_ || stop_source_.stop_requested()) return;
  retry_time_ = Clock::time_point::max();
  load_ = std::async(std::launch::async, [this] {
    Result<std::shared_ptr<Selector>> selector = load_selector_(stop_source_.get_token());
    if (!selector) {
      selector = MakeError(ErrorCode::kUnavailable, "the sentence encoder is not available: {}",
                           selector.error().message);
      spdlog::warn("prompts are read whole, because {}", selector.error().message);
    }
    const std::scoped_lock lock(mutex_);
    if (!selector) retry_time_ = Clock::now() + kRetryInterval;
    selector_ = std::move(selector);
  });
}

void SelectionService::StartLoading() {
  const std::scoped_lock lock(mutex_);
  LaunchLoadIfDue();
}

void SelectionService::StopLoading() {
  std::unique_lock lock(mutex_);
  stop_source_.request_stop();
  if (selector_ == nullptr) selector_ = MakeError(ErrorCode::kUnavailable, "the node is stopping");
  const std::shared_future<void> load = load_;
  lock.unlock();
  if (load.valid()) load.wait();
}

Status SelectionService::GetLoadStatus() {
  const std::scoped_lock lock(mutex_);
  SEQSPLIT_RETURN_IF_ERROR(selector_);
  return {};
}

Result<std::shared_ptr<Selector>> SelectionService::GetSelector() {
  std::unique_lock lock(mutex_);
  LaunchLoadIfDue();
  if (selector_ == nullptr) {
    const std::shared_future<void> load = load_;
    lock.unlock();
    if (load.wait_for(kLoadTimeout) != std::future_status::ready) {
      return MakeError(ErrorCode::kUnavailable, "the sentence encoder is still being downloaded");
    }
    lock.lock();
  }
  return selector_;
}

std::shared_ptr<Selector> SelectionService::GetLoadedSelector() {
  const std::scoped_lock lock(mutex_);
  return selector_.value_or(nullptr);
}

void SelectionService::AddResponse(const std::string& response_id, const std::string& cache_scope) {
  const std::scoped_lock lock(mutex_);
  if (selector_.value_or(nullptr)) responses_[response_id] = {cache_scope, Clock::now()};
}

void SelectionService::HandleRecordDeletion(const std::string& response_id) {
  const std::scoped_lock lock(mutex_);
  if (const auto response = responses_.extract(response_id)) {
    (*selector_)->EraseScope(response.mapped().cache_scope);
  }
}

void SelectionService::EraseIdleEmbeddings(Clock::duration max_idle_time) {
  const std::scoped_lock lock(mutex_);
  if (!selector_.value_or(nullptr)) return;
  const Clock::time_point oldest_time = Clock::now() - max_idle_time;
  (*selector_)->EraseIdleEmbeddings(max_idle_time);
  std::erase_if(responses_, [&](const auto& entry) { return entry.second.time < oldest_time; });
}

}  // namespace seqsplit
