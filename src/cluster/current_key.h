#pragma once

#include <string>
#include <string_view>

namespace seqsplit {

// Followed by the hash of an API key. The value is a JSON object; see api/people/api_key.h.
inline constexpr std::string_view kApiKeyRegistryPrefix = "api_key/";

// The registry entry holds the ID of the valid API key of `principal`. Its value is empty after a
// revocation, and it is absent until the first revocation or rotation.
inline std::string FormatCurrentKeyRegistryKey(const std::string& principal) {
  return "current_key/" + principal;
}

}  // namespace seqsplit
