#include "api/people/directory_people.h"

#include <algorithm>
#include <cstring>
#include <nlohmann/json.hpp>

namespace seqsplit {
namespace {

// The hash of a bearer key has 64 digits, so none finds the entry of an account key.
constexpr size_t kAccountKeyDigitCount = 32;
constexpr size_t kMinWithheldRevocationCount = 3;

std::string DeriveAccountKeyHash(const std::string& seed) {
  return HashApiKey(seed).substr(0, kAccountKeyDigitCount);
}

std::string DeriveFirstKeyHash(const std::string& account_id, int person_index) {
  return DeriveAccountKeyHash(fmt::format("{}/{}", account_id, person_index));
}

Principal ApplyAccount(Principal key, const DirectoryAccount& account) {
  key.name = account.display_name;
  key.role = account.access == AccountAccess::kAdmin ? Role::kAdmin : Role::kUser;
  key.directory.account_id = account.id;
  key.directory.username = account.username;
  return key;
}

WriteRegistryCall BuildKeyWrite(const Principal& key) {
  return {key.registry_key, SerializeApiKeyEntry(key)};
}

// Links the key in the last write of `change` to `account`, and returns it.
Principal LinkLastKey(const DirectoryConfiguration& configuration, const DirectoryAccount& account,
                      RegistryChange& change) {
  WriteRegistryCall& write = change.writes.back();
  Principal key = ApplyAccount(ParseApiKeyEntry(write.key, write.value.value()).value(), account);
  key.directory.fingerprint = configuration.ComputeFingerprint();
  write = BuildKeyWrite(key);
  return key;
}

// Parses only the entries that contain `account_id`, because it runs on the core's thread.
std::optional<Principal> FindValidKey(const RegistryReader& read_registry,
                                      const std::string& key_prefix,
                                      const std::string& account_id) {
  for (const auto& [registry_key, value] : read_registry(key_prefix)) {
    if (memmem(value.data(), value.size(), account_id.data(), account_id.size()) == nullptr)
      continue;
    std::optional<Principal> key = ParseApiKeyEntry(registry_key, value);
    if (key && key->directory.account_id == account_id &&
        !IsKeySuperseded(*key, read_registry(GetCurrentKeyRegistryKey(*key))))
      return key;
  }
  return std::nullopt;
}

// Returns the latest key, valid or revoked, of the person who is linked to `account_id`.
std::optional<Principal> FindLatestKey(const RegistryReader& read_registry,
                                       const std::string& account_id) {
  // Most people still have their first key, which saves the scan of all keys.
  for (const std::string& hash_prefix : {DeriveFirstKeyHash(account_id, 0), std::string()}) {
    if (auto key = FindValidKey(read_registry, GetApiKeyRegistryKey(hash_prefix), account_id))
      return key;
  }
  const auto has_account_id = [&](const auto& entry) { return entry.second.contains(account_id); };
  if (std::ranges::none_of(read_registry(std::string(kRevokedKeyPrefix)), has_account_id))
    return std::nullopt;
  for (const Person& person : ListPeople(read_registry)) {
    if (person.keys.back().directory.account_id == account_id) return person.keys.back();
  }
  return std::nullopt;
}

// The person's ID derives from the account's, so two clusters that are merged later create the same
// person. A purged or unlinked person keeps their ID, and the account then gets the next one.
Result<RegistryChange> BuildPersonCreation(const RegistryReader& read_registry,
                                           const DirectoryAccount& account) {
  for (int index = 0;; ++index) {
    const std::string hash = DeriveFirstKeyHash(account.id, index);
    const std::string registry_key = GetApiKeyRegistryKey(hash);
    if (read_registry(registry_key).empty() &&
        read_registry(std::string(kDeletedKeyPrefix) + registry_key).empty())
      return BuildKeyCreation(read_registry, {}, hash);
  }
}

// `role` is from the last check that could read the groups.
AccountAccess RetainUnreadableAccess(AccountAccess access, Role role,
                                     const GroupVisibility& groups) {
  if (access == AccountAccess::kDisabled) return access;
  if (role == Role::kAdmin && !groups.are_admin_groups_readable) return AccountAccess::kAdmin;
  return groups.are_user_groups_readable ? access : std::max(access, AccountAccess::kUser);
}

// An end date that precedes a key's creation was set to disable the account, whatever the clock.
bool NeedsSuspension(const RegistryReader& read_registry, const GroupVisibility& groups,
                     const AccountState& state) {
  const std::vector<Credential> keys =
      ListCredentials(read_registry(GetCredentialPrefix(state.key.id)), state.key,
                      CredentialKind::kProgramKey, /*unix_ms=*/0);
  if (keys.empty()) return false;
  if (!state.account) return true;
  if (state.account->is_expired)
    return keys.front().created_unix_ms / 1000 < state.account->end_unix_s.value_or(0);
  return state.IsAbsent() && (groups.can_hide_members || !groups.problems.empty());
}

std::vector<WriteRegistryCall> BuildSuspension(const RegistryReader& read_registry,
                                               const AccountState& state) {
  const bool is_expired = state.account && state.account->is_expired;
  return BuildCredentialDeactivation(read_registry, state.key, CredentialState::kSuspended,
                                     is_expired ? state.account->end_unix_s.value_or(0) : 0);
}

// With the end date of the suspension, only a clock has changed. With another one, the account was
// enabled again, which restores no key.
WriteRegistryCall BuildSuspensionEnd(Credential program_key, const DirectoryAccount& account) {
  if (program_key.account_end_unix_s != 0 && program_key.account_end_unix_s != account.end_unix_s)
    return {program_key.registry_key, ""};
  program_key.state = CredentialState::kActive;
  return BuildCredentialWrite(program_key);
}

}  // namespace

std::vector<Principal> ListAccountKeys(const RegistryReader& read_registry) {
  std::vector<Principal> keys;
  for (const Person& person : ListPeople(read_registry)) {
    if (person.HasValidKey() && person.keys.back().HasDirectoryAccount())
      keys.push_back(person.keys.back());
  }
  return keys;
}

Result<RegistryChange> BuildSignIn(const RegistryReader& read_registry,
                                   const DirectoryConfiguration& configuration,
                                   const DirectoryAccount& account, const Credential& session) {
  const std::optional<Principal> latest = FindLatestKey(read_registry, account.id);
  RegistryChange change;
  if (!latest) {
    SEQSPLIT_ASSIGN_OR_RETURN(change, BuildPersonCreation(read_registry, account));
  } else if (latest->registry_key.starts_with(kRevokedKeyPrefix)) {
    const KeyRotation rotation{.key_id = latest->key_id,
                               .api_key_hash = DeriveAccountKeyHash(session.secret_hash),
                               .expected_rotation_count = latest->rotation_count,
                               .caller = *latest};
    SEQSPLIT_ASSIGN_OR_RETURN(change, BuildKeyRotation(read_registry, rotation));
  } else if (latest->is_disabled) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "This person was restored from a backup or a copy, and can sign in once an "
                     "administrator has run `seqsplit keys confirm {}`.",
                     latest->key_id);
  } else {
    change.writes.push_back(BuildKeyWrite(*latest));
  }
  DirectoryAccount linked_account = account;
  if (!account.are_admin_groups_readable && latest && latest->role == Role::kAdmin &&
      !latest->registry_key.starts_with(kRevokedKeyPrefix))
    linked_account.access = AccountAccess::kAdmin;
  Principal key = LinkLastKey(configuration, linked_account, change);
  // An admin who selects the server decides who has this account, so the person is notified.
  if (latest && latest->directory.fingerprint != key.directory.fingerprint) {
    key.record_handover = {.count = key.record_handover.count + 1,
                           .unix_ms = session.created_unix_ms,
                           .admin_person_id = configuration.admin_person_id};
    change.writes.back() = BuildKeyWrite(key);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(WriteRegistryCall write,
                            BuildCredentialCreation(read_registry, key, session));
  change.writes.push_back(std::move(write));
  return change;
}

Result<RegistryChange> BuildAccountLink(const RegistryReader& read_registry,
                                        const DirectoryConfiguration& configuration,
                                        const DirectoryAccount& account, KeyRotation rotation) {
  const std::vector<Person> people = ListPeople(read_registry);
  SEQSPLIT_ASSIGN_OR_RETURN(const Person person, FindPerson(people, rotation.key_id));
  const Principal& key = person.keys.back();
  const std::optional<Principal> holder = FindLatestKey(read_registry, account.id);
  if (holder && holder->id != key.id) {
    return MakeError(ErrorCode::kConflict,
                     "This account already belongs to the person {0}. Delete that person and their "
                     "records with `seqsplit people purge {0}`, or unlink them with `seqsplit keys "
                     "rotate {0} --hand-over-records`.",
                     holder->id);
  }
  if (holder && person.HasValidKey()) return RegistryChange{.writes = {BuildKeyWrite(key)}};
  SEQSPLIT_RETURN_IF_ERROR(CheckAnotherAdminRemains(people, person));
  rotation.api_key_hash = DeriveAccountKeyHash(rotation.api_key_hash);
  rotation.expected_rotation_count = key.rotation_count;
  rotation.hands_over_records = true;
  SEQSPLIT_ASSIGN_OR_RETURN(RegistryChange change, BuildKeyRotation(read_registry, rotation));
  LinkLastKey(configuration, account, change);
  return change;
}

AccountChanges SelectAccountChanges(const RegistryReader& read_registry,
                                    const GroupVisibility& groups, std::vector<AccountState> states,
                                    int64_t peer_unix_s) {
  AccountChanges result{.problems = groups.problems};
  std::vector<AccountState>& absent = result.withheld_revocations;
  for (AccountState& state : states) {
    const Principal& key = state.key;
    const bool is_suspended =
        !ListProgramKeys(read_registry, key, CredentialState::kSuspended).empty();
    if (is_suspended && state.MaySignIn() &&
        state.account->end_unix_s.value_or(INT64_MAX) <= peer_unix_s) {
      state.account->access = AccountAccess::kDisabled;
      state.account->is_expired = true;
    }
    if (state.account && !is_suspended)
      state.account->access = RetainUnreadableAccess(state.account->access, key.role, groups);
    state.needs_suspension = NeedsSuspension(read_registry, groups, state);
    if (state.needs_suspension && BuildSuspension(read_registry, state).empty()) {
      result.suspended_accounts.push_back(state);
      continue;
    }
    ++result.account_count;
    if (state.IsAbsent()) {
      absent.push_back(state);
    } else if (!state.MaySignIn() || is_suspended ||
               FormatPrincipalJson(ApplyAccount(key, state.account.value())) !=
                   FormatPrincipalJson(key)) {
      result.changes.push_back(state);
    }
  }
  if (absent.size() < kMinWithheldRevocationCount ||
      2 * std::ssize(absent) <= result.account_count) {
    std::ranges::copy_if(absent, std::back_inserter(result.suspended_accounts),
                         &AccountState::needs_suspension);
    std::ranges::move(absent, std::back_inserter(result.changes));
    absent.clear();
  }
  return result;
}

RegistryChange BuildAccountChanges(const RegistryReader& read_registry,
                                   std::span<const AccountState> changes) {
  RegistryChange change;
  for (const AccountState& state : changes) {
    const std::optional<Principal> key =
        FindValidKey(read_registry, state.key.registry_key, state.key.directory.account_id);
    if (!key) continue;
    if (state.MaySignIn()) {
      change.writes.push_back(BuildKeyWrite(ApplyAccount(*key, state.account.value())));
      for (const Credential& program_key :
           ListProgramKeys(read_registry, *key, CredentialState::kSuspended))
        change.writes.push_back(BuildSuspensionEnd(program_key, state.account.value()));
    } else if (state.needs_suspension) {
      std::ranges::move(BuildSuspension(read_registry, state), std::back_inserter(change.writes));
    } else {
      std::ranges::move(BuildUncheckedRevocation(*key).writes, std::back_inserter(change.writes));
    }
  }
  return change;
}

}  // namespace seqsplit
