#include "api/people/account_conflicts.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "api/people/directory_people.h"
#include "library/cluster_client.h"
#include "library/matter_registry.h"

namespace seqsplit {
namespace {

constexpr auto kRegistry = wire::CatalogEntry::REGISTRY;
// The key of the membership that a copy follows. Any other write of the copy drops this field.
constexpr const char* kOriginalField = "original_key";
// The registry key of the account key for which the copy was made.
constexpr const char* kAccountKeyField = "original_account_key";
// In the entry of a revoked key: the ID of the account that a merge has given to another person.
constexpr const char* kMergedAccountField = "merged_account_id";

// Returns the keys and memberships that `catalog` has after it has merged `entries`.
RegistryEntries PreviewRegistry(const Catalog& catalog, const Catalog::Entries& entries) {
  const auto get_rank = [](const wire::CatalogEntry* entry) {
    return std::tuple(entry->is_tombstone(), entry->version(), entry->uncapped_version());
  };
  std::map<std::string, std::string> values;
  for (const std::string& prefix :
       {std::string(kApiKeyRegistryPrefix), std::string(kRevokedKeyPrefix),
        FormatCurrentKeyRegistryKey(""), std::string(kMemberKeyPrefix)}) {
    std::ranges::move(catalog.ListRegistry(prefix), std::inserter(values, values.end()));
    std::map<std::string, const wire::CatalogEntry*> winners;
    for (const wire::CatalogEntry& entry : entries) {
      if (entry.kind() != kRegistry || !entry.key().starts_with(prefix)) continue;
      const wire::CatalogEntry*& winner =
          winners.try_emplace(entry.key(), catalog.Find(kRegistry, entry.key())).first->second;
      if (winner == nullptr || get_rank(winner) < get_rank(&entry)) winner = &entry;
    }
    for (const auto& [key, winner] : winners) {
      values[key] = winner->value();
      if (winner->is_tombstone()) values.erase(key);
    }
  }
  return {values.begin(), values.end()};
}

// Returns the people as the source of `batch` has them.
std::vector<Person> ListSourcePeople(const wire::MergeBatch& batch) {
  const std::string current_key_prefix = FormatCurrentKeyRegistryKey("");
  RegistryEntries registry;
  for (const wire::CatalogEntry& entry : batch.entries()) {
    const std::string& key = entry.key();
    if (entry.kind() == kRegistry && !entry.is_tombstone() &&
        (key.starts_with(kApiKeyRegistryPrefix) || key.starts_with(kRevokedKeyPrefix) ||
         key.starts_with(current_key_prefix)))
      registry.emplace_back(key, entry.value());
  }
  std::ranges::sort(registry);
  return ListPeople(MakeRegistryReader(registry));
}

// Returns the registry key that `key` had while it was valid.
std::string FindValidRegistryKey(const wire::MergeBatch& batch, const Principal& key) {
  for (const wire::CatalogEntry& entry : batch.entries()) {
    if (entry.kind() == kRegistry && entry.key().starts_with(kApiKeyRegistryPrefix) &&
        GetApiKeyId(entry.key().substr(kApiKeyRegistryPrefix.size())) == key.key_id)
      return entry.key();
  }
  return key.registry_key;
}

// True if an earlier merge has given `account_id` from `person` to another person.
bool HasMergedAccount(const RegistryReader& read_registry, const Person& person,
                      const std::string& account_id) {
  return std::ranges::any_of(person.keys, [&](const Principal& key) {
    const auto fields =
        nlohmann::json::parse(ReadExactValue(read_registry, GetRevokedRegistryKey(key)), nullptr,
                              /*allow_exceptions=*/false);
    return fields.contains(kMergedAccountField) && fields[kMergedAccountField] == account_id;
  });
}

// Revokes and unlinks `key`, which can be revoked already.
std::vector<WriteRegistryCall> BuildUnlinking(Principal key, bool is_valid) {
  const std::string account_id = std::exchange(key.directory, {}).account_id;
  const std::string revoked_key = GetRevokedRegistryKey(key);
  std::vector<WriteRegistryCall> writes =
      is_valid ? BuildUncheckedRevocation(key).writes
               : std::vector<WriteRegistryCall>{{revoked_key, SerializeApiKeyEntry(key)}};
  for (WriteRegistryCall& write : writes) {
    if (write.key != revoked_key) continue;
    nlohmann::json fields = nlohmann::json::parse(write.value.value());
    fields[kMergedAccountField] = account_id;
    write.value = fields.dump();
  }
  return writes;
}

// Copies the memberships of `key` that `is_selected` accepts by their registry keys. A membership
// of `holder`, or its removal, takes precedence.
std::vector<WriteRegistryCall> BuildMembershipCopies(
    const RegistryReader& read_registry, const wire::MergeBatch& batch, const Principal& key,
    const Principal& holder, const std::function<bool(const std::string&)>& is_selected) {
  const std::string account_registry_key = FindValidRegistryKey(batch, key);
  std::vector<WriteRegistryCall> writes;
  for (const MatterMember& member : ListMatterMembers(read_registry, "")) {
    if (member.person_id != key.id || !member.AcceptsKey(key.first_readable_rotation) ||
        !is_selected(FormatMemberKey(key.id, member.matter_id)) ||
        !read_registry(FormatMemberKey(holder.id, member.matter_id)).empty())
      continue;
    WriteRegistryCall& write = writes.emplace_back(BuildMemberWrite(
        {holder.id, member.matter_id, member.role, holder.first_readable_rotation}));
    nlohmann::json fields = nlohmann::json::parse(write.value.value());
    fields[kOriginalField] = FormatMemberKey(key.id, member.matter_id);
    fields[kAccountKeyField] = account_registry_key;
    write.value = fields.dump();
  }
  return writes;
}

// True if the source of `batch` has purged or unlinked the person with `account_registry_key`. A
// source that has the copy `copy_key` has unlinked them only by an earlier ResolveAccountConflicts.
bool HasEndedLink(const wire::MergeBatch& batch, const std::vector<Person>& source_people,
                  const std::string& account_registry_key, const std::string& copy_key) {
  bool is_revoked = false;
  for (const wire::CatalogEntry& entry : batch.entries()) {
    if (entry.kind() != kRegistry) continue;
    if (entry.key() == copy_key) return false;
    is_revoked |= entry.is_tombstone() && entry.key() == account_registry_key;
  }
  if (!is_revoked) return false;
  const Result<Person> person = FindPerson(
      source_people, GetApiKeyId(account_registry_key.substr(kApiKeyRegistryPrefix.size())));
  return !person || !person->keys.back().HasDirectoryAccount();
}

// Applies the changes that `entries` make to the originals of an earlier merge's copies.
void UpdateMembershipCopies(const Catalog& catalog, const wire::MergeBatch& batch,
                            const std::vector<Person>& source_people,
                            const RegistryReader& read_registry, Catalog::Entries& entries) {
  for (const auto& [key, value] : read_registry(kMemberKeyPrefix)) {
    if (!value.contains(kOriginalField)) continue;
    nlohmann::json copy = nlohmann::json::parse(value, nullptr, /*allow_exceptions=*/false);
    if (!copy.is_object() || !copy[kOriginalField].is_string()) continue;
    if (copy[kAccountKeyField].is_string() &&
        HasEndedLink(batch, source_people, copy[kAccountKeyField], key)) {
      entries.Add(catalog.BuildEntry(kRegistry, key, ""));
      continue;
    }
    const std::string original_key = copy[kOriginalField];
    const std::string original_value = ReadExactValue(read_registry, original_key);
    const wire::CatalogEntry* held = catalog.Find(kRegistry, original_key);
    if (held == nullptr || held->value() == original_value) continue;
    auto original = nlohmann::json::parse(original_value, nullptr, /*allow_exceptions=*/false);
    if (original.is_object()) copy["role"] = original["role"];
    entries.Add(catalog.BuildEntry(kRegistry, key, original.is_object() ? copy.dump() : ""));
  }
}

}  // namespace

std::vector<std::string> ResolveAccountConflicts(const Catalog& catalog,
                                                 const wire::MergeBatch& batch,
                                                 Catalog::Entries& entries) {
  const RegistryEntries registry = PreviewRegistry(catalog, entries);
  const RegistryReader read_registry = MakeRegistryReader(registry);
  const std::vector<Person> source_people = ListSourcePeople(batch);
  UpdateMembershipCopies(catalog, batch, source_people, read_registry, entries);
  const auto has_new_link = [&](const Person& person) {
    const Principal& key = person.keys.back();
    return key.HasDirectoryAccount() && catalog.Find(kRegistry, key.registry_key) == nullptr;
  };
  const auto is_new_entry = [&](const std::string& registry_key) {
    const wire::CatalogEntry* held = catalog.Find(kRegistry, registry_key);
    return held == nullptr || held->value().empty();
  };
  std::map<std::string, Person> people_by_id;
  std::map<std::string, Principal> holders;  // By account ID.
  for (const Person& person : ListPeople(read_registry)) {
    const Principal& key = person.keys.back();
    people_by_id[key.id] = person;
    // A sign-in replaces a revoked account key.
    if (key.HasDirectoryAccount() && !has_new_link(person) &&
        (person.HasValidKey() || !holders.contains(key.directory.account_id)))
      holders[key.directory.account_id] = key;
  }
  std::vector<std::string> warnings;
  for (const Person& source_person : source_people) {
    const auto found_person = people_by_id.find(source_person.keys.back().id);
    if (found_person == people_by_id.end()) continue;
    const Person& person = found_person->second;
    const bool is_linked = has_new_link(person);
    const Principal& key = (is_linked ? person : source_person).keys.back();
    const auto found_holder = holders.find(key.directory.account_id);
    if (found_holder == holders.end() || found_holder->second.id == key.id) continue;
    const Principal& holder = found_holder->second;
    // Since an earlier merge, the person can have joined matters for somebody else.
    const bool was_merged = HasMergedAccount(read_registry, person, key.directory.account_id);
    std::vector<WriteRegistryCall> writes = BuildMembershipCopies(
        read_registry, batch, key, holder,
        [&](const std::string& member_key) { return !was_merged || is_new_entry(member_key); });
    if (!is_linked && writes.empty()) continue;
    if (!is_linked && !was_merged) {
      warnings.push_back(fmt::format(
          "Warning: the account {:?} belongs to the person {}. Its person in the merged data, {}, "
          "has been revoked or unlinked here, so the account does not join {} of that person's "
          "matters. Share or reassign them.",
          holder.directory.username, holder.id, key.id, writes.size()));
      continue;
    }
    warnings.push_back(fmt::format(
        "Warning: the account {:?} belongs to the person {}, who joins the matters of its person "
        "in the merged data, {}. `seqsplit keys rotate {} --hand-over-records` prints a key for "
        "that person's private conversations and files.",
        holder.directory.username, holder.id, key.id, key.id));
    if (is_linked)
      std::ranges::move(BuildUnlinking(key, person.HasValidKey()), std::back_inserter(writes));
    for (const auto& [registry_key, value] : writes)
      entries.Add(catalog.BuildEntry(kRegistry, registry_key, value));
  }
  return warnings;
}

}  // namespace seqsplit
