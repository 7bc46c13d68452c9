#include "cluster/replication/cluster_clock.h"

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <limits>

#include "cluster/cluster_settings.h"
#include "cluster/library_keys.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

constexpr int64_t kMaxIdleTimeoutMs = 3'600'000;
// Long enough for a client to resume through another node after its gateway is lost.
constexpr int64_t kTemporaryRetentionMs = 20'000;
constexpr int64_t kMaxErasureLifetimeMs = 7'200'000;
// A node that was away for longer brings the batch back, and readers drop its duplicate entries.
constexpr int64_t kAuditTombstoneLifetimeMs = 600'000;

}  // namespace

ClusterClock::ClusterClock(const CoreContext& context, const ReplicationSettings& settings,
                           const wire::StoreState& stored_state)
    : context_(context),
      retention_ms_(settings.retention_period / milliseconds(1)),
      audit_retention_ms_(std::chrono::days(kDefaultAuditRetentionDays) / milliseconds(1)),
      min_marker_lifetime_ms_(settings.min_marker_lifetime / milliseconds(1)),
      offset_ms_(stored_state.cluster_time_ms() - GetMonotonicMs()),
      latest_unix_ms_(stored_state.latest_unix_ms()) {}

void ClusterClock::MergeTime(int64_t peer_time_ms) {
  offset_ms_ = std::max(offset_ms_, peer_time_ms - GetMonotonicMs());
}

void ClusterClock::ApplyRetentionEntry(const wire::CatalogEntry& entry) {
  if (entry.kind() == wire::CatalogEntry::RETENTION_LIMIT) {
    int64_t setting_version = 0;
    std::from_chars(entry.key().data(), entry.key().data() + entry.key().size(), setting_version);
    retention_limits_.emplace(setting_version,
                              RetentionLimit{entry.version(), entry.retention_ms()});
    // A record that this node creates from now on is not under the limit.
    MergeTime(entry.version() + 1);
  } else if (entry.kind() == wire::CatalogEntry::REGISTRY && entry.key() == kRetentionSettingKey &&
             entry.version() > 0) {
    setting_version_ = entry.version();
    SetRetentionPeriod(DecodeRetentionPeriod(entry.value()));
  } else if (entry.kind() == wire::CatalogEntry::REGISTRY &&
             entry.key() == kAuditRetentionSettingKey) {
    audit_retention_ms_ = DecodeRetentionPeriod(entry.value()) / milliseconds(1);
  } else if (entry.kind() == wire::CatalogEntry::UPGRADE_RETENTION) {
    int64_t period_ms = kNoExpiryTimeMs;
    std::from_chars(entry.value().data(), entry.value().data() + entry.value().size(), period_ms);
    longest_legacy_retention_ms_ = std::max(longest_legacy_retention_ms_, period_ms);
  }
}

int64_t ClusterClock::GetUpgradeRetentionMs() const {
  if (upgrade_retention_ms_ == 0 || longest_legacy_retention_ms_ == kNoExpiryTimeMs) return 0;
  return std::max(upgrade_retention_ms_, longest_legacy_retention_ms_);
}

int64_t ClusterClock::ComputeRetentionMs(const wire::RecordMetadata& record) const {
  int64_t shortest_ms = record.is_temporary() ? kTemporaryRetentionMs : kNoExpiryTimeMs;
  if (record.principal() == kAuditPrincipal && audit_retention_ms_ > 0) return audit_retention_ms_;
  if (IsExemptFromRetention(record.principal())) return shortest_ms;
  const auto apply_period = [&](int64_t period_ms) {
    if (period_ms > 0) shortest_ms = std::min(shortest_ms, period_ms);
  };
  if (setting_version_ >= record.created_setting_version()) apply_period(retention_ms_);
  apply_period(record.has_retention_ms() ? record.retention_ms() : GetUpgradeRetentionMs());
  for (const auto& [setting_version, limit] : retention_limits_) {
    // An earlier setting has a later cluster time only if a restore has since moved that time back.
    if (limit.cluster_time_ms < record.created_cluster_time_ms() ||
        setting_version < record.created_setting_version()) {
      break;
    }
    apply_period(limit.period_ms);
  }
  return shortest_ms;
}

int64_t ClusterClock::ComputeMarkerLifetimeMs(int64_t original_retention_ms) const {
  if (original_retention_ms <= 0) return kNoExpiryTimeMs;
  return std::max(2 * original_retention_ms, min_marker_lifetime_ms_);
}

// A node that upgrades late can hold a deleted record under any period.
int64_t ClusterClock::ComputeUpgradeMarkerLifetimeMs() const {
  return is_upgrade_unfinished_ ? kNoExpiryTimeMs
                                : ComputeMarkerLifetimeMs(GetUpgradeRetentionMs());
}

bool ClusterClock::IsExpired(const wire::RecordMetadata& record, int64_t margin_ms) const {
  const int64_t marker_lifetime_ms = GetMarkerLifetimeMs(record);
  // A marker is dropped only after both of these times, and peers pass them on with the catalog.
  if (GetTimeMs() - record.created_cluster_time_ms() >= marker_lifetime_ms &&
      latest_unix_ms_ - record.created_unix_ms() >= marker_lifetime_ms) {
    return true;
  }
  const auto has_age = [&](int64_t age_ms) {
    return HasElapsed(age_ms - margin_ms, record.created_cluster_time_ms(),
                      record.created_unix_ms());
  };
  const int64_t retention_ms = ComputeRetentionMs(record);
  const wire::ActivityTime& activity = record.activity();
  return has_age(retention_ms) && (has_age(marker_lifetime_ms) ||
                                   HasElapsed(std::min(retention_ms, kMaxIdleTimeoutMs) - margin_ms,
                                              activity.cluster_time_ms(), activity.unix_ms()));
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
  if (entry.kind() == wire::CatalogEntry::AUDIT && entry.is_tombstone())
    return (entry.version() / kAuditTombstoneLifetimeMs + 2) * kAuditTombstoneLifetimeMs;
  const bool is_marker = entry.kind() == wire::CatalogEntry::DELETION ||
                         entry.kind() == wire::CatalogEntry::CANCELLATION ||
                         entry.kind() == wire::CatalogEntry::GENERATION ||
                         entry.kind() == wire::CatalogEntry::KEY_DELETION;
  const int64_t lifetime_ms = GetMarkerLifetimeMs(entry);
  if (!is_marker || lifetime_ms == kNoExpiryTimeMs) return kNoExpiryTimeMs;
  const int64_t step_ms = lifetime_ms / 32 + 1;
  return ((entry.version() + lifetime_ms) / step_ms + 1) * step_ms;
}

int64_t ClusterClock::ComputeExpiryUnixMs(const wire::CatalogEntry& entry) const {
  const int64_t lifetime_ms = GetMarkerLifetimeMs(entry);
  if (entry.record_created_unix_ms() == 0 || lifetime_ms == kNoExpiryTimeMs) return 0;
  return entry.record_created_unix_ms() + lifetime_ms;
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
