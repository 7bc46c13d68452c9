#include "cluster/replication/cluster_clock.h"

#include <algorithm>
#include <cstdlib>
#include <limits>

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

constexpr int64_t kMaxIdleTimeoutMs = 3'600'000;
// Long enough for a client to resume through another node after its gateway is lost.
constexpr int64_t kTemporaryRetentionMs = 20'000;
constexpr int64_t kMaxErasureLifetimeMs = 7'200'000;

}  // namespace

ClusterClock::ClusterClock(const CoreContext& context, const ReplicationSettings& settings,
                           int64_t stored_time_ms)
    : context_(context),
      retention_ms_(settings.retention_period / milliseconds(1)),
      min_marker_lifetime_ms_(settings.min_marker_lifetime / milliseconds(1)),
      offset_ms_(stored_time_ms - GetMonotonicMs()) {}

void ClusterClock::MergeTime(int64_t peer_time_ms) {
  offset_ms_ = std::max(offset_ms_, peer_time_ms - GetMonotonicMs());
}

int64_t ClusterClock::ComputeRetentionMs(const wire::RecordMetadata& record) const {
  int64_t shortest_ms = record.is_temporary() ? kTemporaryRetentionMs : kNoExpiryTimeMs;
  for (const int64_t period_ms : {retention_ms_, GetOriginalRetentionMs(record)}) {
    if (period_ms > 0) shortest_ms = std::min(shortest_ms, period_ms);
  }
  return shortest_ms;
}

int64_t ClusterClock::ComputeMarkerLifetimeMs(int64_t original_retention_ms) const {
  if (original_retention_ms <= 0) return kNoExpiryTimeMs;
  return std::max(2 * original_retention_ms, min_marker_lifetime_ms_);
}

bool ClusterClock::IsExpired(const wire::RecordMetadata& record) const {
  const auto has_age = [&](int64_t age_ms) {
    return HasElapsed(age_ms, record.created_cluster_time_ms(), record.created_unix_ms());
  };
  const int64_t retention_ms = ComputeRetentionMs(record);
  const wire::ActivityTime& activity = record.activity();
  return has_age(retention_ms) &&
         (has_age(ComputeMarkerLifetimeMs(GetOriginalRetentionMs(record))) ||
          HasElapsed(std::min(retention_ms, kMaxIdleTimeoutMs), activity.cluster_time_ms(),
                     activity.unix_ms()));
}

int64_t ClusterClock::GetRenewalIntervalMs(const wire::RecordMetadata& record) const {
  return std::min(ComputeRetentionMs(record), kMaxIdleTimeoutMs) / 4 + 1;
}

int64_t ClusterClock::ComputeExpiryTimeMs(const wire::CatalogEntry& entry) const {
  if (entry.kind() == wire::CatalogEntry::CONTEXT_ERASURE) {
    // The cache of a node that was away for longer has expired; see ComputeCacheLifetime.
    const int64_t lifetime_ms = entry.retention_ms() > 0
                                    ? std::min(2 * entry.retention_ms(), kMaxErasureLifetimeMs)
                                    : kMaxErasureLifetimeMs;
    const int64_t step_ms = lifetime_ms / 32 + 1;
    return (entry.version() + lifetime_ms) / step_ms * step_ms;
  }
  const bool is_marker = entry.kind() == wire::CatalogEntry::DELETION ||
                         entry.kind() == wire::CatalogEntry::CANCELLATION;
  const int64_t lifetime_ms = ComputeMarkerLifetimeMs(GetOriginalRetentionMs(entry));
  if (!is_marker || lifetime_ms == kNoExpiryTimeMs) return kNoExpiryTimeMs;
  const int64_t step_ms = lifetime_ms / 32 + 1;
  return ((entry.version() + lifetime_ms) / step_ms + 1) * step_ms;
}

int64_t ClusterClock::GetMonotonicMs() const {
  return std::chrono::floor<milliseconds>(context_.now.time_since_epoch()).count();
}

// Both clocks must agree. The wall clock protects a record that was written by nodes whose cluster
// time was behind. A start time far in the future does not protect it.
bool ClusterClock::HasElapsed(int64_t period_ms, int64_t start_cluster_time_ms,
                              int64_t start_unix_ms) const {
  return GetTimeMs() - start_cluster_time_ms >= period_ms &&
         std::abs(context_.unix_ms - start_unix_ms) >= period_ms;
}

}  // namespace seqsplit
