#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>

#include "selection/selector.h"

namespace seqsplit {

// A node's Selector, which is loaded when it is first needed, and the responses whose deletion
// erases its embeddings. Thread-safe. The destructor waits for a load in progress.
class SelectionService {
 public:
  using Clock = std::chrono::steady_clock;

  using Loader = std::function<Result<std::shared_ptr<Selector>>(const std::stop_token& stop)>;

  explicit SelectionService(Loader load_selector) : load_selector_(std::move(load_selector)) {}
  explicit SelectionService(const SelectorOptions& options);

  // Starts the first load on another thread, or repeats a load that failed a minute ago.
  void StartLoading();

  // Interrupts a load in progress and waits for it. The loader is not called again.
  void StopLoading();

  // Returns the error of the latest load, if it failed.
  Status GetLoadStatus();

  // Waits for the first load. After a failure it returns that error at once, and repeats the load
  // in the background at most once a minute.
  Result<std::shared_ptr<Selector>> GetSelector();

  // Returns null unless a load has succeeded.
  std::shared_ptr<Selector> GetLoadedSelector();

  // Records that the prompt of `response_id` has embeddings in `cache_scope`.
  void AddResponse(const std::string& response_id, const std::string& cache_scope);
  void HandleRecordDeletion(const std::string& response_id);
  void EraseIdleEmbeddings(Clock::duration max_idle_time);

 private:
  struct Response {
    std::string cache_scope;
    Clock::time_point time;
  };

  void LaunchLoadIfDue();

  const Loader load_selector_;
  std::stop_source stop_source_;
  std::mutex mutex_;
  Result<std::shared_ptr<Selector>> selector_;  // Null until the first load has ended.
  std::map<std::string, Response> responses_;
  Clock::time_point retry_time_;
  std::shared_future<void> load_;
};

}  // namespace seqsplit
