#pragma once

#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

struct ldap;

namespace seqsplit {

// True for ldaps://HOST[:PORT] and ldap://HOST[:PORT].
bool IsLdapUrl(const std::string& url);

// Returns "(ATTRIBUTE=VALUE)", with any bytes of `value` escaped as in RFC 4515.
std::string FormatEqualityFilter(std::string_view attribute, std::string value);

struct LdapSearch {
  std::string base_dn;
  bool includes_subtree = false;
  std::string filter = "(objectClass=*)";
  std::vector<std::string> attributes;
  int max_entry_count = 1;
};

struct LdapEntry {
  std::string dn;
  // By the names in LdapSearch::attributes. An absent attribute has one empty value.
  std::map<std::string, std::vector<std::string>> values;

  const std::string& GetValue(const std::string& name) const { return values.at(name).front(); }
  std::optional<int64_t> GetInteger(const std::string& name) const;
};

// A connection with TLS, whose certificate and host name are verified. Each call blocks for at most
// 5 s after name resolution, and fails with kUnavailable. Used on one thread only.
class LdapConnection {
 public:
  // An ldap:// URL uses StartTLS. Empty `ca_certificates` select the system's. A stop request fails
  // the running call and all later ones.
  static Result<LdapConnection> Open(const std::string& url, const std::string& ca_certificates,
                                     const std::stop_token& stop_token);

  // Returns whether the server accepts `password`, which it is not asked for an empty one.
  Result<bool> Bind(const std::string& dn, std::string password);

  // Fails with kNotFound if the base is absent or hidden. Follows no referral.
  Result<std::vector<LdapEntry>> Search(LdapSearch search);

 private:
  class SocketWatchdog;

  Status ConfigureTls(const std::string& ca_certificates);
  std::unexpected<Error> MakeLdapError(std::string_view operation, int result_code) const;

  std::string url_;
  std::shared_ptr<SocketWatchdog> watchdog_;  // Also bounds the destruction of `handle_`.
  std::shared_ptr<ldap> handle_;
};

}  // namespace seqsplit
