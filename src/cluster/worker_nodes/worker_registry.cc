#include "cluster/worker_nodes/worker_registry.h"

#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "cluster/current_key.h"
#include "cluster/library_keys.h"
#include "cluster/worker_nodes/worker_restrictions.h"

namespace seqsplit {
namespace {

constexpr std::string_view kTokenPrefix = "worker-";
constexpr size_t kKeysOffset = kTokenPrefix.size() + kEnrolmentIdLength + 1;

}  // namespace

std::string FormatEnrolmentToken(const EnrolmentToken& token) {
  return fmt::format("{}{}-{}", kTokenPrefix, token.enrolment_id,
                     EncodeHex(token.keys.private_key + token.keys.peer_public_key));
}

std::optional<EnrolmentToken> ParseEnrolmentToken(std::string_view text) {
  if (!text.starts_with(kTokenPrefix) || text.size() < kKeysOffset) return std::nullopt;
  const std::optional<std::string> keys = DecodeHex(text.substr(kKeysOffset));
  if (!keys || keys->size() != 2 * kEnrolmentKeyByteCount) return std::nullopt;
  return EnrolmentToken{
      std::string(text.substr(kTokenPrefix.size(), kEnrolmentIdLength)),
      {keys->substr(0, kEnrolmentKeyByteCount), keys->substr(kEnrolmentKeyByteCount)}};
}

std::map<std::string, wire::Enrolment> ParseEnrolments(const RegistryEntries& entries) {
  std::map<std::string, wire::Enrolment> enrolments;
  for (const auto& [key, value] : entries) {
    if (wire::Enrolment enrolment; enrolment.ParseFromString(value))
      enrolments[key.substr(kEnrolmentKeyPrefix.size())] = std::move(enrolment);
  }
  return enrolments;
}

std::map<std::string, std::string> ListActiveEntries(const RegistryEntries& entries) {
  std::map<std::string, std::string> values;
  for (const auto& [key, value] : entries) {
    if (!value.empty()) values[key.substr(key.find('/') + 1)] = value;
  }
  return values;
}

std::set<std::string> ListRestrictedScopes(const RegistryReader& read_registry) {
  std::set<std::string> scopes;
  for (const auto& [scope, value] :
       ListActiveEntries(read_registry(std::string(kWorkerRestrictionKeyPrefix))))
    scopes.insert(scope);
  if (scopes.empty()) return scopes;
  std::map<std::string, bool> has_valid_key_by_person;
  for (const std::string& scope : scopes) has_valid_key_by_person[scope] = true;
  for (const std::string_view prefix : {kApiKeyRegistryPrefix, std::string_view("revoked_key/")}) {
    for (const auto& [registry_key, value] : read_registry(std::string(prefix))) {
      auto key = nlohmann::json::parse(value, nullptr, /*allow_exceptions=*/false);
      if (key.is_object() && key["group"].is_string() && key["person_id"].is_string() &&
          scopes.contains("group/" + key["group"].get<std::string>())) {
        has_valid_key_by_person.emplace(key["person_id"], prefix == kApiKeyRegistryPrefix);
      }
    }
  }
  for (const auto& [person_id, has_valid_key] : has_valid_key_by_person) {
    const std::string prefix = FormatMemberKey(person_id, "");
    for (const auto& [key, value] : read_registry(prefix)) {
      scopes.insert((has_valid_key && !value.empty() ? "" : kFormerRestrictionPrefix) +
                    GetMatterScope(key.substr(prefix.size())));
    }
  }
  return scopes;
}

}  // namespace seqsplit
