#include "cluster/catalog/retention_entries.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/cluster_settings.h"
#include "cluster/library_keys.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

int64_t MapUnlimitedToMaximum(int64_t period_ms) {
  return period_ms > 0 ? period_ms : kNoExpiryTimeMs;
}

int64_t DecodeRetentionMs(const std::string& value) {
  return MapUnlimitedToMaximum(DecodeRetentionPeriod(value) / milliseconds(1));
}

// Returns null unless an admin has set the period.
const wire::CatalogEntry* FindAdminSetting(const Catalog& catalog) {
  const wire::CatalogEntry* entry =
      catalog.Find(wire::CatalogEntry::REGISTRY, std::string(kRetentionSettingKey));
  return entry != nullptr && entry->version() > 0 ? entry : nullptr;
}

void WriteLegacyRetention(ReplicationContext& context, int64_t period_ms) {
  wire::CatalogEntry entry;
  entry.set_kind(wire::CatalogEntry::UPGRADE_RETENTION);
  entry.set_key(context.view.self);
  entry.set_value(fmt::format("{:020}", MapUnlimitedToMaximum(period_ms)));
  context.catalog.MergeEntry(entry);
}

}  // namespace

Catalog::Entries BuildRetentionLimits(const ReplicationContext& context,
                                      const wire::CatalogEntry& setting) {
  Catalog::Entries limits;
  if (setting.key() != kRetentionSettingKey) return limits;
  const auto add_limit = [&](int64_t setting_version, int64_t period_ms) {
    wire::CatalogEntry& limit = *limits.Add();
    limit.set_kind(wire::CatalogEntry::RETENTION_LIMIT);
    // ClusterClock orders the limits by the first number.
    limit.set_key(fmt::format("{}/{}", setting_version, period_ms));
    // After a restore, the version of `setting` is no cluster time; see RaiseRegistryVersions.
    limit.set_version(context.clock.GetTimeMs());
    limit.set_retention_ms(period_ms == kNoExpiryTimeMs ? 0 : period_ms);
  };
  const int64_t period_ms = DecodeRetentionMs(setting.value());
  add_limit(setting.version(), period_ms);
  // The period that ends covers the records of nodes that had not learned it yet. It must not cover
  // those with a later setting version, which another cluster can have created under another
  // period.
  const wire::CatalogEntry* previous = FindAdminSetting(context.catalog);
  if (previous != nullptr && DecodeRetentionMs(previous->value()) < period_ms)
    add_limit(previous->version() + 1, DecodeRetentionMs(previous->value()));
  return limits;
}

void AnnounceLegacyRetention(ReplicationContext& context, const ReplicationSettings& settings) {
  Duration period = settings.retention_period;
  for (const auto& [key, value] : settings.initial_registry_entries) {
    if (key == kRetentionSettingKey) period = DecodeRetentionPeriod(value);
  }
  WriteLegacyRetention(context, period / milliseconds(1));
}

void UpdateUpgradeState(ReplicationContext& context) {
  const StorageSet& storage_set = context.storage_set;
  const auto is_missing = [&](const NodeId& node) {
    return storage_set.GetMembers().contains(node) &&
           context.catalog.Find(wire::CatalogEntry::UPGRADE_RETENTION, node) == nullptr;
  };
  const std::set<NodeId>& legacy_nodes = context.catalog.GetLegacyStorageNodes();
  if (storage_set.GetSlot() > 0 && legacy_nodes.contains(context.view.self) &&
      is_missing(context.view.self)) {
    WriteLegacyRetention(context, storage_set.GetConfiguration().upgrade_retention_ms());
  }
  context.clock.SetUpgradeUnfinished(std::ranges::any_of(legacy_nodes, is_missing));
}

std::optional<int64_t> SelectOriginalRetentionMs(const ReplicationContext& context,
                                                 const std::string& principal) {
  if (IsExemptFromRetention(principal)) return 0;
  if (context.clock.IsUpgradeUnfinished() && FindAdminSetting(context.catalog) == nullptr)
    return std::nullopt;
  return context.clock.GetRetentionMs();
}

}  // namespace seqsplit
