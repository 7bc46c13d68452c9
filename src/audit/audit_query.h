#pragma once

#include <chrono>
#include <optional>

#include "audit/audit_storage.h"

namespace seqsplit {

// An empty text selects every entry. A name matches if it contains the text, in any ASCII case.
struct AuditQuery {
  int64_t since_unix_ms = 0;
  int64_t until_unix_ms = INT64_MAX;  // Exclusive.
  std::string action;                 // Such as "file.delete", or "file" for all of its kind.
  std::string person;                 // A person's ID, a key's ID or a name.
  std::string target;                 // The ID or name of a target or a matter.
  std::optional<AuditEntry::Outcome> outcome;
  std::string cursor;  // Only entries with a lower ID are selected.
  // An entry has expired if it precedes both times. A node's wall clock can be wrong.
  int64_t expiry_unix_ms = 0;
  int64_t expiry_cluster_time_ms = 0;
  size_t limit = 100;
  // After this time, the page ends early.
  std::chrono::milliseconds max_duration = std::chrono::seconds(2);
};

struct AuditPage {
  std::vector<AuditEntry> entries;  // Newest first, without duplicates.
  std::string next_cursor;          // Empty on the last page.
  bool is_complete = true;          // As in AuditPartList.
};

Result<AuditPage> SelectAuditEntries(const AuditPartList& list, const AuditQuery& query);

}  // namespace seqsplit
