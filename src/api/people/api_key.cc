#include "api/people/api_key.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/json_fields.h"
#include "cluster/library_keys.h"

namespace seqsplit {
namespace {

constexpr size_t kApiKeyByteCount = 24;
constexpr std::array<std::string_view, 3> kRoleNames = {"user", "admin", "metrics"};

}  // namespace

std::optional<Role> ParseRole(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  if (found == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(found - kRoleNames.begin());
}

bool Principal::CanReadRecord(std::string_view api_metadata) const {
  if (GetRecordRotation() == 0) return true;
  const auto metadata = nlohmann::json::parse(api_metadata, nullptr, /*allow_exceptions=*/false);
  return metadata.is_object() &&
         metadata.value("first_readable_rotation", 0) == first_readable_rotation;
}

std::string Principal::GetCacheScope() const {
  const std::string scope = GetEmbeddingScope();
  return scope == id ? "" : scope;
}

std::string Principal::GetEmbeddingScope() const {
  if (!context_matter_id.empty()) return GetMatterScope(context_matter_id);
  return group.empty() ? GetPrivateScope() : "group/" + group;
}

std::string Principal::GetPrivateScope() const {
  if (!matter_id.empty()) return matter_id;
  return first_readable_rotation == 0 ? id : id + "/" + std::to_string(first_readable_rotation);
}

nlohmann::json FormatPrincipalJson(const Principal& principal) {
  const RecordHandoverNotice& handover = principal.record_handover;
  nlohmann::json json = {
      {"id", principal.key_id},
      {"person_id", principal.id},
      {"name", principal.name},
      {"role", kRoleNames[std::to_underlying(principal.role)]},
      {"admin", principal.role == Role::kAdmin},
      {"group", principal.group.empty() ? nlohmann::json() : nlohmann::json(principal.group)},
      {"first_readable_rotation", principal.first_readable_rotation},
      {"handover_count", handover.count},
      {"last_handover_unix_ms", handover.unix_ms},
      {"last_handover_admin_id", handover.admin_person_id},
      {"rotation_count", principal.rotation_count},
      {"is_disabled", principal.is_disabled}};
  if (principal.whole_document_deadline_ms > 0)
    json["whole_document_deadline_ms"] = principal.whole_document_deadline_ms;
  if (principal.HasDirectoryAccount()) {
    json["directory_account_id"] = principal.directory.account_id;
    json["directory_username"] = principal.directory.username;
    json["directory_fingerprint"] = principal.directory.fingerprint;
  }
  return json;
}

std::string SerializeApiKeyEntry(const Principal& key) {
  nlohmann::json json = FormatPrincipalJson(key);
  if (key.source_version != 0) json["source_version"] = key.source_version;
  return json.dump();
}

std::string GenerateApiKey() { return "sk-" + EncodeHex(GenerateRandomBytes(kApiKeyByteCount)); }

bool HasApiKeyFormat(const std::string& text) {
  return text.starts_with("sk-") && text.size() == 3 + 2 * kApiKeyByteCount &&
         text.find_first_not_of("0123456789abcdef", 3) == std::string::npos;
}

std::string HashApiKey(std::string_view api_key) { return EncodeHex(ComputeSha256(api_key)); }

std::string GetApiKeyRegistryKey(std::string_view api_key_hash) {
  return fmt::format("{}{}", kApiKeyRegistryPrefix, api_key_hash);
}

std::string GetApiKeyId(std::string_view api_key_hash) {
  return fmt::format("key_{}", api_key_hash.substr(0, 16));
}

WriteRegistryCall BuildApiKeyEntry(std::string_view api_key_hash, Principal person) {
  person.key_id = GetApiKeyId(api_key_hash);
  person.is_disabled = false;
  person.source_version = 0;
  if (person.id.empty()) person.id = person.key_id;
  return {.key = GetApiKeyRegistryKey(api_key_hash), .value = SerializeApiKeyEntry(person)};
}

// An entry of release 0.1.0 has only "id", "name" and "admin".
std::optional<Principal> ParseApiKeyEntry(const std::string& registry_key, std::string_view value) {
  const nlohmann::json json = nlohmann::json::parse(value, nullptr, /*allow_exceptions=*/false);
  const JsonFields fields(json, "API key entry");
  const auto key_id = fields.Get<std::string>("id");
  const std::optional<Role> role =
      ParseRole(fields.Get<std::string>("role", fields.Get<bool>("admin") ? "admin" : "user"));
  if (!role) return std::nullopt;
  const Principal principal{
      .id = fields.Get("person_id", key_id),
      .key_id = key_id,
      .name = fields.Get<std::string>("name"),
      .role = *role,
      .group = fields.Get<std::string>("group", ""),
      .rotation_count = fields.Get("rotation_count", 0),
      .registry_key = registry_key,
      .is_disabled = fields.Get("is_disabled", false),
      .first_readable_rotation = fields.Get("first_readable_rotation", 0),
      .record_handover = {fields.Get("handover_count", 0),
                          fields.Get<int64_t>("last_handover_unix_ms", 0),
                          fields.Get<std::string>("last_handover_admin_id", "")},
      .whole_document_deadline_ms = fields.Get("whole_document_deadline_ms", 0),
      .source_version = fields.Get<int64_t>("source_version", 0),
      .directory = {fields.Get<std::string>("directory_account_id", ""),
                    fields.Get<std::string>("directory_username", ""),
                    fields.Get<std::string>("directory_fingerprint", "")}};
  return fields.GetStatus() ? std::optional(principal) : std::nullopt;
}

}  // namespace seqsplit
