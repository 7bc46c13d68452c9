#include "api/people/key_merge.h"

#include <algorithm>
#include <cstring>
#include <nlohmann/json.hpp>
#include <set>

#include "api/people/account_conflicts.h"
#include "api/people/credentials.h"
#include "api/people/people.h"
#include "api/people/redacted_names.h"
#include "cluster/library_keys.h"
#include "library/matter_registry.h"
#include "library/replacement_cycles.h"

namespace seqsplit {
namespace {

constexpr auto kRegistry = wire::CatalogEntry::REGISTRY;

bool IsApiKeyEntry(const wire::CatalogEntry& entry) {
  return entry.kind() == kRegistry && entry.key().starts_with(kApiKeyRegistryPrefix);
}

std::vector<Principal> ListKeys(const Catalog& catalog) {
  std::vector<Principal> keys;
  for (const std::string_view prefix : {kApiKeyRegistryPrefix, kRevokedKeyPrefix}) {
    for (const auto& [registry_key, value] : catalog.ListRegistry(std::string(prefix))) {
      if (auto key = ParseApiKeyEntry(registry_key, value)) keys.push_back(*std::move(key));
    }
  }
  return keys;
}

bool IsBearerKeyEntry(const wire::CatalogEntry& entry) {
  return IsApiKeyEntry(entry) && entry.key().size() == GetApiKeyRegistryKey(HashApiKey("")).size();
}

// Tombstones never expire, so all clusters that descend from one `init` have its first admin key.
// Unrelated clusters derive equal account keys, so those count only in a damaged source that has no
// other key.
Status CheckCommonKey(const Catalog& catalog, const Catalog::Entries& entries) {
  const auto is_compared =
      std::ranges::any_of(entries, IsBearerKeyEntry) ? IsBearerKeyEntry : IsApiKeyEntry;
  const auto is_common_key = [&](const wire::CatalogEntry& entry) {
    return is_compared(entry) && catalog.Find(kRegistry, entry.key()) != nullptr;
  };
  if (std::ranges::none_of(entries, IsApiKeyEntry) || std::ranges::any_of(entries, is_common_key) ||
      ListKeys(catalog).empty()) {
    return {};
  }
  return MakeError(ErrorCode::kConflict,
                   "The data is from an unrelated cluster: the two have no API key in common.");
}

// Returns the IDs of the people whose key a cluster after `version_limit` has confirmed, replaced
// or revoked. Only they can have records of such a cluster.
std::set<std::string> ListPeopleOfLaterClusters(const Catalog& catalog,
                                                const std::vector<Principal>& held_keys,
                                                std::optional<int64_t> version_limit) {
  std::set<std::string> person_ids;
  for (const Principal& key : held_keys) {
    if (version_limit && catalog.Find(kRegistry, key.registry_key)->version() >= *version_limit)
      person_ids.insert(key.id);
  }
  return person_ids;
}

// A cluster rewrites a matter's entry before it stores anything in it; see RecordActivity.
bool IsMatterOfLaterCluster(const Catalog& catalog, const std::string& matter_id,
                            int64_t version_limit) {
  const wire::CatalogEntry* matter = catalog.Find(kRegistry, kMatterKeyPrefix + matter_id);
  return matter != nullptr && matter->version() >= version_limit;
}

// The earlier cluster has not seen the later one's activity, so that one decides on the expiry.
void RemoveExpiriesOfUsedMatters(const Catalog& catalog, int64_t version_limit,
                                 Catalog::Entries& entries) {
  const auto is_outdated = [&](const wire::CatalogEntry& entry) {
    return entry.kind() == wire::CatalogEntry::PURGE && entry.value() == kExpiryPurgeValue &&
           IsMatterOfLaterCluster(catalog, GetPrincipalOwner(entry.key()), version_limit);
  };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_outdated), entries.end());
}

// True if a set-aside store has emptied the names in `entry`; see
// node/storage/registry_redaction.h.
bool IsRedacted(const wire::CatalogEntry& entry) { return entry.value().ends_with(' '); }

void MergeMatterEntries(const Catalog& catalog, Catalog::Entries& entries) {
  for (wire::CatalogEntry& entry : entries) {
    if (entry.kind() != kRegistry || !entry.key().starts_with(kMatterKeyPrefix)) continue;
    const wire::CatalogEntry* held = catalog.Find(kRegistry, entry.key());
    if (held == nullptr) continue;
    // The source can be a cluster that was restored from an older backup than this one.
    const bool is_held_later = GetEntryOrder(*held) >= GetEntryOrder(entry);
    if (IsRedacted(entry) != IsRedacted(*held) && !entry.value().empty() &&
        !held->value().empty()) {
      const std::string value = IsRedacted(entry) ? held->value() : entry.value();
      if (IsRedacted(entry) || is_held_later) entry = *held;
      if (entry.value() != value) ReviseEntry(value, entry);
      continue;
    }
    const std::optional<std::string> value =
        is_held_later ? MergeMatterSettings(held->value(), entry.value())
                      : MergeMatterSettings(entry.value(), held->value());
    if (!value) continue;
    if (is_held_later) entry = *held;
    ReviseEntry(*value, entry);
  }
}

void AppendKeyErasure(const Catalog& catalog, const Principal& key, Catalog::Entries& entries) {
  if (key.registry_key.starts_with(kApiKeyRegistryPrefix))
    entries.Add(catalog.BuildEntry(kRegistry, key.registry_key, std::nullopt));
  entries.Add(catalog.BuildEntry(kRegistry, GetRevokedRegistryKey(key), ""));
  entries.Add(catalog.BuildEntry(kRegistry, GetCurrentKeyRegistryKey(key), ""));
  for (const auto& [registry_key, value] : catalog.ListRegistry(GetCredentialPrefix(key.id)))
    entries.Add(catalog.BuildEntry(kRegistry, registry_key, ""));
}

// Returns the version of the write that `entry` is from. `stored_version` is the source_version in
// its value, which is not 0 if the entry's own cluster got it from a backup or copy.
int64_t GetSourceVersion(const wire::CatalogEntry& entry, int64_t stored_version) {
  return stored_version != 0 ? stored_version : std::max(entry.version(), entry.uncapped_version());
}

// The source can lack the revocation of a session or program key. So a session only ends an older
// one in its slot, and a program key needs a confirmation; see BuildKeyConfirmation.
std::string BuildMergedSlotValue(const Catalog& catalog, Credential credential) {
  const wire::CatalogEntry* held = catalog.Find(kRegistry, credential.account_registry_key);
  const std::optional<Principal> key = held != nullptr ? ParseKey(*held) : std::nullopt;
  if (credential.kind == CredentialKind::kSession || (held != nullptr && !key)) return "";
  if (key && !key->is_disabled) credential.state = CredentialState::kUnconfirmed;
  return BuildCredentialWrite(credential).value.value();
}

void MergeCredentialEntries(const Catalog& catalog, Catalog::Entries& entries) {
  for (wire::CatalogEntry& entry : entries) {
    if (entry.kind() != kRegistry || !entry.key().starts_with(kCredentialRegistryPrefix)) continue;
    std::optional<Credential> credential = ParseCredential(entry.key(), entry.value());
    const SlotOrigin origin = ParseSlotOrigin(entry.value());
    const int64_t source_version = GetSourceVersion(entry, origin.source_version);
    if (credential) {
      credential->source_version = source_version;
      entry.set_value(BuildMergedSlotValue(catalog, *credential));
    }
    const wire::CatalogEntry* slot = catalog.Find(kRegistry, entry.key());
    if (slot == nullptr || GetEntryOrder(*slot) < GetEntryOrder(entry)) continue;
    // A confirmation or revocation rewrites the slot, which must not outrank the source's later
    // change of it.
    const SlotOrigin restored = ParseSlotOrigin(slot->value());
    // An emptied slot keeps its origin, so that a later merge can fill it with the source's next
    // key.
    const std::string value = entry.value().empty()
                                  ? FormatEmptySlot({restored.credential_id, source_version})
                                  : entry.value();
    entry = *slot;
    const bool is_later = origin.credential_id == restored.credential_id
                              ? !credential  // It is the revocation of that key.
                              : source_version > restored.source_version;
    if (restored.source_version != 0 && is_later && value != slot->value())
      ReviseEntry(value, entry);
  }
}

// `entry` has the valid `key`. Returns false if it adds nothing to `catalog`.
bool MergeKeyEntry(const Catalog& catalog, Principal key, wire::CatalogEntry& entry) {
  key.source_version = GetSourceVersion(entry, key.source_version);
  const wire::CatalogEntry* held = catalog.Find(kRegistry, entry.key());
  std::optional<Principal> held_key = held != nullptr ? ParseKey(*held) : std::nullopt;
  if (held == nullptr || GetEntryOrder(*held) < GetEntryOrder(entry)) {
    key.is_disabled = !held_key || held_key->is_disabled;
    entry.set_value(SerializeApiKeyEntry(key));
    return true;
  }
  // A confirmation or sign-in rewrites the entry, which must not undo the source's later update.
  if (!held_key || held_key->source_version == 0 || held_key->source_version >= key.source_version)
    return false;
  held_key->whole_document_deadline_ms = key.whole_document_deadline_ms;
  held_key->source_version = key.source_version;
  entry = *held;
  ReviseEntry(SerializeApiKeyEntry(*held_key), entry);
  return true;
}

// A program key is valid only while its account key is, and the source can have revoked that.
void AppendProgramKeyWarnings(const Catalog& catalog, const Catalog::Entries& entries,
                              int64_t version_limit, std::vector<std::string>& warnings) {
  for (const wire::CatalogEntry& entry : entries) {
    if (!IsApiKeyEntry(entry) || !entry.is_tombstone()) continue;
    const wire::CatalogEntry* held = catalog.Find(kRegistry, entry.key());
    const std::optional<Principal> key = held != nullptr ? ParseKey(*held) : std::nullopt;
    if (!key) continue;
    for (const Credential& credential :
         ListCredentials(catalog.ListRegistry(GetCredentialPrefix(key->id)), *key,
                         CredentialKind::kProgramKey, /*unix_ms=*/0)) {
      if (credential.source_version != 0 ||
          catalog.Find(kRegistry, credential.registry_key)->version() < version_limit)
        continue;
      warnings.push_back(fmt::format(
          "Warning: the merged data revokes the key {} of {:?}, which ends their newer program key "
          "{:?} too. They have to create it again.",
          key->key_id, key->name, credential.name));
    }
  }
}

}  // namespace

std::optional<Principal> ParseKey(const wire::CatalogEntry& entry) {
  const bool is_revoked = entry.kind() == kRegistry && entry.key().starts_with(kRevokedKeyPrefix);
  if (!IsApiKeyEntry(entry) && !is_revoked) return std::nullopt;
  return ParseApiKeyEntry(entry.key(), entry.value());
}

Result<Catalog::Entries> BuildMergedEntries(const Catalog& catalog, const wire::MergeBatch& batch,
                                            std::vector<std::string>& warnings) {
  Catalog::Entries selected = SelectMergedEntries(catalog, batch);
  MergeCredentialEntries(catalog, selected);
  MergeMatterEntries(catalog, selected);
  RemoveCyclicReplacements(catalog, selected);
  if (std::ranges::none_of(selected, IsApiKeyEntry)) return selected;
  SEQSPLIT_RETURN_IF_ERROR(CheckCommonKey(catalog, selected));
  const std::vector<Principal> held_keys = ListKeys(catalog);
  const std::optional<int64_t> version_limit = FindVersionLimit(catalog, batch);
  if (version_limit) RemoveExpiriesOfUsedMatters(catalog, *version_limit, selected);
  const std::set<std::string> retained_people =
      ListPeopleOfLaterClusters(catalog, held_keys, version_limit);

  std::set<std::string> purged_people;
  std::set<std::string> erased_registry_keys;
  for (wire::CatalogEntry& entry : selected) {
    if (entry.kind() == kRegistry && entry.value().empty())
      erased_registry_keys.insert(entry.key());
    if (entry.kind() != wire::CatalogEntry::PURGE) continue;
    const std::string owner_id = GetPrincipalOwner(entry.key());
    if (!version_limit || (!retained_people.contains(owner_id) &&
                           !IsMatterOfLaterCluster(catalog, owner_id, *version_limit))) {
      purged_people.insert(entry.key());
      continue;
    }
    entry.set_kind(wire::CatalogEntry::DELETION);
    entry.set_key(FormatConversationKey(entry.key(), kAllRecordsHash));
    entry.set_setting_version_limit(*version_limit);
    entry.set_retention_ms(0);
  }
  const auto is_purged = [&](const std::string& id) {
    return purged_people.contains(id) || catalog.IsPurged(id);
  };

  Catalog::Entries entries;
  for (Principal key : held_keys) {
    const std::string revoked_key = GetRevokedRegistryKey(key);
    if (is_purged(key.id)) {
      AppendKeyErasure(catalog, key, entries);
    } else if (retained_people.contains(key.id) && erased_registry_keys.contains(revoked_key)) {
      // The purge ends the key. This entry keeps the person, who owns the remaining records.
      key.is_disabled = false;
      entries.Add(catalog.BuildEntry(kRegistry, revoked_key, SerializeApiKeyEntry(key)));
    }
  }
  for (wire::CatalogEntry& entry : selected) {
    std::optional<Principal> key = ParseKey(entry);
    if (key && is_purged(key->id)) {
      AppendKeyErasure(catalog, *key, entries);
      continue;
    }
    // A backup reads the registry before the markers, so it can have only a matter's purge.
    // And a restore from an older backup can have used a matter that this cluster has purged.
    if (entry.kind() == kRegistry && entry.key().starts_with(kMatterKeyPrefix) &&
        !entry.value().empty() && is_purged(entry.key().substr(std::strlen(kMatterKeyPrefix)))) {
      const wire::CatalogEntry* held = catalog.Find(kRegistry, entry.key());
      if (held != nullptr && GetEntryOrder(*held) > GetEntryOrder(entry)) entry = *held;
      ReviseEntry("", entry);
    }
    if (key && IsApiKeyEntry(entry) && !MergeKeyEntry(catalog, *key, entry)) continue;
    entries.Add(std::move(entry));
  }
  RestoreRedactedNames(catalog, batch, entries);
  if (version_limit) AppendProgramKeyWarnings(catalog, entries, *version_limit, warnings);
  std::ranges::move(ResolveAccountConflicts(catalog, batch, entries), std::back_inserter(warnings));
  return entries;
}

}  // namespace seqsplit
