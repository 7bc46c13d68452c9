#pragma once

#include <string>

namespace seqsplit {

// The registry entry holds the ID of the valid API key of `principal`. Its value is empty after a
// revocation, and it is absent until the first revocation or rotation.
inline std::string FormatCurrentKeyRegistryKey(const std::string& principal) {
  return "current_key/" + principal;
}

}  // namespace seqsplit
