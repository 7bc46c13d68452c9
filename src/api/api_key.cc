#include "api/api_key.h"

#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/json_fields.h"

namespace seqsplit {

nlohmann::json FormatPrincipalJson(const Principal& principal) {
  return {{"id", principal.id}, {"name", principal.name}, {"admin", principal.is_admin}};
}

std::string GenerateApiKey() { return "sk-" + EncodeHex(GenerateRandomBytes(24)); }

std::string HashApiKey(std::string_view api_key) { return EncodeHex(ComputeSha256(api_key)); }

std::string GetApiKeyRegistryKey(std::string_view api_key_hash) {
  return fmt::format("{}{}", kApiKeyRegistryPrefix, api_key_hash);
}

WriteRegistryCall BuildApiKeyEntry(std::string_view api_key_hash, std::string_view name,
                                   bool is_admin) {
  const Principal principal{.id = fmt::format("key_{}", api_key_hash.substr(0, 16)),
                            .name = std::string(name),
                            .is_admin = is_admin};
  return {.key = GetApiKeyRegistryKey(api_key_hash),
          .value = FormatPrincipalJson(principal).dump()};
}

std::optional<Principal> ParseApiKeyEntry(std::string_view value) {
  const nlohmann::json json = nlohmann::json::parse(value, nullptr, /*allow_exceptions=*/false);
  const JsonFields fields(json, "API key entry");
  const Principal principal{.id = fields.Get<std::string>("id"),
                            .name = fields.Get<std::string>("name"),
                            .is_admin = fields.Get<bool>("admin")};
  return fields.GetStatus() ? std::optional(principal) : std::nullopt;
}

}  // namespace seqsplit
