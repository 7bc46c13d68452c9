#include "cluster/replication/cluster_clock.h"

#include <algorithm>
#include <cstdlib>
#include <limits>

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

constexpr int64_t kMaxIdleTimeoutMs = 3'600'000;

}  // namespace

ClusterClock::ClusterClock(const CoreContext& context, const ReplicationSettings& settings,
                           int64_t stored_time_ms)
    : context_(context),
      min_marker_lifetime_ms_(settings.min_marker_lifetime / milliseconds(1)),
      offset_ms_(stored_time_ms - GetMonotonicMs()) {
  SetRetentionPeriod(settings.retention_period);
}

void ClusterClock::SetRetentionPeriod(Duration retention_period) {
  retention_ms_ = retention_period / milliseconds(1);
  idle_timeout_ms_ = std::min(retention_ms_, kMaxIdleTimeoutMs);
  marker_lifetime_ms_ = std::max(2 * retention_ms_, min_marker_lifetime_ms_);
}

void ClusterClock::MergeTime(int64_t peer_time_ms) {
  offset_ms_ = std::max(offset_ms_, peer_time_ms - GetMonotonicMs());
}

bool ClusterClock::IsExpired(const wire::RecordMetadata& record) const {
  const auto has_age = [&](int64_t age_ms) {
    return HasElapsed(age_ms, record.created_cluster_time_ms(), record.created_unix_ms());
  };
  const wire::ActivityTime& activity = record.activity();
  return retention_ms_ > 0 && has_age(retention_ms_) &&
         (has_age(marker_lifetime_ms_) ||
          HasElapsed(idle_timeout_ms_, activity.cluster_time_ms(), activity.unix_ms()));
}

int64_t ClusterClock::GetRenewalIntervalMs() const {
  return retention_ms_ > 0 ? idle_timeout_ms_ / 4 + 1 : std::numeric_limits<int64_t>::max();
}

int64_t ClusterClock::GetMarkerCutoffMs() const {
  if (retention_ms_ <= 0) return 0;
  const int64_t step_ms = marker_lifetime_ms_ / 32 + 1;
  return std::max<int64_t>(0, GetTimeMs() / step_ms * step_ms - marker_lifetime_ms_);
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
