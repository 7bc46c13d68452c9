#pragma once

// People who sign in with a directory account, as pure functions of the registry.
//
// The one valid key of such a person is an account key: an API key entry that no bearer key
// matches. Their sessions and program keys name it. So a revocation, rotation, purge, restore or
// merge treats these people like all others, and ends or disables all their credentials at once.

#include <optional>
#include <span>
#include <vector>

#include "api/people/credentials.h"
#include "api/people/people.h"
#include "directory/directory_client.h"

namespace seqsplit {

// Returns the valid account keys.
std::vector<Principal> ListAccountKeys(const RegistryReader& read_registry);

// Creates, re-enables or updates the person of `account`, who may sign in. The last two writes are
// the account key and `session`. Fails with kPermissionDenied while a restore has disabled the key.
Result<RegistryChange> BuildSignIn(const RegistryReader& read_registry,
                                   const DirectoryConfiguration& configuration,
                                   const DirectoryAccount& account, const Credential& session);

// Replaces the key of the person with `rotation.key_id` by an account key, as a handover. Fails
// with kConflict if another person has `account`. The last write is the account key.
Result<RegistryChange> BuildAccountLink(const RegistryReader& read_registry,
                                        const DirectoryConfiguration& configuration,
                                        const DirectoryAccount& account, KeyRotation rotation);

// An account key, and what the directory now has under its ID.
struct AccountState {
  Principal key;
  std::optional<DirectoryAccount> account;
  // The account can be hidden instead of gone, or expired only by a wrong clock. And it has program
  // keys, which a revocation would destroy.
  bool needs_suspension = false;

  bool MaySignIn() const { return account && account->MaySignIn(); }
  bool IsAbsent() const { return !account || account->access == AccountAccess::kNoGroup; }
};

struct AccountChanges {
  std::vector<AccountState> changes;  // Revocations, suspensions, their ends, new names or roles.
  // Accounts that are absent or in no group, if they are so many that a fault is the likely cause.
  std::vector<AccountState> withheld_revocations;
  std::vector<AccountState> suspended_accounts;  // Before `changes`; absent ones also by them.
  std::set<std::string> problems;                // Of the checks that failed.
  int account_count = 0;                         // Without those that were suspended before.
};

// `read_registry` has the credentials. An unreadable group takes no access that it can have given.
// A suspension lasts while `peer_unix_s`, the latest clock of another node, is past the end date.
AccountChanges SelectAccountChanges(const RegistryReader& read_registry,
                                    const GroupVisibility& groups, std::vector<AccountState> states,
                                    int64_t peer_unix_s);

// Skips a key that is no longer valid.
RegistryChange BuildAccountChanges(const RegistryReader& read_registry,
                                   std::span<const AccountState> changes);

}  // namespace seqsplit
