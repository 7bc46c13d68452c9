#pragma once

// People and the changes of their keys, as pure functions of the registry. A person has at most one
// valid key, so nobody gets access to a person's records without ending that person's own.

#include <string>
#include <string_view>
#include <vector>

#include "api/people/api_key.h"

namespace seqsplit {

inline constexpr size_t kMaxKeyCount = 10'000;
inline constexpr std::string_view kLastAdminKeyMessage =
    "This is the only admin key. Create another before you revoke it.";

// Followed by a key's ID. The value is the key's former entry, or empty once its person is purged.
inline constexpr std::string_view kRevokedKeyPrefix = "revoked_key/";

std::string GetRevokedRegistryKey(const Principal& key);

struct Person {
  std::vector<Principal> keys;  // Not empty. Oldest first; all but the last are revoked.

  bool HasValidKey() const { return keys.back().registry_key.starts_with(kApiKeyRegistryPrefix); }
  bool HasDisabledKey() const { return HasValidKey() && keys.back().is_disabled; }
};

// Each rotation, revocation and purge writes the ID of the person's valid key, or nothing, under
// this registry key. It ends a rotated key that a restore had lost, if an absent node brings that
// back.
std::string GetCurrentKeyRegistryKey(const Principal& key);
// `current_key_entries` are the registry's under GetCurrentKeyRegistryKey(key).
bool IsKeySuperseded(const Principal& key, const RegistryEntries& current_key_entries);

// `entries` must outlive the result.
RegistryReader MakeRegistryReader(const RegistryEntries& entries);

// Returns everybody who has not been purged, by name.
std::vector<Person> ListPeople(const RegistryReader& read_registry);
// True if the person has a valid key, and the directory sync has not suspended their account.
bool HasAccess(const RegistryReader& read_registry, const Person& person);
// Fails with kNotFound if none of `people` has had `key_id`.
Result<Person> FindPerson(const std::vector<Person>& people, std::string_view key_id);

// In a creation and a rotation, the last write is the entry of the key with `api_key_hash`.
Result<RegistryChange> BuildKeyCreation(const RegistryReader& read_registry,
                                        const Principal& new_person, std::string_view api_key_hash);

struct KeyRotation {
  std::string key_id;  // Of any key that the person has had.
  std::string api_key_hash;
  std::optional<std::string> group;  // Without it, the person keeps theirs.
  std::optional<int> expected_rotation_count;
  bool is_key_supplied = false;  // By the caller, who must have it from BuildNextKeyChange.
  // Unless the caller is the person, or this is set, the new key opens no earlier record.
  bool hands_over_records = false;
  Principal caller;
  int64_t unix_ms = 0;
};

// Here and below, `key_id` that no person has had fails with kNotFound. Fails with kConflict if the
// person's rotation_count is not the expected one, if their key is revoked and none is expected,
// or if the new key exists or is a supplied one other than the person's next key. The new key is
// not linked to a directory account.
Result<RegistryChange> BuildKeyRotation(const RegistryReader& read_registry,
                                        const KeyRotation& rotation);

// Enables the keys. A backup or copy can lack the revocation of a session or program key, so
// enabling an account key ends its sessions, and each of its program keys then needs its own
// confirmation. Fails with kNotFound unless each ID is that of a valid key or such a program key.
Result<RegistryChange> BuildKeyConfirmation(const RegistryReader& read_registry,
                                            const std::vector<std::string>& key_ids);

// Changes the entry of the person's valid key. Fails with kNotFound if they have none.
Result<RegistryChange> BuildDeadlineChange(const RegistryReader& read_registry,
                                           std::string_view key_id, int whole_document_deadline_ms);

// Makes the key with `api_key_hash` the only one that the person can supply in a rotation.
RegistryChange BuildNextKeyChange(const std::string& person_id, std::string_view api_key_hash);

// Fails with kLastAdminKeyMessage if no admin key would remain. An admin with a directory account
// does not count, because they cannot sign in to repair the directory's configuration.
Status CheckAnotherAdminRemains(const std::vector<Person>& people, const Person& revoked_person);

// `key` is a person's valid key.
RegistryChange BuildUncheckedRevocation(Principal key);

// Both call CheckAnotherAdminRemains.
Result<RegistryChange> BuildKeyRevocation(const RegistryReader& read_registry,
                                          std::string_view key_id);
// Revokes the person's key, and deletes their name and records.
Result<RegistryChange> BuildPersonPurge(const RegistryReader& read_registry,
                                        std::string_view key_id);

}  // namespace seqsplit
