#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "directory/ldap_connection.h"

namespace seqsplit {

// Returns the Unix time of a GeneralizedTime (RFC 4517, 3.3.13), or nothing if it is malformed.
std::optional<int64_t> ParseGeneralizedTime(const std::string& text);

// Returns the attributes that IsAccountDisabled reads.
std::vector<std::string> ListStatusAttributes();

// A lockout after wrong passwords does not count, because anybody can cause one. Fails with
// kUnavailable if the attributes do not decide it.
Result<bool> IsAccountDisabled(const LdapEntry& account, bool is_active_directory, int64_t unix_s);

}  // namespace seqsplit
