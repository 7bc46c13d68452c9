#include "selection/selection_service.h"

#include <spdlog/spdlog.h>

namespace seqsplit {
namespace {

constexpr std::chrono::seconds kLoadTimeout(30);
constexpr std::chrono::minutes kRetryInterval(1);
constexpr std::chrono::seconds kScheduledErasureDelay(20);

}  // namespace

SelectionService::SelectionService(const SelectorOptions& options)
    : SelectionService([options](const std::stop_token&) { return Selector::Load(options); }) {}

void SelectionService::LaunchLoadIfDue() {
  if (Clock::now() < retry_time_ || stop_source_.stop_requested()) return;
  retry_time_ = Clock::time_point::max();
  load_deadline_ = Clock::now() + kLoadTimeout;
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
    const Clock::time_point deadline = load_deadline_;
    lock.unlock();
    if (load.wait_until(deadline) != std::future_status::ready) {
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

RoutingOptions SelectionService::BuildRoutingOptions(
    const std::shared_ptr<const RoutingProbe>& probe, const std::string& embedding_scope) {
  return router_ ? router_->BuildRoutingOptions(probe, embedding_scope) : RoutingOptions();
}

ModelTaskResult SelectionService::RunPeerTask(const ModelTask& task) {
  if (task.kind != ModelTaskKind::kExpansion)
    return router_ ? router_->RunPeerTask(task) : std::nullopt;
  const std::shared_ptr<Selector> selector = GetLoadedSelector();
  return selector ? selector->RunPeerTask(task) : std::nullopt;
}

void SelectionService::EraseScope(const std::string& embedding_scope, Clock::time_point time) {
  if (const auto selector = selector_.value_or(nullptr))
    selector->EraseScope(embedding_scope, time);
  if (router_) router_->EraseScope(embedding_scope);
}

void SelectionService::NoteScopeUse(const std::string& principal,
                                    const std::string& embedding_scope,
                                    Clock::time_point request_time) {
  const std::scoped_lock lock(mutex_);
  scopes_by_principal_[principal].insert(embedding_scope);
  const auto erasure = erasure_times_.find(principal);
  if (erasure != erasure_times_.end() && erasure->second >= request_time)
    EraseScope(embedding_scope);
}

void SelectionService::EraseEmbeddings(const std::string& principal,
                                       const std::string& cache_scope) {
  const std::scoped_lock lock(mutex_);
  erasure_times_[principal] = std::max(erasure_times_[principal], Clock::now());
  const auto used = scopes_by_principal_.extract(principal);
  std::set<std::string> scopes = used ? std::move(used.mapped()) : std::set<std::string>();
  scopes.insert(cache_scope.empty() ? principal : cache_scope);
  for (const std::string& scope : scopes) EraseScope(scope);
}

void SelectionService::HandlePurge(const std::string& principal) {
  {
    const std::scoped_lock lock(mutex_);
    erasure_times_[principal] = Clock::time_point::max();
  }
  EraseEmbeddings(principal, /*cache_scope=*/"");
}

void SelectionService::ScheduleErasure(const std::string& embedding_scope) {
  const std::scoped_lock lock(mutex_);
  refusal_times_by_scope_.emplace(embedding_scope, Clock::now());
}

void SelectionService::EraseIdleEmbeddings(Clock::duration max_idle_time) {
  if (const auto selector = GetLoadedSelector()) selector->EraseIdleEmbeddings(max_idle_time);
  if (router_) router_->EraseEntriesUnusedSince(Clock::now() - max_idle_time);
  const std::scoped_lock lock(mutex_);
  std::erase_if(refusal_times_by_scope_, [&](const auto& entry) {
    const bool is_due = Clock::now() >= entry.second + kScheduledErasureDelay;
    if (is_due) EraseScope(entry.first, entry.second);
    return is_due;
  });
}

}  // namespace seqsplit
