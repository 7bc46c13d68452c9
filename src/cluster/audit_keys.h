#pragma once

// The keys of the catalog's AUDIT entries, and the principal of the audit log's segments. They are
// stored, so they never change. See docs/internals/audit-log.md.

#include <string_view>

namespace seqsplit {

inline constexpr const char* kAuditPrincipal = "audit/files";  // IsBlobPrincipal accepts it.

// Followed by a time in Unix milliseconds, "/" and random digits. The value has log entries that
// are not in a segment yet.
inline constexpr const char* kAuditBatchKeyPrefix = "batch/";
// Marks an event of this cluster, such as a join, as logged. A restore drops these.
inline constexpr const char* kLoggedEventKeyPrefix = "logged/";
// Followed by a person's ID, "/" and a gateway's ID; see usage_totals.h.
inline constexpr const char* kUsageKeyPrefix = "usage/";

inline constexpr std::string_view kAuditRetentionSettingKey = "setting/audit_retention_days";
inline constexpr int kDefaultAuditRetentionDays = 730;

}  // namespace seqsplit
