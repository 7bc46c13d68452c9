#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>

#include "cluster/rejoin_request.h"

namespace seqsplit {

// Runs the functions of store_set_aside.h for a running node, on a thread of its own, because the
// disk can hang. Thread-safe.
class SetAsideMonitor {
 public:
  // `on_prepared` runs on that thread, once the node has to restart.
  SetAsideMonitor(std::filesystem::path data_directory, std::function<void()> on_prepared);

  // Repeats PrepareSetAside until it succeeds. Only the first call has an effect.
  void SubmitRequest(const RejoinRequest& request);

  // Returns `set_aside_stores` of `GET /v1/cluster`, which is at most a second old.
  nlohmann::json DescribeStores() const;

 private:
  void UpdateStores();
  void RunLoop(const std::stop_token& stop_token);

  const std::filesystem::path data_directory_;
  const std::function<void()> on_prepared_;
  mutable std::mutex mutex_;
  std::condition_variable_any request_submitted_;
  std::optional<RejoinRequest> request_;
  nlohmann::json stores_;
  std::jthread thread_;
};

}  // namespace seqsplit
