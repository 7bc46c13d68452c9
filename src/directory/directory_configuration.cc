#include "directory/directory_configuration.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/json_fields.h"
#include "directory/ldap_connection.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using Strings = std::vector<std::string>;

constexpr size_t kMaxUrlCount = 4;
constexpr size_t kMaxGroupCount = 16;
constexpr size_t kMaxTextBytes = 1024;
constexpr size_t kMaxCertificateBytes = 32 << 10;
constexpr int kMaxSessionLifetimeS = 30 * 24 * 3600;
// Another node takes over within two intervals, and a revocation is due within five minutes.
constexpr int kMaxSyncIntervalS = 120;

void CheckText(const JsonFields& fields, const std::string& key, const std::string& text,
               size_t max_byte_count) {
  if (text.size() > max_byte_count || text.contains('\0'))
    fields.Reject(key, fmt::format("must have at most {} bytes, and no NUL", max_byte_count));
}

std::string ReadText(const JsonFields& fields, const std::string& key,
                     size_t max_byte_count = kMaxTextBytes) {
  auto text = fields.Get<std::string>(key, "");
  CheckText(fields, key, text, max_byte_count);
  return text;
}

Strings ReadList(const JsonFields& fields, const std::string& key, size_t min_count,
                 size_t max_count) {
  auto texts = fields.Get(key, Strings());
  if (texts.size() < min_count || texts.size() > max_count ||
      std::ranges::any_of(texts, &std::string::empty))
    fields.Reject(key, fmt::format("must have {} to {} non-empty strings", min_count, max_count));
  for (const std::string& text : texts) CheckText(fields, key, text, kMaxTextBytes);
  return texts;
}

// The name becomes part of a filter, where it cannot be escaped.
std::string ReadAttributeName(const JsonFields& fields, const std::string& key) {
  std::string name = ReadText(fields, key);
  const auto is_allowed = [](unsigned char byte) { return std::isalnum(byte) != 0 || byte == '-'; };
  if (!std::ranges::all_of(name, is_allowed))
    fields.Reject(key, "must have only letters, digits and hyphens");
  return name;
}

void ReadSeconds(const JsonFields& fields, const std::string& key, int maximum, int& seconds) {
  seconds = fields.Get(key, seconds);
  if (seconds < 1 || seconds > maximum)
    fields.Reject(key, fmt::format("must be between 1 and {}", maximum));
}

}  // namespace

std::string DirectoryConfiguration::ComputeFingerprint() const {
  Strings sorted_urls = urls;
  std::ranges::sort(sorted_urls);
  const json fields = json::array({sorted_urls, ca_certificates, id_attribute});
  return EncodeHex(ComputeSha256(fields.dump()));
}

Result<DirectoryConfiguration> ParseDirectoryConfiguration(const json& object) {
  const JsonFields fields(object, "Directory configuration");
  DirectoryConfiguration configuration{
      .urls = ReadList(fields, "urls", 1, kMaxUrlCount),
      .ca_certificates = ReadText(fields, "ca_certificates", kMaxCertificateBytes),
      .bind_dn = ReadText(fields, "bind_dn"),
      .bind_password = ReadText(fields, "bind_password"),
      .base_dn = ReadText(fields, "base_dn"),
      .user_groups = ReadList(fields, "user_groups", 1, kMaxGroupCount),
      .admin_groups = ReadList(fields, "admin_groups", 0, kMaxGroupCount),
      .username_attribute = ReadAttributeName(fields, "username_attribute"),
      .id_attribute = ReadAttributeName(fields, "id_attribute"),
      .admin_person_id = ReadText(fields, "admin_person_id")};
  ReadSeconds(fields, "session_lifetime_s", kMaxSessionLifetimeS, configuration.session_lifetime_s);
  ReadSeconds(fields, "sync_interval_s", kMaxSyncIntervalS, configuration.sync_interval_s);
  if (!std::ranges::all_of(configuration.urls, IsLdapUrl))
    fields.Reject("urls", "must be ldaps://HOST[:PORT], or ldap://HOST[:PORT] for StartTLS");
  if (configuration.base_dn.empty()) fields.Reject("base_dn", "is missing");
  if (configuration.bind_dn.empty() != configuration.bind_password.empty())
    fields.Reject("bind_dn", "and bind_password must both be set, or both be empty");
  const json known_fields = FormatDirectoryConfiguration(configuration);
  for (const auto& [key, value] : object.items()) {
    if (!known_fields.contains(key)) fields.Reject(key, "is unknown");
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  return configuration;
}

json FormatDirectoryConfiguration(const DirectoryConfiguration& configuration) {
  return {{"urls", configuration.urls},
          {"ca_certificates", configuration.ca_certificates},
          {"bind_dn", configuration.bind_dn},
          {"bind_password", configuration.bind_password},
          {"base_dn", configuration.base_dn},
          {"user_groups", configuration.user_groups},
          {"admin_groups", configuration.admin_groups},
          {"username_attribute", configuration.username_attribute},
          {"id_attribute", configuration.id_attribute},
          {"session_lifetime_s", configuration.session_lifetime_s},
          {"sync_interval_s", configuration.sync_interval_s},
          {"admin_person_id", configuration.admin_person_id}};
}

}  // namespace seqsplit
