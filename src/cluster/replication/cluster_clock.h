#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>

#include "cluster/outbox.h"

namespace seqsplit {

// Cluster time: the milliseconds during which the cluster has run. It advances with the monotonic
// clock and adopts any greater value from a peer, so setting a wall clock never moves it.
class ClusterClock {
 public:
  ClusterClock(const CoreContext& context, Duration retention_period, int64_t stored_time_ms)
      : context_(context),
        retention_ms_(
            std::chrono::duration_cast<std::chrono::milliseconds>(retention_period).count()),
        offset_ms_(stored_time_ms - GetMonotonicMs()) {}

  int64_t GetTimeMs() const { return GetMonotonicMs() + offset_ms_; }

  void MergeTime(int64_t peer_time_ms) {
    offset_ms_ = std::max(offset_ms_, peer_time_ms - GetMonotonicMs());
  }

  // Both clocks must agree. The wall clock protects a record that was created by nodes whose
  // cluster time was behind. A creation time far in the future does not protect it.
  bool IsExpired(const wire::RecordMetadata& record) const {
    return retention_ms_ > 0 && GetTimeMs() - record.created_cluster_time_ms() >= retention_ms_ &&
           std::abs(context_.unix_ms - record.created_unix_ms()) >= retention_ms_;
  }

  // Returns the version below which deletion and cancellation markers are dropped: two retention
  // periods ago. It advances in steps, so that nodes nearly always hold the same markers.
  int64_t GetMarkerCutoffMs() const {
    if (retention_ms_ <= 0) return 0;
    const int64_t step_ms = retention_ms_ / 16 + 1;
    return std::max<int64_t>(0, GetTimeMs() / step_ms * step_ms - 2 * retention_ms_);
  }

 private:
  int64_t GetMonotonicMs() const {
    return std::chrono::floor<std::chrono::milliseconds>(context_.now.time_since_epoch()).count();
  }

  const CoreContext& context_;
  int64_t retention_ms_;
  int64_t offset_ms_;
};

}  // namespace seqsplit
