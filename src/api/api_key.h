#pragma once

// API keys. The registry holds only their hashes, one entry a key; deleting the entry revokes it.

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/client_call.h"

namespace seqsplit {

inline constexpr std::string_view kApiKeyRegistryPrefix = "api_key/";

// The holder of one key.
struct Principal {
  std::string id;  // "key_" and 16 hexadecimal digits. Owns records and cached context.
  std::string name;
  bool is_admin = false;
};

// Returns {"id", "name", "admin"}.
nlohmann::json FormatPrincipalJson(const Principal& principal);

// Returns "sk-" and 192 random bits in hexadecimal.
std::string GenerateApiKey();

// Returns the SHA-256 digest in hexadecimal. Keys are random, so they need no salt or stretching.
std::string HashApiKey(std::string_view api_key);

// Returns the key of the registry entry for the API key with this hash.
std::string GetApiKeyRegistryKey(std::string_view api_key_hash);

// Returns the write that makes the API key with this hash valid.
WriteRegistryCall BuildApiKeyEntry(std::string_view api_key_hash, std::string_view name,
                                   bool is_admin);

// Decodes the value that BuildApiKeyEntry wrote. Returns nothing if `value` is malformed.
std::optional<Principal> ParseApiKeyEntry(std::string_view value);

}  // namespace seqsplit
