#pragma once

#include <memory>

#include "api/audit/audit_policy.h"
#include "api/routes/route.h"

namespace seqsplit {

namespace wire {
class AuditEntry;
}  // namespace wire

// Writes the audit entries of one request. The router calls it around every handler.
class RequestAudit {
 public:
  // Both arguments must outlive this object.
  RequestAudit(const Route& route, RequestContext& context);
  ~RequestAudit();

  // Logs a change, with an unknown outcome, before it can take effect.
  Awaitable<void> LogStart();

  // Fails only if a change on a public route has succeeded, and its entry is not confirmed.
  Awaitable<ApiStatus> LogResult(const ApiResult<HttpResponse>& result);

 private:
  // Returns whether a majority has synced the entry.
  Awaitable<ApiStatus> LogChangeOutcome(const ApiResult<HttpResponse>& result);

  const Route& route_;
  RequestContext& context_;
  AuditPolicy policy_;
  std::unique_ptr<wire::AuditEntry> entry_;  // Null if the request is not logged.
};

// Logs the stored files in `context.context_tags`. A handler calls it before a long reply.
void LogFileReads(const RequestContext& context);

// Defined in audit_routes.cc.
std::vector<Route> BuildAuditRoutes();

}  // namespace seqsplit
