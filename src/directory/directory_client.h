#pragma once

#include <optional>
#include <set>
#include <string>

#include "directory/directory_configuration.h"
#include "directory/ldap_connection.h"

namespace seqsplit {

enum class AccountAccess : uint8_t { kDisabled, kNoGroup, kUser, kAdmin };

struct DirectoryAccount {
  std::string id;  // The immutable ID's bytes in hexadecimal.
  std::string dn;
  std::string username;
  std::string display_name;
  AccountAccess access = AccountAccess::kNoGroup;
  bool are_admin_groups_readable = true;  // Set only for a sign-in.
  std::optional<int64_t> end_unix_s;
  bool is_expired = false;  // `access` is kDisabled only because a clock is past `end_unix_s`.

  bool MaySignIn() const { return access >= AccountAccess::kUser; }
};

// An account's absence from a group is evidence only if the group's members are readable.
struct GroupVisibility {
  std::set<std::string> problems;  // One message for each group whose members are unreadable.
  bool are_user_groups_readable = true;
  bool are_admin_groups_readable = true;
  // A hidden nested group of Active Directory leaves no trace, and some other servers present a
  // group with hidden members as empty.
  bool can_hide_members = false;
};

// Reads accounts over one connection. Calls block, and fail if the directory is unreachable or
// misconfigured. Used on one thread only.
class DirectoryClient {
 public:
  // Connects to `url` and binds as the service account. Fails with kUnauthenticated if the server
  // rejects that.
  static Result<DirectoryClient> Connect(const DirectoryConfiguration& configuration,
                                         const std::string& url, const std::stop_token& stop_token);

  // Fails unless the service account can read accounts under base_dn, with their status.
  Status CheckAccountVisibility();

  // Adds the result for each configured group to `visibility`.
  void CheckGroupVisibility(GroupVisibility& visibility);

  // Both return nothing unless exactly one account matches.
  Result<std::optional<DirectoryAccount>> FindAccountByUsername(const std::string& username);
  Result<std::optional<DirectoryAccount>> FindAccountById(const std::string& id);

  // Ends the service account's bind, so it must be the last call.
  Result<bool> VerifyPassword(const DirectoryAccount& account, const std::string& password) {
    return connection_.Bind(account.dn, password);
  }

 private:
  DirectoryClient(DirectoryConfiguration configuration, LdapConnection connection,
                  bool is_active_directory);

  Result<std::vector<LdapEntry>> SearchAccounts(const std::string& filter);
  Result<std::optional<DirectoryAccount>> FindAccount(const std::string& filter);
  Result<bool> IsMember(const LdapEntry& account, const std::vector<std::string>& group_dns);
  Result<bool> IsGroupEmpty(const std::string& group_dn);

  DirectoryConfiguration configuration_;  // With the defaults of its attribute names.
  LdapConnection connection_;
  bool is_active_directory_;
};

}  // namespace seqsplit
