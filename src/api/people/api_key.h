#pragma once

// API keys. The registry holds only their hashes, one entry a key; deleting the entry revokes it.

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "cluster/client_call.h"
#include "cluster/current_key.h"

namespace seqsplit {

// The name of a person whom `initial_api_key_file` creates.
inline constexpr const char* kInitialAdminName = "Administrator";

enum class Role : uint8_t {
  kUser,
  kAdmin,
  kMetrics,  // Reads /metrics and nothing else.
};

// The rotations that gave an admin a key to a person's earlier records. Each later key keeps this.
struct RecordHandoverNotice {
  int count = 0;
  int64_t unix_ms = 0;          // Of the latest.
  std::string admin_person_id;  // Of the latest.
};

// Set in an account key; see directory_people.h.
struct DirectoryLink {
  std::string account_id;
  std::string username;
  std::string fingerprint;  // Of the DirectoryConfiguration at the latest sign-in.
};

// The session or program key that a request used in place of an account key; see credentials.h.
struct UsedCredential {
  std::string registry_key;
  std::string secret_hash;
  int64_t expiry_unix_ms = 0;  // 0 unless it is a session.
};

// A person, with one of their keys.
struct Principal {
  std::string id;      // Owns records. It is the key_id of the person's first key.
  std::string key_id;  // "key_" and 16 hexadecimal digits.
  std::string name;
  Role role = Role::kUser;
  std::string group;       // People with the same non-empty group share cached context.
  int rotation_count = 0;  // The number of the person's rotations and revocations.
  std::string registry_key;
  bool is_disabled = false;  // A restore or a merge added the key, and no admin has confirmed it.
  int first_readable_rotation = 0;  // Unless 0, the key opens only the records with this value.
  RecordHandoverNotice record_handover;
  // For a request without a deadline of its own that must read a document whole. 0 is the
  // cluster's.
  int whole_document_deadline_ms = 0;
  // Of the entry in a backup or copy that the deadline is from. 0 if this cluster has set it.
  int64_t source_version = 0;
  DirectoryLink directory;
  UsedCredential credential;
  // These two apply to one request, and are set only after a check of the membership.
  std::string matter_id;          // Of the header Seqsplit-Matter. It owns the request's records.
  std::string context_matter_id;  // That one, or else the matter of all the request's files.

  bool HasDirectoryAccount() const { return !directory.account_id.empty(); }
  // Returns the principal of the request's records.
  const std::string& GetRecordOwner() const { return matter_id.empty() ? id : matter_id; }
  // Returns the first_readable_rotation of those records. Every member opens all of a matter's.
  int GetRecordRotation() const { return matter_id.empty() ? first_readable_rotation : 0; }
  // `api_metadata` is that of one of the person's records, or its listed part.
  bool CanReadRecord(std::string_view api_metadata) const;
  // Returns the value of ResponseHeader::cache_scope.
  std::string GetCacheScope() const;
  // Returns a value that only the people who may share cached embeddings have in common.
  std::string GetEmbeddingScope() const;
  // Returns a value that only the keys which open the request's records have in common.
  std::string GetPrivateScope() const;
};

std::optional<Role> ParseRole(std::string_view name);

// Returns the body of `GET /v1/me`, whose "id" is the key's.
nlohmann::json FormatPrincipalJson(const Principal& principal);

// Returns the value of the registry entry of a valid or revoked key.
std::string SerializeApiKeyEntry(const Principal& key);

// Returns "sk-" and 192 random bits in hexadecimal.
std::string GenerateApiKey();

// True if `text` has the form of a result of GenerateApiKey.
bool HasApiKeyFormat(const std::string& text);

// Returns the SHA-256 digest in hexadecimal. Keys are random, so they need no salt or stretching.
std::string HashApiKey(std::string_view api_key);

// Returns the key of the registry entry for the API key with this hash.
std::string GetApiKeyRegistryKey(std::string_view api_key_hash);

std::string GetApiKeyId(std::string_view api_key_hash);

// Returns the write that makes the API key with this hash valid for `person`, who is new if
// `person.id` is empty.
WriteRegistryCall BuildApiKeyEntry(std::string_view api_key_hash, Principal person);

// Decodes what BuildApiKeyEntry wrote. Returns nothing if `value` is malformed.
std::optional<Principal> ParseApiKeyEntry(const std::string& registry_key, std::string_view value);

}  // namespace seqsplit
