#pragma once

#include <chrono>
#include <future>
#include <optional>
#include <set>
#include <string>

#include "cluster/node_core.h"

namespace seqsplit {

// Finds out, on a thread of its own, whether the cluster can meet its deadline when idle. It checks
// once the set of working nodes and the settings have settled, and then every few minutes. Not
// thread-safe.
class DeadlineCheck {
 public:
  // Starts a check if one is due, and collects a finished one. The scheduler logs a new warning.
  void UpdateWarning(const NodeCore& core);

  // Returns the operator's choices with their figures, if the deadline cannot be met.
  const std::optional<std::string>& GetWarning() const { return warning_; }

 private:
  std::shared_ptr<const ClusterSettings> settings_;
  std::set<NodeId> working_nodes_;
  std::chrono::steady_clock::time_point next_check_time_;
  std::optional<std::string> warning_;
  std::future<std::optional<std::string>> result_;
};

}  // namespace seqsplit
