#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "audit/audit_entry.pb.h"
#include "base/error.h"

namespace seqsplit {

using wire::AuditEntry;

int64_t ReadAuditClockMs();

// Returns a text that sorts before the IDs of all entries from `unix_ms` on, and after all others.
std::string FormatAuditIdPrefix(int64_t unix_ms);

// Returns an entry with a new ID and the current time.
AuditEntry CreateAuditEntry(std::string action, std::string node_id);

std::string EncodeAuditEntries(std::span<const AuditEntry> entries);
// Fails with kDataCorrupt.
Result<std::vector<AuditEntry>> DecodeAuditEntries(const std::string& bytes);

}  // namespace seqsplit
