#pragma once

#include <vector>

#include "api/audit/audit_policy.h"
#include "api/routes/route.h"

namespace seqsplit {

class Library;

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
  void ResolveChangeNames(Library& library);
  // Queues the entry of a read route, once. Also queues the pending reads if `status` is a success.
  void LogReads(int status);
  // Returns whether a majority has synced the entries.
  Awaitable<ApiStatus> LogChangeOutcome(const ApiResult<HttpResponse>& result);

  const Route& route_;
  RequestContext& context_;
  AuditPolicy policy_;
  // Empty if the request is not logged. A change of several matters has an entry for each.
  std::vector<wire::AuditEntry> entries_;
  // Of a change that succeeds. A refusal costs its sender nothing, so it logs only a few file IDs.
  std::string full_details_json_;
};

// Queues the entries of the reads in `context.access`. That also happens before each byte of a
// successful reply. Thread-safe.
void LogPendingReads(const RequestContext& context);

// Defined in audit_routes.cc.
std::vector<Route> BuildAuditRoutes();

}  // namespace seqsplit
