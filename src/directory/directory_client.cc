#include "directory/directory_client.h"

#include <algorithm>
#include <ctime>

#include "base/bytes.h"
#include "directory/account_status.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

constexpr const char* kActiveDirectoryCapability = "1.2.840.113556.1.4.800";
constexpr const char* kNestedMemberOfAttribute = "memberOf:1.2.840.113556.1.4.1941:";
constexpr const char* kNestedMemberAttribute = "member:1.2.840.113556.1.4.1941:";
constexpr size_t kMaxNameBytes = 200;

// The server evaluates the membership, because only it has the rules for comparing two DNs.
LdapSearch BuildDirectMembershipSearch(const LdapEntry& account, const std::string& group_dn) {
  std::string filters =
      FormatEqualityFilter("member", account.dn) + FormatEqualityFilter("uniqueMember", account.dn);
  for (const std::string& uid : account.values.at("uid")) {
    if (!uid.empty()) filters += FormatEqualityFilter("memberUid", uid);
  }
  return {.base_dn = group_dn, .filter = fmt::format("(|{})", filters)};
}

// Active Directory presents a hidden attribute as absent, so both sides of the link are searched.
// Neither has the primary group, whose SID is the account's with another last 32-bit number.
Result<std::vector<LdapSearch>> BuildNestedMembershipSearches(const LdapEntry& account,
                                                              const std::string& group_dn) {
  constexpr size_t kRelativeIdByteCount = 4;
  std::string sid = account.GetValue("objectSid");
  const std::optional<int64_t> primary_group_id = account.GetInteger("primaryGroupID");
  if (sid.size() < kRelativeIdByteCount || !primary_group_id) {
    return MakeError(ErrorCode::kUnavailable,
                     "The service account cannot read objectSid or primaryGroupID of {:?}.",
                     account.dn);
  }
  for (size_t index = 0; index < kRelativeIdByteCount; ++index)
    sid[sid.size() - kRelativeIdByteCount + index] =
        static_cast<char>(*primary_group_id >> 8 * index);
  const std::string member_filter = FormatEqualityFilter(kNestedMemberOfAttribute, group_dn);
  return std::vector<LdapSearch>{
      {.base_dn = account.dn, .filter = member_filter},
      {.base_dn = fmt::format("<SID={}>", EncodeHex(sid)),
       .filter = fmt::format("(|{}{})", FormatEqualityFilter("distinguishedName", group_dn),
                             member_filter)},
      {.base_dn = group_dn, .filter = FormatEqualityFilter(kNestedMemberAttribute, account.dn)}};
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
      return MakeError(ErrorCode::kUnauthenticated, "{} rejects bind_dn {:?} or its password.", url,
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

Status DirectoryClient::CheckAccountVisibility() {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<LdapEntry> accounts,
                            SearchAccounts(fmt::format("({}=*)", configuration_.id_attribute)));
  if (accounts.empty()) {
    return MakeError(ErrorCode::kUnavailable,
                     "No account with the attributes {} and {} is readable under base_dn {:?}.",
                     configuration_.username_attribute, configuration_.id_attribute,
                     configuration_.base_dn);
  }
  if (!is_active_directory_) return {};
  // The service account can always read its own status, so that takes a second account.
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<LdapEntry> readable_accounts,
                            SearchAccounts("(userAccountControl=*)"));
  if (readable_accounts.size() == accounts.size()) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "The service account cannot read userAccountControl under base_dn {:?}, so it "
                   "would miss disabled accounts.",
                   configuration_.base_dn);
}

// Fails unless the group's members are readable.
Result<bool> DirectoryClient::IsGroupEmpty(const std::string& group_dn) {
  // An Active Directory group does not list the accounts whose primary group it is.
  const char* member_filter =
      is_active_directory_ ? "(objectClass=group)" : "(|(member=*)(uniqueMember=*)(memberUid=*))";
  // A test of an unreadable attribute is Undefined, and so is its negation (RFC 4511, 4.5.1.7).
  constexpr const char* kEmptyGroupFilter =
      "(|(&(objectClass=posixGroup)(!(memberUid=*))(!(member=*)))"
      "(&(objectClass=groupOfUniqueNames)(!(uniqueMember=*)))"
      "(&(|(objectClass=groupOfNames)(objectClass=groupOfMembers)(objectClass=groupOfEntries)"
      "(objectClass=group))(!(member=*))))";
  for (const bool is_empty : {false, true}) {
    SEQSPLIT_ASSIGN_OR_RETURN(
        const std::vector<LdapEntry> groups,
        connection_.Search(
            {.base_dn = group_dn, .filter = is_empty ? kEmptyGroupFilter : member_filter}));
    if (!groups.empty()) return is_empty;
  }
  return MakeError(ErrorCode::kUnavailable, "{:?} is not a group with readable members.", group_dn);
}

void DirectoryClient::CheckGroupVisibility(GroupVisibility& visibility) {
  const auto check_groups = [&](const std::vector<std::string>& group_dns, bool& are_readable) {
    for (const std::string& group_dn : group_dns) {
      const Result<bool> is_empty = IsGroupEmpty(group_dn);
      visibility.can_hide_members |= is_active_directory_ || is_empty.value_or(false);
      if (is_empty.has_value()) continue;
      are_readable = false;
      visibility.problems.insert(is_empty.error().message);
    }
  };
  check_groups(configuration_.user_groups, visibility.are_user_groups_readable);
  check_groups(configuration_.admin_groups, visibility.are_admin_groups_readable);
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
  std::vector<std::string> attributes = ListStatusAttributes();
  attributes.insert(attributes.end(),
                    {configuration_.id_attribute, configuration_.username_attribute, "displayName",
                     "cn", "uid", "objectSid", "primaryGroupID"});
  return connection_.Search(
      {.base_dn = configuration_.base_dn,
       .includes_subtree = true,
       .filter = fmt::format("(&{}({}=*){})", filter, configuration_.username_attribute,
                             is_active_directory_ ? "(objectCategory=person)" : ""),
       .attributes = std::move(attributes),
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
  SEQSPLIT_ASSIGN_OR_RETURN(const AccountStatus status,
                            ReadAccountStatus(entry, is_active_directory_, std::time(nullptr)));
  account.end_unix_s = status.end_unix_s;
  account.is_expired = status.validity == AccountValidity::kExpired;
  if (status.validity != AccountValidity::kValid) return account;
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
    std::vector searches = {BuildDirectMembershipSearch(account, group_dn)};
    if (is_active_directory_) {
      SEQSPLIT_ASSIGN_OR_RETURN(searches, BuildNestedMembershipSearches(account, group_dn));
    }
    for (const LdapSearch& search : searches) {
      const Result<std::vector<LdapEntry>> matches = connection_.Search(search);
      // CheckGroupVisibility reports an absent group.
      if (!matches && matches.error().code == ErrorCode::kNotFound && search.base_dn == group_dn)
        continue;
      if (!matches) return std::unexpected(matches.error());
      if (!matches->empty()) return true;
    }
  }
  return false;
}

}  // namespace seqsplit
