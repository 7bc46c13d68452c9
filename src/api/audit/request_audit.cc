#include "api/audit/request_audit.h"

#include "api/audit/entry_fields.h"
#include "api/library/library_access.h"
#include "audit/audit_log.h"

namespace seqsplit {
namespace {

// A change's first entry is as durable as the change, so its reply waits no longer for the second.
constexpr std::chrono::seconds kOutcomeTimeout(2);

void SetPerson(const Principal& principal, AuditEntry& entry) {
  entry.set_person_id(principal.id);
  entry.set_person_name(TruncateAuditText(principal.name));
  entry.set_key_id(principal.key_id);
}

AuditEntry CreateRequestEntry(const RequestContext& context, std::string action) {
  AuditEntry entry =
      CreateAuditEntry(std::move(action), context.services.settings.audit_log->GetNodeId());
  entry.set_client_address(context.client_address);
  SetPerson(context.principal, entry);
  return entry;
}

AuditLog::NameResolver BuildNameResolver(const RequestContext& context) {
  const HttpServerSettings& settings = context.services.settings;
  return [&client = settings.audit_log->GetClient(), library = settings.library,
          user = GetLibraryUser(context)](AuditEntry& entry) {
    ResolveAuditNames(client, *library, user, entry);
  };
}

ClientCall BuildWriteCall(const AuditEntry& entry) {
  return WriteAuditCall{{BuildAuditBatch({&entry, 1})}};
}

void StartWrite(const RequestContext& context, const AuditEntry& entry) {
  context.services.cluster.StartCall(BuildWriteCall(entry), [](const ClientEvent&) {});
}

AuditKind ResolveKind(AuditKind kind, const HttpRequest& request) {
  if (kind == AuditKind::kMatterRead)
    return request.GetHeader("seqsplit-matter").empty() ? AuditKind::kNone : AuditKind::kRead;
  if (kind == AuditKind::kFirstPage)
    return request.GetQueryValue("cursor").empty() ? AuditKind::kExport : AuditKind::kRead;
  return kind;
}

}  // namespace

RequestAudit::RequestAudit(const Route& route, RequestContext& context)
    : route_(route), context_(context) {
  if (!context.services.settings.audit_log) return;
  policy_ = SelectAuditPolicy(route.method, route.path_pattern);
  policy_.kind = ResolveKind(policy_.kind, context.GetRequest());
  if (policy_.kind == AuditKind::kNone) return;
  entry_ = std::make_unique<AuditEntry>(CreateRequestEntry(context, policy_.action));
  entry_->set_matter_id(TruncateAuditText(context.GetRequest().GetHeader("seqsplit-matter")));
  AddAuditTarget(context.id, *entry_);
  AddAuditTarget(context.child_id, *entry_);
}

RequestAudit::~RequestAudit() = default;

Awaitable<void> RequestAudit::LogStart() {
  if (!entry_) co_return;
  if (!policy_.field_names.empty()) {
    const auto set_details = [&] {
      SetAuditDetails(policy_.field_names, context_.GetRequest().query,
                      context_.ParseBody().value_or(nlohmann::json::object()), *entry_);
    };
    // A revocation does not wait for the workers, which can be busy with long prompts.
    if (context_.body.size() <= kMaxUncountedBodyBytes) {
      set_details();
    } else {
      co_await context_.RunOnWorker(set_details);
    }
  }
  // On a public route, only the handler's own rate limit bounds the number of entries.
  if (policy_.kind != AuditKind::kChange || route_.access == Access::kPublic) co_return;
  if (HasUnresolvedName(*entry_)) {  // A deletion erases the name.
    const auto resolve_names = [&](Library&) { BuildNameResolver(context_)(*entry_); };
    co_await RunOnLibrary(context_, resolve_names);
  }
  // The core applies calls in order, so its catalog has the entry before the handler's change.
  StartWrite(context_, *entry_);
}

Awaitable<ApiStatus> RequestAudit::LogResult(const ApiResult<HttpResponse>& result) {
  const int sent_status = context_.exchange.GetSentStatus();
  const int status = sent_status != 0 ? sent_status
                     : result         ? result->status
                                      : result.error().status;
  if (status < 400) LogFileReads(context_);
  const bool is_public = route_.access == Access::kPublic;
  if (!entry_ || (is_public && !result && status != 401 && status != 403)) co_return ApiStatus();
  SetPerson(context_.principal, *entry_);
  SetAuditStatus(status, *entry_);
  if (entry_->matter_id().empty()) entry_->set_matter_id(context_.principal.context_matter_id);
  if (policy_.kind == AuditKind::kChange) {
    const ApiStatus write_status = co_await LogChangeOutcome(result);
    co_return is_public ? write_status : ApiStatus();
  }
  AuditLog& log = *context_.services.settings.audit_log;
  if (log.RegisterRead(*entry_) || policy_.kind == AuditKind::kExport)
    log.QueueEntry(*entry_, BuildNameResolver(context_));
  co_return ApiStatus();
}

Awaitable<ApiStatus> RequestAudit::LogChangeOutcome(const ApiResult<HttpResponse>& result) {
  if (!result) {
    StartWrite(context_, *entry_);
    co_return ApiStatus();
  }
  AddCreatedTarget(result->body, *entry_);
  if (!policy_.reply_field_names.empty())
    SetAuditDetails(policy_.reply_field_names, {}, nlohmann::json::parse(result->body), *entry_);
  const ApiResult<ChangeApplied> applied =
      co_await CallCluster<ChangeApplied>(context_.services.cluster, BuildWriteCall(*entry_),
                                          PendingCall::Clock::now() + kOutcomeTimeout);
  co_return applied ? ApiStatus() : std::unexpected(applied.error());
}

void LogFileReads(const RequestContext& context) {
  const std::shared_ptr<AuditLog>& log = context.services.settings.audit_log;
  if (!log) return;
  for (const std::string& tag : context.context_tags) {
    const size_t separator = tag.find('/');  // See ListContextTags.
    if (separator == std::string::npos) continue;
    AuditEntry entry = CreateRequestEntry(context, "file.read");
    if (IsMatterPrincipal(tag)) entry.set_matter_id(tag.substr(0, separator));
    entry.set_target_id(tag.substr(separator + 1));
    entry.set_details_json(SerializeJson({{"path", TruncateAuditText(context.GetRequest().path)}}));
    SetAuditStatus(200, entry);
    if (log->RegisterRead(entry)) log->QueueEntry(std::move(entry), BuildNameResolver(context));
  }
}

}  // namespace seqsplit
