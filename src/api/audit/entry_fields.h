#pragma once

// The fields of a request's audit entry.

#include "api/http/http_message.h"
#include "audit/audit_entry.h"
#include "library/cluster_client.h"
#include "library/library_reader.h"

namespace seqsplit {

// Returns valid UTF-8 of a bounded size, without API keys.
std::string TruncateAuditText(std::string_view text);

// Stores `id` as the entry's matter if it is a matter's ID, and otherwise as its target unless it
// has one.
void AddAuditTarget(std::string_view id, AuditEntry& entry);

// Adds the "id" of a JSON reply, with its "name" or "filename".
void AddCreatedTarget(const std::string& reply_body, AuditEntry& entry);

// Copies the values of `field_names`. Of an array it copies only IDs, URLs and groups, and of an
// object only numbers.
void SetAuditDetails(std::span<const std::string_view> field_names, const StringMap& query,
                     const nlohmann::json& body, AuditEntry& entry);

// Replaces a long "file_ids" in the details with its first IDs and "file_id_count".
void ShortenFileIds(AuditEntry& entry);

// Also sets the outcome.
void SetAuditStatus(int status, AuditEntry& entry);

bool HasUnresolvedName(const AuditEntry& entry);
// Adds the names of the entry's matter, file or person, if they exist. Blocks.
void ResolveAuditNames(ClusterClient& client, LibraryReader& library, const LibraryUser& user,
                       AuditEntry& entry);

}  // namespace seqsplit
