#include "directory/directory_client.h"

#include <fmt/chrono.h>
#include <strings.h>

#include <algorithm>
#include <charconv>
#include <ctime>

#include "base/bytes.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

constexpr const char* kActiveDirectoryCapability = "1.2.840.113556.1.4.800";
constexpr const char* kNestedMemberOfAttribute = "memberOf:1.2.840.113556.1.4.1941:";
constexpr size_t kMaxNameBytes = 200;

// Returns 0 for an absent attribute.
int64_t ReadInteger(const LdapEntry& entry, const std::string& name) {
  const std::string& text = entry.GetValue(name);
  int64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return value;
}

// A lockout after wrong passwords does not count, because anybody can cause one.
bool IsDisabled(const LdapEntry& entry) {
  constexpr int64_t kAccountDisableFlag = 2;
  constexpr int64_t kWindowsTicksPerSecond = 10'000'000;
  constexpr int64_t kWindowsEpochUnixS = -11'644'473'600;
  constexpr int64_t kSecondsPerDay = 86'400;
  const std::time_t unix_s = std::time(nullptr);
  const int64_t expiry_ticks = ReadInteger(entry, "accountExpires");
  const int64_t expiry_day = ReadInteger(entry, "shadowExpire");
  const std::string& end_time = entry.GetValue("pwdEndTime");
  return (ReadInteger(entry, "userAccountControl") & kAccountDisableFlag) != 0 ||
         (expiry_ticks > 0 &&
          expiry_ticks / kWindowsTicksPerSecond + kWindowsEpochUnixS <= unix_s) ||
         (expiry_day > 0 && expiry_day <= unix_s / kSecondsPerDay) ||
         (!end_time.empty() && end_time <= fmt::format("{:%Y%m%d%H%M%S}Z", fmt::gmtime(unix_s))) ||
         entry.GetValue("pwdAccountLockedTime").starts_with("00000101") ||
         strcasecmp(entry.GetValue("nsAccountLock").c_str(), "true") == 0;
}

std::string ReadName(const LdapEntry& entry, const std::string& attribute) {
  return ReplaceInvalidUtf8(entry.GetValue(attribute).substr(0, kMaxNameBytes));
}

}  // namespace

DirectoryClient::DirectoryClient(DirectoryConfiguration configuration, LdapConnection connection,
                                 bool is_active_directory)
    : configuration_(std::move(configuration)),
      connection_(std::move(connection)),
      is_active_directory_(is_active_directory) {
  if (configuration_.username_attribute.empty())
    configuration_.username_attribute = is_active_directory ? "sAMAccountName" : "uid";
  if (configuration_.id_attribute.empty())
    configuration_.id_attribute = is_active_directory ? "objectGUID" : "entryUUID";
}

Result<DirectoryClient> DirectoryClient::Connect(const DirectoryConfiguration& configuration,
                                                 const std::string& url,
                                                 const std::stop_token& stop_token) {
  SEQSPLIT_ASSIGN_OR_RETURN(LdapConnection connection,
                            LdapConnection::Open(url, configuration.ca_certificates, stop_token));
  if (!configuration.bind_dn.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_bound,
                              connection.Bind(configuration.bind_dn, configuration.bind_password));
    if (!is_bound) {
      return MakeError(ErrorCode::kUnavailable, "{} rejects bind_dn {:?} or its password.", url,
                       configuration.bind_dn);
    }
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<LdapEntry> roots,
                            connection.Search({.attributes = {"supportedCapabilities"}}));
  const bool is_active_directory =
      !roots.empty() && std::ranges::count(roots.front().values.at("supportedCapabilities"),
                                           kActiveDirectoryCapability) > 0;
  return DirectoryClient(configuration, std::move(connection), is_active_directory);
}

Status DirectoryClient::CheckVisibility() {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<LdapEntry> accounts,
                            SearchAccounts(fmt::format("({}=*)", configuration_.id_attribute)));
  if (accounts.empty()) {
    return MakeError(ErrorCode::kUnavailable,
                     "No account with the attributes {} and {} is readable under base_dn {:?}.",
                     configuration_.username_attribute, configuration_.id_attribute,
                     configuration_.base_dn);
  }
  // Only groups of these two classes can be empty.
  constexpr const char* kGroupFilter =
      "(|(member=*)(uniqueMember=*)(objectClass=group)(objectClass=posixGroup))";
  for (const auto* group_dns : {&configuration_.user_groups, &configuration_.admin_groups}) {
    for (const std::string& group_dn : *group_dns) {
      SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<LdapEntry> groups,
                                connection_.Search({.base_dn = group_dn, .filter = kGroupFilter}));
      if (!groups.empty()) continue;
      return MakeError(ErrorCode::kUnavailable, "{:?} is not a group with readable members.",
                       group_dn);
    }
  }
  return {};
}

Result<std::optional<DirectoryAccount>> DirectoryClient::FindAccountByUsername(
    const std::string& username) {
  const std::string& attribute = configuration_.username_attribute;
  if (!is_active_directory_) return FindAccount(FormatEqualityFilter(attribute, username));
  // Windows also accepts DOMAIN\name and name@domain.
  const std::string short_name = username.substr(username.find('\\') + 1);
  if (short_name.empty()) return std::nullopt;
  return FindAccount(fmt::format("(|{}{})", FormatEqualityFilter(attribute, short_name),
                                 FormatEqualityFilter("userPrincipalName", username)));
}

Result<std::optional<DirectoryAccount>> DirectoryClient::FindAccountById(const std::string& id) {
  return FindAccount(FormatEqualityFilter(configuration_.id_attribute, DecodeHex(id).value_or(id)));
}

Result<std::vector<LdapEntry>> DirectoryClient::SearchAccounts(const std::string& filter) {
  return connection_.Search(
      {.base_dn = configuration_.base_dn,
       .includes_subtree = true,
       .filter = fmt::format("(&{}({}=*){})", filter, configuration_.username_attribute,
                             is_active_directory_ ? "(objectCategory=person)" : ""),
       .attributes = {configuration_.id_attribute, configuration_.username_attribute, "displayName",
                      "cn", "uid", "userAccountControl", "accountExpires", "shadowExpire",
                      "pwdEndTime", "pwdAccountLockedTime", "nsAccountLock"},
       .max_entry_count = 2});
}

Result<std::optional<DirectoryAccount>> DirectoryClient::FindAccount(const std::string& filter) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<LdapEntry> entries, SearchAccounts(filter));
  if (entries.size() != 1) return std::nullopt;
  const LdapEntry& entry = entries.front();
  DirectoryAccount account{.id = EncodeHex(entry.GetValue(configuration_.id_attribute)),
                           .dn = entry.dn,
                           .username = ReadName(entry, configuration_.username_attribute),
                           .display_name = ReadName(entry, "displayName"),
                           .access = AccountAccess::kDisabled};
  if (account.id.empty() || account.username.empty()) {
    return MakeError(ErrorCode::kUnavailable, "The attribute {} or {} of {:?} is not readable.",
                     configuration_.id_attribute, configuration_.username_attribute, entry.dn);
  }
  if (account.display_name.empty()) account.display_name = ReadName(entry, "cn");
  if (account.display_name.empty()) account.display_name = account.username;
  if (IsDisabled(entry)) return account;
  account.access = AccountAccess::kAdmin;
  SEQSPLIT_ASSIGN_OR_RETURN(const bool is_admin, IsMember(entry, configuration_.admin_groups));
  if (is_admin) return account;
  SEQSPLIT_ASSIGN_OR_RETURN(const bool is_user, IsMember(entry, configuration_.user_groups));
  account.access = is_user ? AccountAccess::kUser : AccountAccess::kNoGroup;
  return account;
}

Result<bool> DirectoryClient::IsMember(const LdapEntry& account,
                                       const std::vector<std::string>& group_dns) {
  for (const std::string& group_dn : group_dns) {
    SEQSPLIT_ASSIGN_OR_RETURN(const LdapSearch search, BuildMembershipSearch(account, group_dn));
    SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<LdapEntry> matches, connection_.Search(search));
    if (!matches.empty()) return true;
  }
  return false;
}

// The server evaluates the membership, because only it has the rules for comparing two DNs.
Result<LdapSearch> DirectoryClient::BuildMembershipSearch(const LdapEntry& account,
                                                          const std::string& group_dn) {
  if (!is_active_directory_) {
    const std::string& uid = account.GetValue("uid");
    return LdapSearch{
        .base_dn = group_dn,
        .filter = fmt::format("(|{}{}{})", FormatEqualityFilter("member", account.dn),
                              FormatEqualityFilter("uniqueMember", account.dn),
                              uid.empty() ? "" : FormatEqualityFilter("memberUid", uid))};
  }
  // memberOf omits an account's primary group, which is usually Domain Users.
  if (!primary_group_ids_.contains(group_dn)) {
    SEQSPLIT_ASSIGN_OR_RETURN(
        const std::vector<LdapEntry> groups,
        connection_.Search({.base_dn = group_dn, .attributes = {"primaryGroupToken"}}));
    primary_group_ids_[group_dn] = groups.empty() ? 0 : ReadInteger(groups[0], "primaryGroupToken");
  }
  return LdapSearch{.base_dn = account.dn,
                    .filter = fmt::format("(|{}(primaryGroupID={}))",
                                          FormatEqualityFilter(kNestedMemberOfAttribute, group_dn),
                                          primary_group_ids_[group_dn])};
}

}  // namespace seqsplit
