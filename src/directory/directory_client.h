#pragma once

#include <optional>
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

  bool MaySignIn() const { return access >= AccountAccess::kUser; }
};

// Reads accounts over one connection. Calls block, and fail with kUnavailable if the directory is
// unreachable or misconfigured. Used on one thread only.
class DirectoryClient {
 public:
  // Connects to `url` and binds as the service account.
  static Result<DirectoryClient> Connect(const DirectoryConfiguration& configuration,
                                         const std::string& url, const std::stop_token& stop_token);

  // Fails unless the service account can read an account under base_dn, and each group's members.
  Status CheckVisibility();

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
  Result<LdapSearch> BuildMembershipSearch(const LdapEntry& account, const std::string& group_dn);

  DirectoryConfiguration configuration_;  // With the defaults of its attribute names.
  LdapConnection connection_;
  bool is_active_directory_;
  std::map<std::string, int64_t> primary_group_ids_;  // By the group's DN.
};

}  // namespace seqsplit
