// The route that reads the audit log.

#include "api/audit/audit_format.h"
#include "api/audit/request_audit.h"
#include "api/library/library_access.h"
#include "audit/audit_log.h"

namespace seqsplit {
namespace {

ApiResult<HttpResponse> ListAuditEntries(RequestContext& context, Library& /*library*/) {
  const HttpRequest& request = context.GetRequest();
  SEQSPLIT_ASSIGN_OR_RETURN(AuditQuery query, ParseAuditQuery(request.query));
  SEQSPLIT_ASSIGN_OR_RETURN(query.limit, ParseListLimit(request, /*default_limit=*/100));
  SEQSPLIT_ASSIGN_OR_RETURN(const AuditPage page,
                            context.services.settings.audit_log->ReadPage(query));
  return BuildJsonResponse(FormatAuditPage(page, request.query));
}

}  // namespace

std::vector<Route> BuildAuditRoutes() {
  return {BuildLibraryRoute("GET", "/v1/admin/audit-log", ListAuditEntries, Access::kAdmin)};
}

}  // namespace seqsplit
