#pragma once

#include <chrono>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "selection/selector.h"

namespace seqsplit {

// A node's Selector, which is loaded when it is first needed, and the responses whose deletion
// erases its embeddings. Thread-safe. The destructor waits for a load in progress.
class SelectionService {
 public:
  using Clock = std::chrono::steady_clock;

  explicit SelectionService(SelectorOptions options) : options_(std::move(options)) {}

  // Starts the first load, on another thread.
  void StartLoading();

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

  void LaunchLoad();

  const SelectorOptions options_;
  std::mutex mutex_;
  Result<std::shared_ptr<Selector>> selector_;  // Null until the first load has ended.
  std::map<std::string, Response> responses_;
  Clock::time_point retry_time_;
  std::shared_future<void> load_;
};

}  // namespace seqsplit
