#include "api/people/people.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "api/people/credentials.h"
#include "base/crypto.h"
#include "cluster/current_key.h"
#include "cluster/merge/merge_rules.h"

namespace seqsplit {
namespace {

// Returns the first_readable_rotation of a key without a handover. A restored cluster does not know
// the values in the clusters that can be merged into it, so it draws a random one, which differs
// from the first cluster's counts and from the values of `person`.
int SelectRecordScope(const RegistryReader& read_registry, const Person& person,
                      int rotation_count) {
  if (read_registry(kRestoreKeyPrefix).empty()) return rotation_count;
  constexpr int kMinRandomScope = 1 << 20;
  while (true) {
    const auto scope = static_cast<int>(GenerateRandomNumber() >> 33);
    if (scope >= kMinRandomScope &&
        std::ranges::count(person.keys, scope, &Principal::first_readable_rotation) == 0)
      return scope;
  }
}

std::string GetNextKeyRegistryKey(const std::string& person_id) { return "next_key/" + person_id; }

std::unexpected<Error> MakeUnknownKeyError() {
  return MakeError(ErrorCode::kNotFound,
                   "No API key has this ID. `seqsplit keys list` shows the IDs.");
}

Status CheckKeyCount(const RegistryReader& read_registry) {
  if (read_registry(std::string(kApiKeyRegistryPrefix)).size() < kMaxKeyCount) return {};
  return MakeError(ErrorCode::kLimitExceeded, "The cluster has the maximum of {} API keys.",
                   kMaxKeyCount);
}

RegistryChange RevokeKey(Principal key) {
  key.is_disabled = false;
  return {.writes = {{.key = key.registry_key},
                     {GetRevokedRegistryKey(key), SerializeApiKeyEntry(key)}}};
}

}  // namespace

std::string GetRevokedRegistryKey(const Principal& key) {
  return std::string(kRevokedKeyPrefix) + key.key_id;
}

std::string GetCurrentKeyRegistryKey(const Principal& key) {
  return FormatCurrentKeyRegistryKey(key.id);
}

bool IsKeySuperseded(const Principal& key, const RegistryEntries& current_key_entries) {
  return !current_key_entries.empty() && current_key_entries.front().second != key.key_id;
}

RegistryReader MakeRegistryReader(const RegistryEntries& entries) {
  return [&entries](const std::string& key_prefix) {
    const auto range = std::ranges::equal_range(entries, key_prefix, {}, [&](const auto& entry) {
      return entry.first.substr(0, key_prefix.size());
    });
    return RegistryEntries(range.begin(), range.end());
  };
}

std::vector<Person> ListPeople(const RegistryReader& read_registry) {
  std::map<std::string, Person> people_by_id;
  for (const std::string_view prefix : {kRevokedKeyPrefix, kApiKeyRegistryPrefix}) {
    for (const auto& [registry_key, value] : read_registry(std::string(prefix))) {
      const auto key = ParseApiKeyEntry(registry_key, value);
      if (key && (prefix == kRevokedKeyPrefix ||
                  !IsKeySuperseded(*key, read_registry(GetCurrentKeyRegistryKey(*key))))) {
        people_by_id[key->id].keys.push_back(*key);
      }
    }
  }
  // Release 0.1.0 kept nothing of a revoked key but its hash, although it still owns records.
  const std::string deleted_prefix = fmt::format("{}{}", kDeletedKeyPrefix, kApiKeyRegistryPrefix);
  for (const auto& [registry_key, value] : read_registry(deleted_prefix)) {
    const std::string id = GetApiKeyId(registry_key.substr(deleted_prefix.size()));
    const Principal key{.id = id, .key_id = id, .name = id};
    if (read_registry(GetRevokedRegistryKey(key)).empty()) people_by_id[id].keys.push_back(key);
  }
  std::vector<Person> people;
  for (auto& [id, person] : people_by_id) {
    // A merge can add revoked keys with a greater rotation_count than the valid one's.
    std::ranges::stable_sort(person.keys, {}, [](const Principal& key) {
      return std::pair(key.registry_key.starts_with(kApiKeyRegistryPrefix), key.rotation_count);
    });
    people.push_back(std::move(person));
  }
  std::ranges::stable_sort(people, {},
                           [](const Person& person) { return person.keys.back().name; });
  return people;
}

bool HasAccess(const RegistryReader& read_registry, const Person& person) {
  const Principal& key = person.keys.back();
  return person.HasValidKey() &&
         (!key.HasDirectoryAccount() ||
          ListProgramKeys(read_registry, key, CredentialState::kSuspended).empty());
}

Result<Person> FindPerson(const std::vector<Person>& people, std::string_view key_id) {
  for (const Person& person : people) {
    if (std::ranges::count(person.keys, key_id, &Principal::key_id) > 0) return person;
  }
  return MakeUnknownKeyError();
}

Result<RegistryChange> BuildKeyCreation(const RegistryReader& read_registry,
                                        const Principal& new_person,
                                        std::string_view api_key_hash) {
  SEQSPLIT_RETURN_IF_ERROR(CheckKeyCount(read_registry));
  return RegistryChange{.writes = {BuildApiKeyEntry(api_key_hash, new_person)}};
}

Result<RegistryChange> BuildKeyRotation(const RegistryReader& read_registry,
                                        const KeyRotation& rotation) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Person person,
                            FindPerson(ListPeople(read_registry), rotation.key_id));
  Principal new_key = person.keys.back();
  const UsedCredential& credential = rotation.caller.credential;
  if (rotation.caller.id == new_key.id && !credential.registry_key.empty() &&
      credential.expiry_unix_ms == 0) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "A program key cannot create another key of its person. Use a session from "
                     "POST /v1/sign_in, or another admin's key.");
  }
  if (!person.HasValidKey() && !rotation.expected_rotation_count) {
    return MakeError(ErrorCode::kConflict,
                     "This person's key is revoked, so nothing was changed. To issue a new key, "
                     "send their rotation_count as 'expected_rotation_count'.");
  }
  const int expected_rotation_count =
      rotation.expected_rotation_count.value_or(new_key.rotation_count);
  if (new_key.rotation_count != expected_rotation_count) {
    return MakeError(
        ErrorCode::kConflict,
        "Another request has replaced or revoked this key, so this one changed nothing: "
        "rotation_count is {}, not {}.",
        new_key.rotation_count, expected_rotation_count);
  }
  if (!read_registry(GetApiKeyRegistryKey(rotation.api_key_hash)).empty()) {
    return MakeError(ErrorCode::kConflict, "The new key exists already.");
  }
  const RegistryEntries next_key = read_registry(GetNextKeyRegistryKey(new_key.id));
  if (rotation.is_key_supplied &&
      (next_key.empty() || next_key.front().second != rotation.api_key_hash)) {
    return MakeError(ErrorCode::kConflict,
                     "Parameter 'api_key' is not the latest key that POST /v1/admin/next_key "
                     "generated for this person, so nothing was changed.");
  }
  if (!person.HasValidKey()) SEQSPLIT_RETURN_IF_ERROR(CheckKeyCount(read_registry));
  RegistryChange change = person.HasValidKey() ? RevokeKey(new_key) : RegistryChange();
  ++new_key.rotation_count;
  new_key.directory = {};
  if (rotation.hands_over_records) {
    new_key.first_readable_rotation = 0;
    new_key.record_handover = {.count = new_key.record_handover.count + 1,
                               .unix_ms = rotation.unix_ms,
                               .admin_person_id = rotation.caller.id};
  } else if (rotation.caller.id != new_key.id) {
    new_key.first_readable_rotation =
        SelectRecordScope(read_registry, person, new_key.rotation_count);
  }
  if (rotation.group) new_key.group = *rotation.group;
  change.writes.push_back({GetCurrentKeyRegistryKey(new_key), GetApiKeyId(rotation.api_key_hash)});
  change.writes.push_back(BuildApiKeyEntry(rotation.api_key_hash, std::move(new_key)));
  return change;
}

Result<RegistryChange> BuildKeyConfirmation(const RegistryReader& read_registry,
                                            const std::vector<std::string>& key_ids) {
  std::set<std::string> remaining_ids(key_ids.begin(), key_ids.end());
  RegistryChange change;
  for (const Person& person : ListPeople(read_registry)) {
    Principal key = person.keys.back();
    if (!person.HasValidKey()) continue;
    if (remaining_ids.erase(key.key_id) > 0 && std::exchange(key.is_disabled, false)) {
      std::ranges::move(
          BuildCredentialDeactivation(read_registry, key, CredentialState::kUnconfirmed),
          std::back_inserter(change.writes));
      change.writes.push_back({key.registry_key, SerializeApiKeyEntry(key)});
    }
    if (!key.HasDirectoryAccount()) continue;
    for (Credential& program_key : ListCredentials(read_registry(GetCredentialPrefix(key.id)), key,
                                                   CredentialKind::kProgramKey, /*unix_ms=*/0)) {
      if (person.HasDisabledKey() || remaining_ids.erase(program_key.GetId()) == 0 ||
          program_key.state != CredentialState::kUnconfirmed)
        continue;
      program_key.state = CredentialState::kActive;
      change.writes.push_back(BuildCredentialWrite(program_key));
    }
  }
  if (!remaining_ids.empty()) return MakeUnknownKeyError();
  return change;
}

Result<RegistryChange> BuildDeadlineChange(const RegistryReader& read_registry,
                                           std::string_view key_id,
                                           int whole_document_deadline_ms) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Person person, FindPerson(ListPeople(read_registry), key_id));
  if (!person.HasValidKey()) return MakeUnknownKeyError();
  Principal key = person.keys.back();
  key.whole_document_deadline_ms = whole_document_deadline_ms;
  key.source_version = 0;
  return RegistryChange{.writes = {{key.registry_key, SerializeApiKeyEntry(key)}}};
}

RegistryChange BuildNextKeyChange(const std::string& person_id, std::string_view api_key_hash) {
  return {.writes = {{GetNextKeyRegistryKey(person_id), std::string(api_key_hash)}}};
}

Status CheckAnotherAdminRemains(const std::vector<Person>& people, const Person& revoked_person) {
  const auto is_admin = [](const Person& person) {
    return person.HasValidKey() && !person.HasDisabledKey() &&
           person.keys.back().role == Role::kAdmin && !person.keys.back().HasDirectoryAccount();
  };
  if (!is_admin(revoked_person) || std::ranges::count_if(people, is_admin) > 1) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{}", kLastAdminKeyMessage);
}

RegistryChange BuildUncheckedRevocation(Principal key) {
  ++key.rotation_count;  // An earlier rotation that is still in flight then fails.
  RegistryChange change = RevokeKey(key);
  change.writes.push_back({GetCurrentKeyRegistryKey(key), ""});
  return change;
}

Result<RegistryChange> BuildKeyRevocation(const RegistryReader& read_registry,
                                          std::string_view key_id) {
  const std::vector<Person> people = ListPeople(read_registry);
  SEQSPLIT_ASSIGN_OR_RETURN(const Person person, FindPerson(people, key_id));
  if (!person.HasValidKey() || person.keys.back().key_id != key_id) return MakeUnknownKeyError();
  SEQSPLIT_RETURN_IF_ERROR(CheckAnotherAdminRemains(people, person));
  return BuildUncheckedRevocation(person.keys.back());
}

Result<RegistryChange> BuildPersonPurge(const RegistryReader& read_registry,
                                        std::string_view key_id) {
  const std::vector<Person> people = ListPeople(read_registry);
  SEQSPLIT_ASSIGN_OR_RETURN(const Person person, FindPerson(people, key_id));
  SEQSPLIT_RETURN_IF_ERROR(CheckAnotherAdminRemains(people, person));
  RegistryChange change{.purged_principals = {person.keys.back().id}};
  if (person.HasValidKey()) change.writes.push_back({.key = person.keys.back().registry_key});
  change.writes.push_back({GetCurrentKeyRegistryKey(person.keys.back()), ""});
  for (const Principal& key : person.keys)
    change.writes.push_back({GetRevokedRegistryKey(key), ""});
  // The slots have the names of program keys and the addresses of sessions.
  for (const auto& [registry_key, value] :
       read_registry(GetCredentialPrefix(person.keys.back().id)))
    change.writes.push_back({registry_key, ""});
  return change;
}

}  // namespace seqsplit
