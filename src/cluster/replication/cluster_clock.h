#pragma once

#include <cstdint>

#include "cluster/outbox.h"
#include "cluster/replication.h"

namespace seqsplit {

// Cluster time: the milliseconds during which the cluster has run. It advances with the monotonic
// clock and adopts any greater value from a peer, so setting a wall clock never moves it.
class ClusterClock {
 public:
  ClusterClock(const CoreContext& context, const ReplicationSettings& settings,
               int64_t stored_time_ms);

  int64_t GetTimeMs() const { return GetMonotonicMs() + offset_ms_; }
  void MergeTime(int64_t peer_time_ms);
  void SetRetentionPeriod(Duration retention_period);

  // True if the record is older than the retention period and has had no activity for that period
  // or an hour, whichever is shorter. Activity never extends it past the lifetime of a marker, so a
  // deleted record expires before its marker, also where the deletion is unknown.
  bool IsExpired(const wire::RecordMetadata& record) const;

  // Returns by how much a copy's activity time may lag before a write has to renew it.
  int64_t GetRenewalIntervalMs() const;

  // Returns the version below which deletion and cancellation markers are dropped. It advances in
  // steps, so that nodes nearly always hold the same markers.
  int64_t GetMarkerCutoffMs() const;

 private:
  int64_t GetMonotonicMs() const;
  bool HasElapsed(int64_t period_ms, int64_t start_cluster_time_ms, int64_t start_unix_ms) const;

  const CoreContext& context_;
  int64_t min_marker_lifetime_ms_;
  int64_t retention_ms_ = 0;
  int64_t idle_timeout_ms_ = 0;
  int64_t marker_lifetime_ms_ = 0;
  int64_t offset_ms_;
};

}  // namespace seqsplit
