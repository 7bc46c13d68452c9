#pragma once

#include <csignal>
#include <mutex>
#include <string>
#include <thread>

#include "cli/cluster_client.h"

namespace seqsplit {

// Deletes a review, which has its documents' text, however the command ends: at the
// destruction, or at SIGINT, SIGTERM or SIGHUP. The records of its steps expire like any others.
// Create it before any other thread.
class TemporaryReview {
 public:
  TemporaryReview(ClusterEndpoints endpoints, std::string path);
  ~TemporaryReview();

  // Tries `first_url` first, unless it is empty. The error names the review.
  Status DeleteReview(const std::string& first_url);

 private:
  void WaitForSignal(const std::stop_token& stop_token);
  void DeleteAndReport();

  const ClusterEndpoints endpoints_;
  const std::string path_;
  sigset_t signals_{};
  sigset_t previous_mask_{};
  std::mutex mutex_;
  bool has_attempted_deletion_ = false;
  std::jthread signal_thread_;
};

}  // namespace seqsplit
