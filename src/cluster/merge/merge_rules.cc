#include "cluster/merge/merge_rules.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <nlohmann/json.hpp>

#include "cluster/audit_keys.h"
#include "cluster/cluster_settings.h"
#include "cluster/library_keys.h"

namespace seqsplit {
namespace {

constexpr std::array kMergedKeyPrefixes = {
    kRestoreKeyPrefix,     "api_key/",          "revoked_key/",
    "current_key/",        "setting/",          "measured_table/",
    "calibration/",        "routing_probe/",    "predecessor/",
    "worker_restriction/", "worker_exclusion/", "credential/",
    kMatterKeyPrefix,      kMemberKeyPrefix,    kObjectDeletionKeyPrefix,
    kRecordTimeKeyPrefix};

int64_t ParseLeadingInteger(std::string_view text) {
  int64_t value = 0;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

bool IsMerged(const Catalog& catalog, const wire::CatalogEntry& entry) {
  switch (entry.kind()) {
    case wire::CatalogEntry::REGISTRY:
      // An enrolment is a secret of its own cluster, so only its revocation is merged.
      if (entry.key().starts_with("enrolment/")) return entry.is_tombstone();
      return std::ranges::any_of(
          kMergedKeyPrefixes, [&](const char* prefix) { return entry.key().starts_with(prefix); });
    case wire::CatalogEntry::AUDIT:
      // The segment that has replaced a batch can be absent from the inputs.
      return !entry.is_tombstone() && !entry.key().starts_with(kLoggedEventKeyPrefix);
    case wire::CatalogEntry::DELETION:
      return entry.value() != kBlobRecordMarkerValue;
    case wire::CatalogEntry::CANCELLATION:
      return !catalog.FindFinalLength(entry.key());
    default:
      return entry.kind() != wire::CatalogEntry::LEGACY_STORAGE_NODE;
  }
}

// True if a cluster after the batch's source has deleted the file of a record or of a replacement.
bool IsFileDeletedLater(const Catalog& catalog, const wire::MergeBatch& batch,
                        const std::string& item_key) {
  const auto identity = batch.file_identity_keys().find(item_key);
  if (identity == batch.file_identity_keys().end()) return false;
  const wire::CatalogEntry* marker = catalog.Find(wire::CatalogEntry::DELETION, identity->second);
  return marker != nullptr &&
         GetSettingVersionLimit(*marker) > FindVersionLimit(catalog, batch).value_or(INT64_MAX);
}

// True if an editor of the record's matter has deleted all copies of its file, in a cluster after
// the batch's source.
bool IsCopyDeletedLater(const Catalog& catalog, const wire::MergeBatch& batch,
                        const wire::RecordMetadata& record) {
  const auto file_id = batch.file_ids().find(record.response_id());
  if (file_id == batch.file_ids().end()) return false;
  const std::string prefix = FormatCopyDeletionPrefix(file_id->second);
  return std::ranges::any_of(catalog.ListRegistry(prefix), [&](const auto& deletion) {
    const wire::CatalogEntry* entry = catalog.Find(
        wire::CatalogEntry::REGISTRY, FormatMemberKey(deletion.first.substr(prefix.size()),
                                                      GetPrincipalOwner(record.principal())));
    if (entry == nullptr || ParseLeadingInteger(deletion.second) <= batch.restore_version())
      return false;
    const auto member = nlohmann::json::parse(entry->value(), nullptr, /*allow_exceptions=*/false);
    return member.is_object() && member.value("role", "") == "edit";
  });
}

void ApplyVersionLimit(int64_t version_limit, wire::CatalogEntry& entry) {
  if (entry.kind() == wire::CatalogEntry::REGISTRY) {
    if (entry.version() < version_limit) return;
    if (entry.uncapped_version() == 0) entry.set_uncapped_version(entry.version());
    entry.set_version(version_limit - 1);
  } else if (entry.kind() == wire::CatalogEntry::RETENTION_LIMIT) {
    // The key starts with the version of its setting.
    if (ParseLeadingInteger(entry.key()) >= version_limit)
      entry.set_key(fmt::format("{}/{}", version_limit - 1, entry.key()));
  } else if (IsBlobMarker(entry)) {
    // A blob's ID is never reused, and a later cluster's manifests need the earlier one's parts.
    // Merges of release 0.3.0 set a limit.
    entry.clear_setting_version_limit();
  } else if (entry.kind() == wire::CatalogEntry::DELETION && ParseConversationKey(entry.key()) &&
             !entry.has_setting_version_limit()) {
    entry.set_setting_version_limit(version_limit);
  }
}

}  // namespace

wire::CatalogEntry BuildRecordTimeEntry(uint64_t cluster_id, int64_t cluster_time_ms) {
  wire::CatalogEntry entry;
  entry.set_kind(wire::CatalogEntry::REGISTRY);
  entry.set_key(kRecordTimeKeyPrefix + std::to_string(cluster_id));
  entry.set_value(std::to_string(cluster_time_ms));
  entry.set_version(cluster_time_ms);
  return entry;
}

RecordTimes ListRecordTimes(const Catalog& catalog) {
  RecordTimes times;
  for (const auto& [key, digits] : catalog.ListRegistry(kRecordTimeKeyPrefix)) {
    uint64_t cluster_id = 0;
    std::from_chars(key.data() + std::strlen(kRecordTimeKeyPrefix), key.data() + key.size(),
                    cluster_id);
    times[cluster_id] = ParseLeadingInteger(digits);
  }
  return times;
}

std::pair<int64_t, int64_t> GetEntryOrder(const wire::CatalogEntry& entry) {
  return {entry.version(), entry.uncapped_version()};
}

void ReviseEntry(const std::string& value, wire::CatalogEntry& entry) {
  entry.set_value(value);
  if (entry.uncapped_version() > 0) {
    entry.set_uncapped_version(entry.uncapped_version() + 1);
  } else {
    entry.set_version(entry.version() + 1);
  }
}

std::string FormatCopyDeletionPrefix(const std::string& file_id) {
  return fmt::format("{}copies/{}/", kObjectDeletionKeyPrefix, file_id);
}

bool IsBlobMarker(const wire::CatalogEntry& entry) {
  if (entry.kind() != wire::CatalogEntry::DELETION) return false;
  const auto conversation = ParseConversationKey(entry.key());
  return conversation && IsBlobPrincipal(conversation->first) &&
         conversation->second != kAllRecordsHash;
}

int64_t FindRestoreVersion(const Catalog& catalog) {
  const RegistryEntries entries = catalog.ListRegistry(kRestoreKeyPrefix);
  return entries.empty() ? 0 : ParseLeadingInteger(entries.back().second);
}

int64_t FindRestoreVersion(std::span<const wire::CatalogEntry> entries) {
  int64_t version = 0;
  for (const wire::CatalogEntry& entry : entries) {
    if (entry.kind() == wire::CatalogEntry::REGISTRY && entry.key().starts_with(kRestoreKeyPrefix))
      version = std::max(version, ParseLeadingInteger(entry.value()));
  }
  return version;
}

void AddRestoreVersion(Catalog& catalog, const ClusterClock& clock, int64_t min_version) {
  catalog.RaiseRegistryVersions(std::max<int64_t>(min_version - clock.GetTimeMs(), 1));
  const std::string digits = fmt::format("{:020}", catalog.ComputeSettingVersion());
  catalog.MergeEntry(
      catalog.BuildEntry(wire::CatalogEntry::REGISTRY, kRestoreKeyPrefix + digits, digits));
}

std::optional<int64_t> FindVersionLimit(const Catalog& catalog, const wire::MergeBatch& batch) {
  for (const auto& [key, digits] : catalog.ListRegistry(kRestoreKeyPrefix)) {
    if (const int64_t version = ParseLeadingInteger(digits); version > batch.restore_version())
      return version;
  }
  return std::nullopt;
}

Status CheckSourceIsNotLater(const Catalog& catalog, uint32_t epoch,
                             const wire::MergeBatch& batch) {
  const auto has_greater_offset = [&](const wire::CatalogEntry& entry) {
    return entry.key() == "cluster/version_offset" && entry.version() > catalog.GetVersionOffset();
  };
  const int64_t own_version = FindRestoreVersion(catalog);
  const bool is_later =
      batch.restore_version() == own_version
          ? batch.epoch() > epoch && std::ranges::any_of(batch.entries(), has_greater_offset)
          : batch.restore_version() > own_version;
  if (!is_later) return {};
  return MakeError(ErrorCode::kConflict,
                   "The data is from a cluster that a restore created after this one. Pass it and "
                   "a backup of this cluster to `seqsplit init --restore`.");
}

bool ShortensAuditRetention(const Catalog& catalog, const wire::CatalogEntry& entry) {
  if (entry.kind() != wire::CatalogEntry::REGISTRY || entry.key() != kAuditRetentionSettingKey)
    return false;
  const wire::CatalogEntry* held = catalog.Find(entry.kind(), entry.key());
  const Duration held_period = held != nullptr ? DecodeRetentionPeriod(held->value())
                                               : std::chrono::days(kDefaultAuditRetentionDays);
  const Duration period = DecodeRetentionPeriod(entry.value());
  return period != Duration() && (held_period == Duration() || period < held_period);
}

Catalog::Entries SelectMergedEntries(const Catalog& catalog, const wire::MergeBatch& batch) {
  const std::optional<int64_t> version_limit = FindVersionLimit(catalog, batch);
  const bool has_later_input = version_limit && *version_limit < FindRestoreVersion(catalog);
  Catalog::Entries entries;
  for (wire::CatalogEntry entry : batch.entries()) {
    if (!IsMerged(catalog, entry) || IsFileDeletedLater(catalog, batch, entry.key()) ||
        (has_later_input && ShortensAuditRetention(catalog, entry)))
      continue;
    if (version_limit) ApplyVersionLimit(*version_limit, entry);
    entries.Add(std::move(entry));
  }
  return entries;
}

std::vector<std::string> RemovePartialFileRecords(
    const std::function<bool(const wire::RecordMetadata&)>& is_omitted, wire::MergeBatch& batch) {
  const std::set<std::string> partial_ids(batch.partial_file_record_ids().begin(),
                                          batch.partial_file_record_ids().end());
  std::vector<std::string> removed_ids;
  google::protobuf::RepeatedPtrField<wire::RecordCopy> records;
  records.Swap(batch.mutable_records());
  for (wire::RecordCopy& record : records) {
    if (partial_ids.contains(record.metadata().response_id()) && is_omitted(record.metadata())) {
      removed_ids.push_back(record.metadata().response_id());
    } else {
      *batch.add_records() = std::move(record);
    }
  }
  return removed_ids;
}

bool RemoveIdentitiesOfKeptFiles(const std::function<bool(const wire::FileVersions&)>& is_kept,
                                 wire::MergeBatch& batch) {
  std::set<std::string> kept_keys;
  for (const auto& [key, versions] : batch.file_versions()) {
    if (is_kept(versions)) kept_keys.insert(key);
  }
  auto& keys = *batch.mutable_file_identity_keys();
  for (auto item = keys.begin(); item != keys.end();)
    item = kept_keys.contains(item->second) ? keys.erase(item) : std::next(item);
  return !kept_keys.empty();
}

bool TruncateToFinalLength(const wire::CatalogEntry& marker, wire::RecordCopy& record) {
  const int token_count = record.tokens_size();
  const int final_length = ParseFinalLength(marker).value_or(token_count);
  if (final_length >= token_count) return false;
  record.mutable_tokens()->DeleteSubrange(final_length, token_count - final_length);
  return true;
}

std::optional<wire::RecordCopy> SelectMergedRecord(const Catalog& catalog,
                                                   const ClusterClock& clock,
                                                   const wire::MergeBatch& batch,
                                                   wire::RecordCopy record) {
  wire::RecordMetadata& metadata = *record.mutable_metadata();
  if (const std::optional<int64_t> version_limit = FindVersionLimit(catalog, batch)) {
    metadata.set_created_setting_version(
        std::min(metadata.created_setting_version(), *version_limit - 1));
  }
  if (catalog.IsErased(metadata) || clock.IsExpired(metadata) ||
      IsFileDeletedLater(catalog, batch, metadata.response_id()) ||
      IsCopyDeletedLater(catalog, batch, metadata))
    return std::nullopt;
  if (const auto* marker = catalog.Find(wire::CatalogEntry::CANCELLATION, metadata.response_id()))
    TruncateToFinalLength(*marker, record);
  return record;
}

}  // namespace seqsplit
