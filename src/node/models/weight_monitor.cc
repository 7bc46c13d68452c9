#include "node/models/weight_monitor.h"

#include <spdlog/spdlog.h>

namespace seqsplit {
namespace {

// A node that has just started needs this long to hear the peers that agree with it.
constexpr std::chrono::seconds kDisputeTimeout(2);

}  // namespace

bool WeightMonitor::ShouldReloadWeights(const ModelWeights& weights, const Status& memory_status,
                                        const NodeView& self) {
  if (has_requested_reload_) return false;
  const auto now = std::chrono::steady_clock::now();
  if (!memory_status) {
    spdlog::error(
        "{}. This node has stopped computing, and loads the model again. If this recurs, test this "
        "machine's memory",
        memory_status.error().message);
    has_requested_reload_ = true;
  } else if (self.can_compute) {
    dispute_start_time_.reset();
  } else if (!dispute_start_time_) {
    dispute_start_time_ = now;
  } else if (now - *dispute_start_time_ >= kDisputeTimeout) {
    spdlog::error(
        "the weights' digest {:016x} differs from another node's. This node has stopped computing, "
        "and converts them again",
        weights.digest);
    removal_thread_ = std::jthread([path = weights.cache_path] {
      std::error_code error;
      if (!path.empty()) std::filesystem::remove(path, error);
      if (error) spdlog::error("cannot remove {}: {}", path.string(), error.message());
    });
    has_requested_reload_ = true;
  }
  return has_requested_reload_;
}

}  // namespace seqsplit
