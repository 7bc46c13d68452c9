#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

enum class AuditKind : uint8_t {
  kNone,        // Only the stored files that the request reads are logged, as for every kind.
  kMatterRead,  // As kRead if the request has the header Seqsplit-Matter, and otherwise as kNone.
  kRead,        // No reply waits for the entry. Repeats share it; see AuditLog::RegisterRead.
  kExport,      // As kRead, but each request has its own entry.
  kFirstPage,   // As kExport if the request has no cursor, and otherwise as kRead.
  kChange,      // An entry precedes the handler, and a successful reply waits for its outcome.
};

// How the requests of one route are logged.
struct AuditPolicy {
  AuditKind kind = AuditKind::kNone;
  std::string action;
  // The query parameters and top-level JSON fields that the entry has. None may hold a document.
  std::vector<std::string_view> field_names;
  // Of a change that succeeded. They replace the fields of the request.
  std::vector<std::string_view> reply_field_names;
};

// Returns nothing if the table does not list the route.
std::optional<AuditPolicy> FindAuditPolicy(std::string_view method, std::string_view path_pattern);

// An unlisted route is a change unless its method is GET, and then a read if its path has an ID.
AuditPolicy SelectAuditPolicy(std::string_view method, std::string_view path_pattern);

}  // namespace seqsplit
