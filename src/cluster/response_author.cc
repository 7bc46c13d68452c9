#include "cluster/response_author.h"

#include <algorithm>
#include <cctype>
#include <optional>

#include "cluster/current_key.h"
#include "cluster/directory_key.h"
#include "cluster/library_keys.h"

namespace seqsplit {
namespace {

bool IsExpired(const ResponseAuthor& author, int64_t unix_ms) {
  return author.expiry_unix_ms != 0 && unix_ms >= author.expiry_unix_ms;
}

}  // namespace

ResponseAuthor ParseResponseAuthor(const wire::ResponseHeader& header) {
  ResponseAuthor author{.person_id = header.principal()};
  try {
    const auto metadata = nlohmann::json::parse(header.api_metadata());
    if (metadata.contains("author")) return metadata["author"].get<ResponseAuthor>();
    if (metadata.contains("author_id"))
      return {.person_id = metadata["author_id"].get<std::string>(),
              .matter_ids = {header.principal()}};
  } catch (const nlohmann::json::exception&) {
    return author;
  }
  return author;
}

// The hash of an inactive credential, which can become active again, is in upper case.
bool IsCredentialErased(const RegistryReader& read_registry, const ResponseAuthor& author,
                        int64_t unix_ms) {
  if (author.credential_key.empty() || IsExpired(author, unix_ms)) return false;
  const auto to_lower = [](unsigned char character) { return std::tolower(character); };
  for (const auto& [registry_key, value] : read_registry(author.credential_key)) {
    if (std::ranges::search(value, author.secret_hash, {}, to_lower, to_lower).empty()) continue;
    // The revocation of a person's key leaves the slots of its credentials.
    const auto slot = nlohmann::json::parse(value, nullptr, /*allow_exceptions=*/false);
    const auto account_key = slot.find("account_key");
    return account_key != slot.end() && account_key->is_string() &&
           read_registry(account_key->get<std::string>()).empty();
  }
  return true;
}

bool IsAuthorRevoked(const RegistryReader& read_registry, const ResponseAuthor& author,
                     int64_t unix_ms) {
  const auto read_value = [&](const std::string& key) -> std::optional<std::string> {
    RegistryEntries entries = read_registry(key);
    if (entries.empty() || entries.front().first != key) return std::nullopt;
    return std::move(entries.front().second);
  };
  if (read_value(FormatCurrentKeyRegistryKey(author.person_id)) == "") return true;
  if (IsExpired(author, unix_ms)) return true;
  if (!author.credential_key.empty() &&
      (!read_value(author.credential_key).value_or("").contains(author.secret_hash) ||
       read_value(kDirectoryConfigurationKey).value_or("").empty()))
    return true;
  return std::ranges::any_of(author.matter_ids, [&](const std::string& matter_id) {
    const std::string member =
        read_value(FormatMemberKey(author.person_id, matter_id)).value_or("");
    return member.empty() || read_value(kMatterKeyPrefix + matter_id).value_or("").empty() ||
           (matter_id == author.edited_matter_id && !member.contains(R"("role":"edit")"));
  });
}

}  // namespace seqsplit
