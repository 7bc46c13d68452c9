#include "api/people/redacted_names.h"

#include <map>
#include <nlohmann/json.hpp>

#include "api/people/credentials.h"
#include "api/people/key_merge.h"
#include "api/people/people.h"
#include "cluster/merge/merge_rules.h"

namespace seqsplit {
namespace {

constexpr auto kRegistry = wire::CatalogEntry::REGISTRY;

struct NameIndex {
  std::map<std::string, Principal> keys;                // By person ID: the latest with a name.
  std::map<std::string, std::string> usernames;         // By account ID.
  std::map<std::string, std::string> credential_names;  // By credential ID.
};

std::optional<Credential> ParseCredentialEntry(const wire::CatalogEntry& entry) {
  if (entry.kind() != kRegistry || !entry.key().starts_with(kCredentialRegistryPrefix))
    return std::nullopt;
  return ParseCredential(entry.key(), entry.value());
}

void AddNames(const wire::CatalogEntry& entry, NameIndex& names) {
  if (const auto key = ParseKey(entry); key && !key->name.empty()) {
    Principal& latest = names.keys.try_emplace(key->id, *key).first->second;
    if (key->rotation_count > latest.rotation_count) latest = *key;
    if (!key->directory.username.empty())
      names.usernames.try_emplace(key->directory.account_id, key->directory.username);
  }
  if (const auto credential = ParseCredentialEntry(entry); credential && !credential->name.empty())
    names.credential_names.try_emplace(credential->GetId(), credential->name);
}

// Returns nothing unless `entry` has an empty name which `names` has.
std::optional<std::string> BuildNamedValue(const wire::CatalogEntry& entry,
                                           const NameIndex& names) {
  if (auto key = ParseKey(entry); key && key->name.empty() && names.keys.contains(key->id)) {
    // Parsing and serializing a Principal would drop the field of ResolveAccountConflicts.
    nlohmann::json value = nlohmann::json::parse(entry.value());
    value["name"] = names.keys.at(key->id).name;
    if (names.usernames.contains(key->directory.account_id))
      value["directory_username"] = names.usernames.at(key->directory.account_id);
    return value.dump();
  }
  auto credential = ParseCredentialEntry(entry);
  if (!credential || !credential->name.empty() ||
      !names.credential_names.contains(credential->GetId()))
    return std::nullopt;
  credential->name = names.credential_names.at(credential->GetId());
  return BuildCredentialWrite(*credential).value;
}

}  // namespace

void RestoreRedactedNames(const Catalog& catalog, const wire::MergeBatch& batch,
                          Catalog::Entries& entries) {
  NameIndex names;
  std::map<std::string, const wire::CatalogEntry*> held_entries;  // By registry key.
  for (const std::string_view prefix :
       {kApiKeyRegistryPrefix, kRevokedKeyPrefix, kCredentialRegistryPrefix}) {
    for (const auto& [key, value] : catalog.ListRegistry(std::string(prefix)))
      AddNames(*(held_entries[key] = catalog.Find(kRegistry, key)), names);
  }
  for (const wire::CatalogEntry& entry : batch.entries()) AddNames(entry, names);
  for (wire::CatalogEntry& entry : entries) {
    if (auto value = BuildNamedValue(entry, names)) entry.set_value(*std::move(value));
    const auto held = held_entries.find(entry.key());
    if (entry.kind() == kRegistry && held != held_entries.end() &&
        (entry.is_tombstone() || GetEntryOrder(entry) > GetEntryOrder(*held->second)))
      held_entries.erase(held);
  }
  for (const auto& [key, held] : held_entries) {
    if (const auto value = BuildNamedValue(*held, names))
      ReviseEntry(*value, *entries.Add() = *held);
  }
}

}  // namespace seqsplit
