#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "directory/ldap_connection.h"

namespace seqsplit {

// Returns the Unix time of a GeneralizedTime (RFC 4517, 3.3.13), or nothing if it is malformed.
std::optional<int64_t> ParseGeneralizedTime(const std::string& text);

// Returns the attributes that ReadAccountStatus reads.
std::vector<std::string> ListStatusAttributes();

enum class AccountValidity : uint8_t { kValid, kExpired, kDisabled };

struct AccountStatus {
  AccountValidity validity = AccountValidity::kValid;
  std::optional<int64_t> end_unix_s;  // The earliest of its end dates.
};

// Only kExpired depends on `unix_s`. A lockout after wrong passwords does not count, because
// anybody can cause one. Fails with kUnavailable if the attributes do not decide the validity.
Result<AccountStatus> ReadAccountStatus(const LdapEntry& account, bool is_active_directory,
                                        int64_t unix_s);

}  // namespace seqsplit
