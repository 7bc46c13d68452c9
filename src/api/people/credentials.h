#pragma once

// The browser sessions and program keys of people who sign in with a directory account, as pure
// functions of the registry. Each is valid only while the account key that it names is; see
// directory_people.h. The registry keeps a deleted key forever, so a person has a fixed number of
// slots, which are emptied and reused. A restore adds slots for program keys.

#include <string>
#include <string_view>
#include <vector>

#include "api/people/api_key.h"

namespace seqsplit {

inline constexpr std::string_view kCredentialRegistryPrefix = "credential/";
inline constexpr int kCredentialSlotCount = 16;  // For each person and kind.

enum class CredentialKind : uint8_t { kSession, kProgramKey };

// Only a program key can be inactive. It keeps its slot, and authenticates nothing.
enum class CredentialState : uint8_t {
  kActive,
  kSuspended,    // Until the directory shows its account again, or the clock is corrected.
  kUnconfirmed,  // It is from a backup or a copy. Until an admin confirms its own ID.
};

struct Credential {
  CredentialKind kind = CredentialKind::kSession;
  CredentialState state = CredentialState::kActive;
  std::string secret_hash;
  std::string name;           // Of a program key; a session has its client's IP address.
  bool allows_admin = false;  // If false, it has the role "user", whatever its person's is.
  int64_t created_unix_ms = 0;
  int64_t expiry_unix_ms = 0;  // 0 for a program key.
  std::string account_registry_key;
  std::string registry_key;
  int64_t source_version = 0;      // Of its entry in the backup or copy that it is from, if any.
  int64_t account_end_unix_s = 0;  // The end date for which it is suspended, if any.

  std::string GetId() const;
  // Fails with kUnauthenticated, and names what enables the key.
  Status CheckIsActive() const;
  bool IsExpired(int64_t unix_ms) const { return expiry_unix_ms != 0 && unix_ms >= expiry_unix_ms; }
};

// What a client sends as its bearer key.
struct CredentialToken {
  std::string person_id;
  std::string secret;  // A result of GenerateApiKey.
};

std::string FormatCredentialToken(const CredentialToken& token);
std::optional<CredentialToken> ParseCredentialToken(const std::string& text);

// Returns the prefix of the registry keys of all the person's slots.
std::string GetCredentialPrefix(const std::string& person_id);

// Returns nothing for an empty slot.
std::optional<Credential> ParseCredential(const std::string& registry_key, std::string_view value);

WriteRegistryCall BuildCredentialWrite(const Credential& credential);

// What a slot that has or had a key from a backup or a copy knows of that key.
struct SlotOrigin {
  std::string credential_id;
  int64_t source_version = 0;  // As in Credential. 0 for any other slot.
};

SlotOrigin ParseSlotOrigin(std::string_view value);
// Returns the value of a slot that is empty for ParseCredential, and has `origin`.
std::string FormatEmptySlot(const SlotOrigin& origin);

// Returns the writes that end the sessions of `person`, and raise the state of their program keys
// to `state`. A suspended key keeps its first `account_end_unix_s` other than 0.
std::vector<WriteRegistryCall> BuildCredentialDeactivation(const RegistryReader& read_registry,
                                                           const Principal& person,
                                                           CredentialState state,
                                                           int64_t account_end_unix_s = 0);

// Returns the program keys of `person` that have `state`.
std::vector<Credential> ListProgramKeys(const RegistryReader& read_registry,
                                        const Principal& person, CredentialState state);

// Returns `account_key` as the holder of `credential`.
Principal ApplyCredential(Principal account_key, const Credential& credential);

// Fails with kUnauthenticated if the session or program key that `caller` used has been revoked.
Status CheckCredential(const RegistryReader& read_registry, const Principal& caller);

// Returns the unexpired credentials of `person` at `unix_ms`, in any state, oldest first. `entries`
// are the registry's under GetCredentialPrefix.
std::vector<Credential> ListCredentials(const RegistryEntries& entries, const Principal& person,
                                        CredentialKind kind, int64_t unix_ms);

// With kCredentialSlotCount of its kind, a session replaces the oldest, and a program key fails
// with kConflict.
Result<WriteRegistryCall> BuildCredentialCreation(const RegistryReader& read_registry,
                                                  const Principal& person, Credential credential);

// Fails with kNotFound unless `person` has a credential with `kind` and `id`.
Result<RegistryChange> BuildCredentialRevocation(const RegistryReader& read_registry,
                                                 const Principal& person, CredentialKind kind,
                                                 std::string_view id);

}  // namespace seqsplit
