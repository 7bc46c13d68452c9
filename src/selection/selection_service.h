#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <stop_token>
#include <string>

#include "selection/routing/request_router.h"
#include "selection/selector.h"

namespace seqsplit {

// A node's Selector, which is loaded when it is first needed, its RequestRouter, and the scopes in
// which each principal has embeddings. Thread-safe. The destructor waits for a load in progress.
class SelectionService {
 public:
  using Clock = std::chrono::steady_clock;

  using Loader = std::function<Result<std::shared_ptr<Selector>>(const std::stop_token& stop)>;

  // Without `router`, no request is classified.
  explicit SelectionService(Loader load_selector, std::shared_ptr<RequestRouter> router = nullptr)
      : load_selector_(std::move(load_selector)), router_(std::move(router)) {}
  explicit SelectionService(const SelectorOptions& options);

  // Starts the first load on another thread, or repeats a load that failed a minute ago.
  void StartLoading();

  // Interrupts a load in progress and waits for it. The loader is not called again.
  void StopLoading();

  // Returns the error of the latest load, if it failed.
  Status GetLoadStatus();

  // Waits for the first load, during its first 30 s. After a failure it returns that error at once,
  // and repeats the load in the background at most once a minute.
  Result<std::shared_ptr<Selector>> GetSelector();

  // Returns null unless a load has succeeded.
  std::shared_ptr<Selector> GetLoadedSelector();

  // See RequestRouter::BuildRoutingOptions. Its cached logits are erased with the embeddings.
  RoutingOptions BuildRoutingOptions(const std::shared_ptr<const RoutingProbe>& probe,
                                     const std::string& embedding_scope);

  // Runs another machine's task, and caches nothing. Fails unless this node has its `model_id`.
  ModelTaskResult RunPeerTask(const ModelTask& task);

  // Call it after embedding or classifying a text of `principal` in `embedding_scope`.
  // It erases the scope if the principal is purged, or has had an erasure since `request_time`.
  void NoteScopeUse(const std::string& principal, const std::string& embedding_scope,
                    Clock::time_point request_time);
  // Erases the scope of a record with these fields, and every other scope that `principal` has
  // used.
  void EraseEmbeddings(const std::string& principal, const std::string& cache_scope);
  void HandlePurge(const std::string& principal);
  // Erases the scope within 20 s. Until then a refused request's retry finds its embeddings, and
  // those that it uses are left to its own erasure.
  void ScheduleErasure(const std::string& embedding_scope);
  // Also runs the scheduled erasures that are due.
  void EraseIdleEmbeddings(Clock::duration max_idle_time);

 private:
  // These two require `mutex_`.
  void LaunchLoadIfDue();
  void EraseScope(const std::string& embedding_scope,
                  Clock::time_point time = Clock::time_point::max());

  const Loader load_selector_;
  const std::shared_ptr<RequestRouter> router_;
  std::stop_source stop_source_;
  std::mutex mutex_;
  Result<std::shared_ptr<Selector>> selector_;  // Null until the first load has ended.
  std::map<std::string, std::set<std::string>> scopes_by_principal_;
  std::map<std::string, Clock::time_point> erasure_times_;  // By principal; max() after a purge.
  std::multimap<std::string, Clock::time_point> refusal_times_by_scope_;
  Clock::time_point retry_time_;
  Clock::time_point load_deadline_;
  std::shared_future<void> load_;
};

}  // namespace seqsplit
