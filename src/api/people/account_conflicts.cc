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

// A membership of `holder`, or its removal, takes precedence.
std::vector<WriteRegistryCall> BuildMembershipCopies(const RegistryReader& read_registry,
                                                     const Principal& key,
                                                     const Principal& holder) {
  std::vector<WriteRegistryCall> writes;
  for (const MatterMember& member : ListMatterMembers(read_registry, "")) {
    if (member.person_id != key.id || !member.AcceptsKey(key.first_readable_rotation) ||
        !read_registry(FormatMemberKey(holder.id, member.matter_id)).empty())
      continue;
    WriteRegistryCall& write = writes.emplace_back(BuildMemberWrite(
        {holder.id, member.matter_id, member.role, holder.first_readable_rotation}));
    nlohmann::json fields = nlohmann::json::parse(write.value.value());
    fields[kOriginalField] = FormatMemberKey(key.id, member.matter_id);
    fields[kAccountKeyField] = key.registry_key;
    write.value = fields.dump();
  }
  return writes;
}

// True if the source of `batch` has purged or unlinked the person with `account_registry_key`. A
// source that has the copy `copy_key` has unlinked them only by an earlier ResolveAccountConflicts.
bool HasEndedLink(const wire::MergeBatch& batch, const std::string& account_registry_key,
                  const std::string& copy_key) {
  bool is_revoked = false;
  RegistryEntries registry;
  for (const wire::CatalogEntry& entry : batch.entries()) {
    if (entry.kind() != kRegistry) continue;
    if (entry.key() == copy_key) return false;
    is_revoked |= entry.is_tombstone() && entry.key() == account_registry_key;
    if (!entry.is_tombstone() && (entry.key().starts_with(kApiKeyRegistryPrefix) ||
                                  entry.key().starts_with(kRevokedKeyPrefix)))
      registry.emplace_back(entry.key(), entry.value());
  }
  if (!is_revoked) return false;
  std::ranges::sort(registry);
  const Result<Person> person =
      FindPerson(ListPeople(MakeRegistryReader(registry)),
                 GetApiKeyId(account_registry_key.substr(kApiKeyRegistryPrefix.size())));
  return !person || !person->keys.back().HasDirectoryAccount();
}

// Applies the changes that `entries` make to the originals of an earlier merge's copies.
void UpdateMembershipCopies(const Catalog& catalog, const wire::MergeBatch& batch,
                            const RegistryReader& read_registry, Catalog::Entries& entries) {
  for (const auto& [key, value] : read_registry(kMemberKeyPrefix)) {
    if (!value.contains(kOriginalField)) continue;
    nlohmann::json copy = nlohmann::json::parse(value, nullptr, /*allow_exceptions=*/false);
    if (!copy.is_object() || !copy[kOriginalField].is_string()) continue;
    if (copy[kAccountKeyField].is_string() && HasEndedLink(batch, copy[kAccountKeyField], key)) {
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
  UpdateMembershipCopies(catalog, batch, read_registry, entries);
  std::map<std::string, Principal> holders;  // By account ID.
  std::vector<Principal> new_keys;
  for (const Person& person : ListPeople(read_registry)) {
    const Principal& key = person.keys.back();
    if (!key.HasDirectoryAccount()) continue;
    if (catalog.Find(kRegistry, key.registry_key) == nullptr) {
      if (person.HasValidKey()) new_keys.push_back(key);
    } else if (person.HasValidKey() || !holders.contains(key.directory.account_id)) {
      holders[key.directory.account_id] = key;  // A sign-in replaces a revoked account key.
    }
  }
  std::vector<std::string> warnings;
  for (Principal key : new_keys) {
    const auto found = holders.find(key.directory.account_id);
    if (found == holders.end()) continue;
    const Principal& holder = found->second;
    warnings.push_back(fmt::format(
        "Warning: the account {:?} belongs to the person {}, who joins the matters of its person "
        "in the merged data, {}. `seqsplit keys rotate {} --hand-over-records` prints a key for "
        "that person's private conversations and files.",
        holder.directory.username, holder.id, key.id, key.id));
    std::vector<WriteRegistryCall> writes = BuildMembershipCopies(read_registry, key, holder);
    key.directory = {};
    std::ranges::move(BuildUncheckedRevocation(key).writes, std::back_inserter(writes));
    for (const auto& [registry_key, value] : writes)
      entries.Add(catalog.BuildEntry(kRegistry, registry_key, value));
  }
  return warnings;
}

}  // namespace seqsplit
