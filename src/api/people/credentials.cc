#include "api/people/credentials.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "base/json_fields.h"
#include "cluster/merge/merge_rules.h"

namespace seqsplit {
namespace {

constexpr std::string_view kPersonIdPrefix = "key_";
constexpr size_t kIdDigitCount = 16;

const char* GetKindName(CredentialKind kind) {
  return kind == CredentialKind::kSession ? "session" : "key";
}

// Each restored cluster has its own slots for program keys, so a merge keeps those of both sides.
std::string GetSlotGroupName(const RegistryReader& read_registry, CredentialKind kind) {
  if (kind == CredentialKind::kSession) return GetKindName(kind);
  const RegistryEntries restores = read_registry(kRestoreKeyPrefix);
  return GetKindName(kind) + (restores.empty() ? "" : "-" + restores.back().second);
}

}  // namespace

std::string Credential::GetId() const {
  return fmt::format("{}_{}", GetKindName(kind), secret_hash.substr(0, kIdDigitCount));
}

Status Credential::CheckIsActive() const {
  if (state == CredentialState::kActive) return {};
  if (state == CredentialState::kSuspended) {
    return MakeError(
        ErrorCode::kUnauthenticated,
        "The directory account of this key is absent, expired or in no group that may sign in.");
  }
  return MakeError(ErrorCode::kUnauthenticated,
                   "This key was restored from a backup or a copy. It works again once an "
                   "administrator has run `seqsplit keys confirm {}`.",
                   GetId());
}

std::string FormatCredentialToken(const CredentialToken& token) {
  return token.secret + "-" + token.person_id.substr(kPersonIdPrefix.size());
}

std::optional<CredentialToken> ParseCredentialToken(const std::string& text) {
  const size_t offset = text.find_last_not_of("0123456789abcdef");
  if (offset == std::string::npos || text[offset] != '-' ||
      text.size() != offset + 1 + kIdDigitCount || !HasApiKeyFormat(text.substr(0, offset)))
    return std::nullopt;
  return CredentialToken{std::string(kPersonIdPrefix) + text.substr(offset + 1),
                         text.substr(0, offset)};
}

std::string GetCredentialPrefix(const std::string& person_id) {
  return fmt::format("{}{}/", kCredentialRegistryPrefix, person_id);
}

std::optional<Credential> ParseCredential(const std::string& registry_key, std::string_view value) {
  const auto object = nlohmann::json::parse(value, nullptr, /*allow_exceptions=*/false);
  const JsonFields fields(object, "credential");
  const auto expiry_unix_ms = fields.Get<int64_t>("expiry_unix_ms");
  Credential credential{
      .kind = expiry_unix_ms != 0 ? CredentialKind::kSession : CredentialKind::kProgramKey,
      .secret_hash = fields.Get<std::string>("secret_hash"),
      .name = fields.Get<std::string>("name"),
      .allows_admin = fields.Get<bool>("allows_admin"),
      .created_unix_ms = fields.Get<int64_t>("created_unix_ms"),
      .expiry_unix_ms = expiry_unix_ms,
      .account_registry_key = fields.Get<std::string>("account_key"),
      .registry_key = registry_key};
  if (!fields.GetStatus()) return std::nullopt;
  credential.state = static_cast<CredentialState>(object.value("state", 0));
  credential.source_version = object.value("source_version", int64_t{0});
  if (credential.state == CredentialState::kSuspended)
    credential.account_end_unix_s = object.value("account_end_unix_s", int64_t{0});
  boost::to_lower(credential.secret_hash);
  return credential;
}

// An inactive key's hash is in upper case, so every search of a slot for a request's hash, also
// that of release 0.3.0, treats the key as revoked.
WriteRegistryCall BuildCredentialWrite(const Credential& credential) {
  const bool is_active = credential.state == CredentialState::kActive;
  nlohmann::json value = {{"secret_hash", is_active ? credential.secret_hash
                                                    : boost::to_upper_copy(credential.secret_hash)},
                          {"name", credential.name},
                          {"allows_admin", credential.allows_admin},
                          {"created_unix_ms", credential.created_unix_ms},
                          {"expiry_unix_ms", credential.expiry_unix_ms},
                          {"account_key", credential.account_registry_key}};
  if (credential.source_version != 0) value["source_version"] = credential.source_version;
  if (credential.state == CredentialState::kSuspended && credential.account_end_unix_s != 0)
    value["account_end_unix_s"] = credential.account_end_unix_s;
  if (!is_active) value["state"] = std::to_underlying(credential.state);
  return {credential.registry_key, value.dump()};
}

SlotOrigin ParseSlotOrigin(std::string_view value) {
  if (const auto credential = ParseCredential("", value))
    return {credential->GetId(), credential->source_version};
  const auto object = nlohmann::json::parse(value, nullptr, /*allow_exceptions=*/false);
  if (!object.is_object()) return {};
  return {object.value("revoked_id", ""), object.value("source_version", int64_t{0})};
}

std::string FormatEmptySlot(const SlotOrigin& origin) {
  if (origin.source_version == 0) return "";
  return nlohmann::json{{"revoked_id", origin.credential_id},
                        {"source_version", origin.source_version}}
      .dump();
}

std::vector<WriteRegistryCall> BuildCredentialDeactivation(const RegistryReader& read_registry,
                                                           const Principal& person,
                                                           CredentialState state,
                                                           int64_t account_end_unix_s) {
  std::vector<WriteRegistryCall> writes;
  for (const Credential& session : ListCredentials(read_registry(GetCredentialPrefix(person.id)),
                                                   person, CredentialKind::kSession, /*unix_ms=*/0))
    writes.push_back({session.registry_key, ""});
  for (Credential& key : ListCredentials(read_registry(GetCredentialPrefix(person.id)), person,
                                         CredentialKind::kProgramKey, /*unix_ms=*/0)) {
    const bool lacks_end_date = key.account_end_unix_s == 0 && account_end_unix_s != 0;
    if (key.state > state || (key.state == state && !lacks_end_date)) continue;
    key.state = state;
    key.account_end_unix_s = account_end_unix_s;
    writes.push_back(BuildCredentialWrite(key));
  }
  return writes;
}

std::vector<Credential> ListProgramKeys(const RegistryReader& read_registry,
                                        const Principal& person, CredentialState state) {
  std::vector<Credential> keys =
      ListCredentials(read_registry(GetCredentialPrefix(person.id)), person,
                      CredentialKind::kProgramKey, /*unix_ms=*/0);
  std::erase_if(keys, [state](const Credential& key) { return key.state != state; });
  return keys;
}

Principal ApplyCredential(Principal account_key, const Credential& credential) {
  account_key.key_id = credential.GetId();
  account_key.credential = {credential.registry_key, credential.secret_hash,
                            credential.expiry_unix_ms};
  if (!credential.allows_admin) account_key.role = Role::kUser;
  return account_key;
}

Status CheckCredential(const RegistryReader& read_registry, const Principal& caller) {
  if (caller.credential.registry_key.empty()) return {};
  const RegistryEntries entries = read_registry(caller.credential.registry_key);
  if (!entries.empty() && entries.front().second.contains(caller.credential.secret_hash)) return {};
  return MakeError(ErrorCode::kUnauthenticated, "The session or key was revoked.");
}

std::vector<Credential> ListCredentials(const RegistryEntries& entries, const Principal& person,
                                        CredentialKind kind, int64_t unix_ms) {
  std::vector<Credential> credentials;
  for (const auto& [registry_key, value] : entries) {
    std::optional<Credential> credential = ParseCredential(registry_key, value);
    if (credential && credential->kind == kind && !credential->IsExpired(unix_ms) &&
        credential->account_registry_key == person.registry_key)
      credentials.push_back(*std::move(credential));
  }
  std::ranges::stable_sort(credentials, {}, &Credential::created_unix_ms);
  return credentials;
}

Result<WriteRegistryCall> BuildCredentialCreation(const RegistryReader& read_registry,
                                                  const Principal& person, Credential credential) {
  const std::string prefix = GetCredentialPrefix(person.id);
  const std::vector<Credential> held =
      ListCredentials(read_registry(prefix), person, credential.kind, credential.created_unix_ms);
  credential.account_registry_key = person.registry_key;
  const std::string slot_prefix = prefix + GetSlotGroupName(read_registry, credential.kind);
  for (int slot = 0; slot < kCredentialSlotCount && std::ssize(held) < kCredentialSlotCount;
       ++slot) {
    credential.registry_key = fmt::format("{}/{:02}", slot_prefix, slot);
    if (std::ranges::count(held, credential.registry_key, &Credential::registry_key) == 0)
      return BuildCredentialWrite(credential);
  }
  credential.registry_key = held.front().registry_key;
  if (credential.kind == CredentialKind::kSession) return BuildCredentialWrite(credential);
  return MakeError(ErrorCode::kConflict, "You have the maximum of {} keys. Revoke one first.",
                   kCredentialSlotCount);
}

Result<RegistryChange> BuildCredentialRevocation(const RegistryReader& read_registry,
                                                 const Principal& person, CredentialKind kind,
                                                 std::string_view id) {
  // A session that has expired by this node's clock can still be valid by another's.
  for (const Credential& credential : ListCredentials(read_registry(GetCredentialPrefix(person.id)),
                                                      person, kind, /*unix_ms=*/0)) {
    if (credential.GetId() != id) continue;
    // A merge can then fill the slot with the source's next key.
    const std::string value = FormatEmptySlot({credential.GetId(), credential.source_version});
    return RegistryChange{.writes = {{credential.registry_key, value}}};
  }
  return MakeError(ErrorCode::kNotFound, "You have no {} with this ID.", GetKindName(kind));
}

}  // namespace seqsplit
