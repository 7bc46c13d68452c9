#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>

#include "cluster/outbox.h"
#include "cluster/replication.h"

namespace seqsplit {

inline constexpr int64_t kNoExpiryTimeMs = std::numeric_limits<int64_t>::max();

// Cluster time: the milliseconds during which the cluster has run. It advances with the monotonic
// clock and adopts any greater value from a peer, so setting a wall clock never moves it.
class ClusterClock {
 public:
  ClusterClock(const CoreContext& context, const ReplicationSettings& settings,
               const wire::StoreState& stored_state);

  int64_t GetTimeMs() const { return GetMonotonicMs() + offset_ms_; }
  void MergeTime(int64_t peer_time_ms);

  // The latest time that any node's wall clock has shown. Like cluster time, it never decreases.
  int64_t GetLatestUnixMs() const { return latest_unix_ms_; }
  void MergeUnixTime(int64_t unix_ms) { latest_unix_ms_ = std::max(latest_unix_ms_, unix_ms); }

  // A longer period applies only to records that are created afterwards.
  void SetRetentionPeriod(Duration period) {
    retention_ms_ = period / std::chrono::milliseconds(1);
  }
  int64_t GetRetentionMs() const { return retention_ms_; }
  // Returns the version of the latest period that an admin has set, or 0.
  int64_t GetSettingVersion() const { return setting_version_; }
  // See wire::Configuration.
  void SetUpgradeRetentionMs(int64_t retention_ms) { upgrade_retention_ms_ = retention_ms; }
  // Applies the retention settings, RETENTION_LIMIT and UPGRADE_RETENTION, and ignores other
  // entries.
  void ApplyRetentionEntry(const wire::CatalogEntry& entry);

  // True while a storage node of schema 1 or 2 has not contributed its retention period.
  bool IsUpgradeUnfinished() const { return is_upgrade_unfinished_; }
  void SetUpgradeUnfinished(bool is_unfinished) { is_upgrade_unfinished_ = is_unfinished; }

  // Returns the lifetime of the marker of a record without a period of its own, or kNoExpiryTimeMs.
  int64_t ComputeUpgradeMarkerLifetimeMs() const;

  // True if the record is older than its retention period and has had no activity for that period
  // or an hour, whichever is shorter. Neither activity nor a later setting extends it past the
  // lifetime of its markers, so a deleted record expires first, also where the deletion is unknown.
  // That limit does not depend on this node's wall clock.
  // With `margin_ms`, it is also true for a record whose period ends within that time.
  bool IsExpired(const wire::RecordMetadata& record, int64_t margin_ms = 0) const;

  // Returns kNoExpiryTimeMs for an unlimited period.
  int64_t ComputeRetentionMs(const wire::RecordMetadata& record) const;

  // Returns by how much a copy's activity time may lag before a write has to renew it.
  int64_t GetRenewalIntervalMs(const wire::RecordMetadata& record) const;

  // Returns the cluster time at which `entry` is dropped, or kNoExpiryTimeMs. It is rounded up, so
  // that markers expire in batches and nodes nearly always hold the same ones.
  int64_t ComputeExpiryTimeMs(const wire::CatalogEntry& entry) const;
  // Returns the value that GetLatestUnixMs must also have reached by then.
  int64_t ComputeExpiryUnixMs(const wire::CatalogEntry& entry) const;

 private:
  struct RetentionLimit {
    int64_t cluster_time_ms = 0;
    int64_t period_ms = 0;
  };

  // Returns the longest period of any upgraded node, or 0 for an unlimited one.
  int64_t GetUpgradeRetentionMs() const;
  // Both return kNoExpiryTimeMs for an unlimited period. `item` is a record or its marker.
  int64_t ComputeMarkerLifetimeMs(int64_t original_retention_ms) const;
  int64_t GetMarkerLifetimeMs(const auto& item) const {
    return item.has_retention_ms() ? ComputeMarkerLifetimeMs(item.retention_ms())
                                   : ComputeUpgradeMarkerLifetimeMs();
  }
  int64_t GetMonotonicMs() const;
  bool HasElapsed(int64_t period_ms, int64_t start_cluster_time_ms, int64_t start_unix_ms) const;

  const CoreContext& context_;
  int64_t retention_ms_;
  int64_t audit_retention_ms_;
  int64_t setting_version_ = 0;
  int64_t upgrade_retention_ms_ = 0;
  int64_t longest_legacy_retention_ms_ = 0;  // Of the UPGRADE_RETENTION entries.
  bool is_upgrade_unfinished_ = false;
  // By descending version of the setting that each was written with.
  std::multimap<int64_t, RetentionLimit, std::greater<>> retention_limits_;
  int64_t min_marker_lifetime_ms_;
  int64_t offset_ms_;
  int64_t latest_unix_ms_;
};

}  // namespace seqsplit
