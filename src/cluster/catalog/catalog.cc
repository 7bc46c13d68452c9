#include "cluster/catalog/catalog.h"

#include <xxhash.h>

#include <charconv>
#include <tuple>

#include "cluster/cluster_settings.h"
#include "cluster/current_key.h"
#include "cluster/library_keys.h"
#include "cluster/listed_metadata.h"
#include "cluster/timing.h"

namespace seqsplit {
namespace {

// A tombstone whose version is added to the cluster time in the versions of registry entries.
constexpr const char* kVersionOffsetKey = "cluster/version_offset";
// After a restore, a record's setting version follows cluster time. A new retention period has to
// exceed that of the records which are created until every node with a lease has learned it.
constexpr int64_t kRetentionVersionLeadMs =
    2 * kCatalogLeaseDuration / std::chrono::milliseconds(1);

size_t ComputeBucketIndex(const std::string& key) {
  return XXH3_64bits(key.data(), key.size()) % Catalog::kBucketCount;
}

// Returns the number in the value of a deletion marker, or 0, and the entry's version. In the bulk
// deletions of releases up to 0.2.4, that number is a setting version, which a restore raised.
std::pair<int64_t, int64_t> GetLogicalTime(const wire::CatalogEntry& entry) {
  const std::string& value = entry.value();
  int64_t setting_version = 0;
  if (entry.kind() == wire::CatalogEntry::DELETION)
    std::from_chars(value.data(), value.data() + value.size(), setting_version);
  return {setting_version, entry.version()};
}

auto GetPrecedence(const wire::CatalogEntry& entry) {
  const bool has_final_length =
      entry.kind() == wire::CatalogEntry::CANCELLATION && !entry.value().empty();
  return std::tuple<bool, int64_t, std::pair<int64_t, int64_t>, int64_t, const std::string&>(
      entry.is_tombstone() || has_final_length, GetSettingVersionLimit(entry),
      GetLogicalTime(entry), entry.uncapped_version(), entry.value());
}

// Orders entries of equal precedence: the later expiry wins, and then the greater encoding.
auto GetTieBreaker(const wire::CatalogEntry& entry) {
  const bool is_unlimited = entry.has_retention_ms() && entry.retention_ms() <= 0;
  return std::tuple(is_unlimited, entry.retention_ms(), entry.record_created_unix_ms(),
                    entry.SerializeAsString());
}

// The order must be total, because the digests cover every field. Nodes that kept different entries
// for one key would never have equal digests, which the restoration of a store requires.
bool SupersedesEntry(const wire::CatalogEntry& entry, const wire::CatalogEntry& held_entry) {
  const auto order = GetPrecedence(entry) <=> GetPrecedence(held_entry);
  return order != 0 ? order > 0 : GetTieBreaker(entry) > GetTieBreaker(held_entry);
}

// A marker with a version limit is from another cluster, and can leave this one's copy.
std::optional<uint64_t> ParseDeletedBlobHash(const wire::CatalogEntry& entry) {
  if (entry.kind() != wire::CatalogEntry::DELETION || entry.has_setting_version_limit() ||
      !IsBlobPrincipal(entry.key()))
    return std::nullopt;
  const auto conversation = ParseConversationKey(entry.key());
  if (!conversation || conversation->second % 2 == 0) return std::nullopt;
  return conversation->second;
}

}  // namespace

std::optional<NodeId> ParseRemovedNode(const wire::CatalogEntry& entry) {
  if (entry.kind() != wire::CatalogEntry::REGISTRY || entry.is_tombstone() ||
      !entry.key().starts_with(kRemovalKeyPrefix)) {
    return std::nullopt;
  }
  return entry.key().substr(kRemovalKeyPrefix.size());
}

bool HasSecret(const wire::CatalogEntry& entry) {
  return entry.kind() == wire::CatalogEntry::REGISTRY &&
         (entry.key().starts_with(kRemovalKeyPrefix) || entry.key().starts_with(kSecretKeyPrefix));
}

void NormalizeStoredEntry(wire::CatalogEntry& entry) {
  // Release 0.2.1 stored an unlimited period as this value, which ValidateEnvelope rejects.
  if (entry.retention_ms() == kNoExpiryTimeMs) entry.set_retention_ms(0);
}

std::optional<int> ParseFinalLength(const wire::CatalogEntry& marker) {
  const std::string& value = marker.value();
  if (value.empty()) return std::nullopt;
  int token_count = 0;
  std::from_chars(value.data(), value.data() + value.size(), token_count);
  return std::max(token_count, 0);
}

Catalog::Catalog(LocalStore& store, ClusterClock& clock,
                 const std::vector<wire::CatalogEntry>& stored_entries)
    : store_(store), clock_(clock) {
  for (wire::CatalogEntry entry : stored_entries) {
    NormalizeStoredEntry(entry);
    Insert(entry);
  }
}

void Catalog::Merge(const Entries& entries) {
  SaveCatalogEntries save;
  for (const wire::CatalogEntry& entry : entries) {
    // The marker of a later bulk deletion can have the same key, and cover more records.
    const bool is_new_deletion = entry.kind() == wire::CatalogEntry::DELETION &&
                                 (!IsDeleted(entry.key()) || ParseConversationKey(entry.key()));
    if (!Insert(entry)) continue;
    save.entries.push_back(entry);
    if (is_new_deletion) new_deletions_.push_back(entry.key());
    if (entry.kind() == wire::CatalogEntry::CONTEXT_ERASURE)
      new_erasures_.emplace_back().ParseFromString(entry.value());
  }
  if (!save.entries.empty()) store_.Submit(std::move(save));
}

void Catalog::MergeEntry(const wire::CatalogEntry& entry) { Merge(Entries(&entry, &entry + 1)); }

wire::CatalogEntry Catalog::BuildEntry(wire::CatalogEntry::Kind kind, const std::string& key,
                                       const std::optional<std::string>& value) const {
  const wire::CatalogEntry* previous = Find(kind, key);
  wire::CatalogEntry entry;
  entry.set_kind(kind);
  entry.set_key(key);
  entry.set_value(value.value_or(""));
  entry.set_is_tombstone(!value);
  int64_t offset = kind == wire::CatalogEntry::REGISTRY ? GetVersionOffset() : 0;
  if (offset > 0 && key == kRetentionSettingKey) offset += kRetentionVersionLeadMs;
  entry.set_version(std::max(clock_.GetTimeMs() + offset, previous ? previous->version() + 1 : 0));
  return entry;
}

int64_t Catalog::GetVersionOffset() const {
  const wire::CatalogEntry* offset = Find(wire::CatalogEntry::REGISTRY, kVersionOffsetKey);
  return offset != nullptr ? offset->version() : 0;
}

int64_t Catalog::ComputeSettingVersion() const {
  const int64_t offset = GetVersionOffset();
  return std::max(offset > 0 ? offset + clock_.GetTimeMs() : 0, clock_.GetSettingVersion());
}

// Less cluster time than wall-clock time has passed since the previous offset.
void Catalog::RaiseRegistryVersions(int64_t unix_ms) {
  wire::CatalogEntry offset;
  offset.set_kind(wire::CatalogEntry::REGISTRY);
  offset.set_key(kVersionOffsetKey);
  offset.set_is_tombstone(true);
  offset.set_version(unix_ms);
  MergeEntry(offset);
}

wire::CatalogEntry Catalog::BuildMarker(wire::CatalogEntry::Kind kind,
                                        const wire::RecordMetadata& record,
                                        const std::optional<std::string>& value) const {
  wire::CatalogEntry marker = BuildEntry(kind, record.response_id(), value);
  marker.set_version(std::max(marker.version(), record.created_cluster_time_ms()));
  if (record.has_retention_ms()) marker.set_retention_ms(record.retention_ms());
  marker.set_record_created_unix_ms(record.created_unix_ms());
  const wire::CatalogEntry* purge = Find(wire::CatalogEntry::PURGE, record.principal());
  const bool has_owner_expired = purge != nullptr && purge->value() == kExpiryPurgeValue;
  if (kind == wire::CatalogEntry::DELETION &&
      (IsBlobPrincipal(record.principal()) || has_owner_expired))
    marker.set_value(kBlobRecordMarkerValue);
  return marker;
}

wire::CatalogEntry Catalog::BuildErasureEntry(wire::ContextErasure erasure, int64_t unix_ms) const {
  erasure.set_unix_ms(unix_ms);
  wire::CatalogEntry entry = BuildEntry(wire::CatalogEntry::CONTEXT_ERASURE, erasure.response_id(),
                                        erasure.SerializeAsString());
  entry.set_retention_ms(clock_.GetRetentionMs());
  return entry;
}

std::vector<wire::ContextErasure> Catalog::ListErasures() const {
  std::vector<wire::ContextErasure> erasures;
  for (const Bucket& bucket : buckets_) {
    for (const auto& [key, held] : bucket.entries) {
      if (held.entry.kind() == wire::CatalogEntry::CONTEXT_ERASURE)
        erasures.emplace_back().ParseFromString(held.entry.value());
    }
  }
  return erasures;
}

const wire::CatalogEntry* Catalog::Find(wire::CatalogEntry::Kind kind,
                                        const std::string& key) const {
  const auto& entries = buckets_[ComputeBucketIndex(key)].entries;
  const auto found = entries.find({kind, key});
  return found == entries.end() ? nullptr : &found->second.entry;
}

bool Catalog::IsDeleted(const std::string& response_id) const {
  return Find(wire::CatalogEntry::DELETION, response_id) != nullptr;
}

bool Catalog::IsCancelled(const std::string& response_id) const {
  return Find(wire::CatalogEntry::CANCELLATION, response_id) != nullptr;
}

std::optional<int> Catalog::FindFinalLength(const std::string& response_id) const {
  const wire::CatalogEntry* marker = Find(wire::CatalogEntry::CANCELLATION, response_id);
  return marker == nullptr ? std::nullopt : ParseFinalLength(*marker);
}

void Catalog::AppendMarkers(const std::string& response_id, Entries& output) const {
  for (const auto kind : {wire::CatalogEntry::DELETION, wire::CatalogEntry::CANCELLATION}) {
    if (const wire::CatalogEntry* marker = Find(kind, response_id)) *output.Add() = *marker;
  }
}

bool Catalog::IsPurged(const std::string& principal) const {
  return Find(wire::CatalogEntry::PURGE, principal) != nullptr;
}

bool Catalog::IsRevoked(const std::string& principal) const {
  const auto entry = registry_values_.find(FormatCurrentKeyRegistryKey(principal));
  return entry != registry_values_.end() && entry->second.empty();
}

bool Catalog::IsBlobDeleted(const std::string& owner_id, const std::string& blob_id) const {
  return IsPurged(owner_id) || deleted_blob_hashes_.contains(HashConversation(blob_id));
}

// The record of a review's step has the ID of its file's blob as its first message key.
bool Catalog::IsStepOfDeletedFile(const wire::RecordMetadata& record) const {
  return deleted_blob_hashes_.contains(record.first_message_hash()) ||
         purged_matter_hashes_.contains(record.file_owner_hash());
}

bool Catalog::IsConversationDeleted(const wire::RecordMetadata& record) const {
  return IsStepOfDeletedFile(record) ||
         seqsplit::IsConversationDeleted(std::bind_front(&Catalog::Find, this), record);
}

bool Catalog::IsErased(const wire::RecordMetadata& record) const {
  return IsStepOfDeletedFile(record) ||
         seqsplit::IsErased(std::bind_front(&Catalog::Find, this), record);
}

std::vector<uint64_t> Catalog::ListGenerationIds(const std::string& principal) const {
  constexpr auto kKind = wire::CatalogEntry::GENERATION;
  std::vector<uint64_t> ids;
  for (const Bucket& bucket : buckets_) {
    for (auto entry = bucket.entries.lower_bound({kKind, ""});
         entry != bucket.entries.end() && entry->first.first == kKind; ++entry) {
      const auto generation = ParseGenerationKey(entry->first.second);
      if (generation && generation->first == principal) ids.push_back(generation->second);
    }
  }
  return ids;
}

std::vector<std::pair<std::string, std::string>> Catalog::ListRegistry(
    const std::string& key_prefix) const {
  std::vector<std::pair<std::string, std::string>> entries;
  for (auto entry = registry_values_.lower_bound(key_prefix);
       entry != registry_values_.end() && entry->first.starts_with(key_prefix); ++entry) {
    entries.emplace_back(*entry);
  }
  return entries;
}

std::vector<const wire::CatalogEntry*> Catalog::ListAuditEntries(
    const std::string& key_prefix) const {
  constexpr auto kKind = wire::CatalogEntry::AUDIT;
  const Key first_key(kKind, key_prefix);
  std::vector<const wire::CatalogEntry*> entries;
  for (const Bucket& bucket : buckets_) {
    for (auto item = bucket.entries.lower_bound(first_key); item != bucket.entries.end(); ++item) {
      const wire::CatalogEntry& entry = item->second.entry;
      if (entry.kind() != kKind || !entry.key().starts_with(key_prefix)) break;
      if (!entry.is_tombstone()) entries.push_back(&entry);
    }
  }
  return entries;
}

void Catalog::AppendBucket(int bucket, uint64_t known_change_count, Entries& output) const {
  for (const auto& [key, held] : buckets_[bucket].entries) {
    if (held.entry.kind() != wire::CatalogEntry::REGISTRY) break;
    if (held.change_number > known_change_count) *output.Add() = held.entry;
  }
  const auto& markers = buckets_[bucket].markers;
  for (auto marker = markers.upper_bound(known_change_count); marker != markers.end(); ++marker)
    *output.Add() = *marker->second;
}

void Catalog::DropExpiredMarkers() {
  const int64_t lifetime_ms = clock_.ComputeUpgradeMarkerLifetimeMs();
  if (std::exchange(upgrade_marker_lifetime_ms_, lifetime_ms) == lifetime_ms &&
      clock_.GetTimeMs() < next_expiry_time_ms_ && clock_.GetLatestUnixMs() < next_expiry_unix_ms_)
    return;
  next_expiry_time_ms_ = next_expiry_unix_ms_ = kNoExpiryTimeMs;
  DropEntries([&](const wire::CatalogEntry& entry) { return CheckExpiry(entry); });
}

bool Catalog::CheckExpiry(const wire::CatalogEntry& entry) {
  if (const int64_t time_ms = clock_.ComputeExpiryTimeMs(entry); time_ms > clock_.GetTimeMs()) {
    next_expiry_time_ms_ = std::min(next_expiry_time_ms_, time_ms);
    return false;
  }
  const int64_t unix_ms = clock_.ComputeExpiryUnixMs(entry);
  if (unix_ms <= clock_.GetLatestUnixMs()) return true;
  next_expiry_unix_ms_ = std::min(next_expiry_unix_ms_, unix_ms);
  return false;
}

void Catalog::DropRegistryValues() {
  ++registry_drop_count_;
  ++registry_revision_;
  DropEntries([&](const wire::CatalogEntry& entry) {
    const bool is_initial_setting =
        entry.version() == 0 && entry.key().starts_with(kSettingKeyPrefix);
    return entry.kind() == wire::CatalogEntry::REGISTRY && !ParseRemovedNode(entry) &&
           !is_initial_setting && registry_values_.erase(entry.key()) > 0;
  });
}

void Catalog::DropEntries(const std::function<bool(const wire::CatalogEntry&)>& should_drop) {
  EraseCatalogEntries erase;
  for (Bucket& bucket : buckets_) {
    std::erase_if(bucket.entries, [&](const auto& item) {
      const HeldEntry& held = item.second;
      if (!should_drop(held.entry)) return false;
      ToggleDigests(bucket, held.entry);
      bucket.markers.erase(held.change_number);
      ++change_count_;
      erase.entries.push_back(held.entry);
      return true;
    });
  }
  if (!erase.entries.empty()) store_.Submit(std::move(erase));
}

void Catalog::SaveAll() {
  SaveCatalogEntries save;
  for (const Bucket& bucket : buckets_) {
    for (const auto& [key, held] : bucket.entries) save.entries.push_back(held.entry);
  }
  store_.Submit(std::move(save));
}

bool Catalog::Insert(const wire::CatalogEntry& entry) {
  if (CheckExpiry(entry)) return false;
  Bucket& bucket = buckets_[ComputeBucketIndex(entry.key())];
  const auto [item, is_new] = bucket.entries.try_emplace({entry.kind(), entry.key()});
  HeldEntry& held = item->second;
  if (!is_new) {
    if (!SupersedesEntry(entry, held.entry)) return false;
    ToggleDigests(bucket, held.entry);
    bucket.markers.erase(held.change_number);
  }
  held = {entry, ++change_count_};
  if (entry.kind() != wire::CatalogEntry::REGISTRY) bucket.markers[change_count_] = &held.entry;
  ToggleDigests(bucket, entry);
  clock_.ApplyRetentionEntry(entry);
  if (entry.kind() == wire::CatalogEntry::LEGACY_STORAGE_NODE)
    legacy_storage_nodes_.insert(entry.key());
  if (entry.kind() == wire::CatalogEntry::PURGE) new_purges_.push_back(entry.key());
  if (entry.kind() == wire::CatalogEntry::PURGE && IsMatterPrincipal(entry.key()))
    purged_matter_hashes_.insert(HashPromptKey(entry.key()));
  if (const std::optional<NodeId> node = ParseRemovedNode(entry)) removed_nodes_.insert(*node);
  if (const std::optional<uint64_t> hash = ParseDeletedBlobHash(entry))
    deleted_blob_hashes_.insert(*hash);
  if (entry.kind() != wire::CatalogEntry::REGISTRY) return true;
  if (!entry.key().starts_with(kLibraryLogKeyPrefix)) ++registry_revision_;
  if (entry.is_tombstone()) {
    registry_values_.erase(entry.key());
    registry_values_[std::string(kDeletedKeyPrefix) + entry.key()] = "";
  } else {
    registry_values_[entry.key()] = entry.value();
  }
  return true;
}

void Catalog::ToggleDigests(Bucket& bucket, const wire::CatalogEntry& entry) {
  const std::string bytes = entry.SerializeAsString();
  const uint64_t hash = XXH3_64bits(bytes.data(), bytes.size());
  bucket.digest ^= hash;
  digest_ ^= hash;
}

}  // namespace seqsplit
