#pragma once

// The parameters and the reply of GET /v1/admin/audit-log.

#include "api/http/http_message.h"
#include "audit/audit_query.h"

namespace seqsplit {

// Ignores `limit`. Fails with status 400, also for an unknown parameter.
ApiResult<AuditQuery> ParseAuditQuery(const StringMap& parameters);

nlohmann::json FormatAuditPage(const AuditPage& page, const StringMap& parameters);

}  // namespace seqsplit
