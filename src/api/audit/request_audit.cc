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
  AuditEntry entry = context.services.settings.audit_log->CreateEntry(std::move(action));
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

ClientCall BuildWriteCall(std::span<const AuditEntry> entries) {
  return WriteAuditCall{{BuildAuditBatch(entries)}};
}

void StartWrite(const RequestContext& context, std::span<const AuditEntry> entries) {
  context.services.cluster.StartCall(BuildWriteCall(entries), [](const ClientEvent&) {});
}

AuditKind ResolveKind(AuditKind kind, const HttpRequest& request) {
  if (kind == AuditKind::kMatterRead)
    return request.GetHeader("seqsplit-matter").empty() ? AuditKind::kNone : AuditKind::kRead;
  if (kind == AuditKind::kFirstPage)
    return request.GetQueryValue("cursor").empty() ? AuditKind::kExport : AuditKind::kRead;
  return kind;
}

// A client can send Seqsplit-Matter with every request, but it selects only the owner of these.
bool UsesMatterHeader(std::string_view action) {
  return action.starts_with("record.") || action.starts_with("review.") ||
         action.starts_with("checklist.") || action == "file.export";
}

void SetResource(const RequestAccess& access, const ResourceRead& read, AuditEntry& entry) {
  entry.set_matter_id(read.matter_id);
  entry.set_matter_name(TruncateAuditText(access.GetMatterName(read.matter_id)));
  entry.set_target_id(read.target_id);
  entry.set_target_name(TruncateAuditText(read.target_name));
}

void LogResourceReads(const RequestContext& context, const std::vector<ResourceRead>& reads) {
  AuditLog& log = *context.services.settings.audit_log;
  for (const ResourceRead& read : reads) {
    AuditEntry entry = CreateRequestEntry(context, read.action);
    SetResource(*context.access, read, entry);
    entry.set_details_json(SerializeJson({{"path", TruncateAuditText(context.GetRequest().path)}}));
    SetAuditStatus(200, entry);
    if (log.RegisterRead(entry)) log.QueueEntry(std::move(entry), nullptr);
  }
}

// Returns the owners from which `DELETE /v1/files/{id}` erases the file: each matter that the
// person edits, or else the person.
std::vector<std::string> ListDeletedCopyOwners(Library& library, const LibraryUser& user,
                                               const std::string& file_id) {
  std::vector<std::string> owner_ids;
  for (const Matter& matter : library.ListMatters(user).value_or(std::vector<Matter>())) {
    if (matter.role != MatterRole::kEdit) continue;
    const auto table = library.ListFiles(matter.id);
    if (table && (*table)->files.contains(file_id)) owner_ids.push_back(matter.id);
  }
  const auto own_table = library.ListFiles(user.person_id);
  if (owner_ids.empty() && own_table && (*own_table)->files.contains(file_id))
    owner_ids.push_back(user.person_id);
  return owner_ids;
}

}  // namespace

RequestAudit::RequestAudit(const Route& route, RequestContext& context)
    : route_(route), context_(context) {
  if (!context.services.settings.audit_log) return;
  context.exchange.on_send_part = [this] { LogReads(200); };
  policy_ = SelectAuditPolicy(route.method, route.path_pattern);
  policy_.kind = ResolveKind(policy_.kind, context.GetRequest());
  if (policy_.kind == AuditKind::kNone) return;
  // A change can copy what it reads long before its reply, and also if it then fails.
  context.logs_reads_at_once = policy_.kind == AuditKind::kChange;
  AuditEntry& entry = entries_.emplace_back(CreateRequestEntry(context, policy_.action));
  if (UsesMatterHeader(policy_.action))
    entry.set_matter_id(TruncateAuditText(context.GetRequest().GetHeader("seqsplit-matter")));
  AddAuditTarget(context.id, entry);
  AddAuditTarget(context.child_id, entry);
}

RequestAudit::~RequestAudit() { context_.exchange.on_send_part = nullptr; }

Awaitable<void> RequestAudit::LogStart() {
  if (entries_.empty()) co_return;
  if (!policy_.field_names.empty()) {
    const auto set_details = [&] {
      SetAuditDetails(policy_.field_names, context_.GetRequest().query,
                      context_.ParseBody().value_or(nlohmann::json::object()), entries_.front());
      full_details_json_ = entries_.front().details_json();
      ShortenFileIds(entries_.front());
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
  if (HasUnresolvedName(entries_.front())) {  // A deletion erases the name.
    const auto resolve_names = [&](Library& library) { ResolveChangeNames(library); };
    co_await RunOnLibrary(context_, resolve_names);
  }
  // The core applies calls in order, so its catalog has the entry before the handler's change.
  StartWrite(context_, entries_);
}

void RequestAudit::ResolveChangeNames(Library& library) {
  const AuditLog::NameResolver resolve_names = BuildNameResolver(context_);
  const bool lacks_matter_id = policy_.action == "file.delete" && context_.child_id.empty();
  resolve_names(entries_.front());
  if (!lacks_matter_id) return;
  const std::vector<std::string> owner_ids =
      route_.path_pattern == "/v1/me/files/{id}"
          ? std::vector{context_.principal.id}
          : ListDeletedCopyOwners(library, GetLibraryUser(context_), context_.id);
  if (owner_ids.empty()) return;
  const AuditEntry resolved = std::exchange(entries_, {}).front();
  for (const std::string& owner_id : owner_ids) {
    AuditEntry& entry = entries_.emplace_back(CreateRequestEntry(context_, policy_.action));
    entry.set_target_id(resolved.target_id());
    entry.set_target_name(resolved.target_name());
    if (!IsMatterPrincipal(owner_id)) continue;
    entry.set_matter_id(owner_id);
    resolve_names(entry);
  }
}

void RequestAudit::LogReads(int status) {
  std::vector<ResourceRead> reads;
  if (context_.access) reads = context_.access->TakeReads();
  if (!entries_.empty() && policy_.kind != AuditKind::kChange) {
    AuditEntry entry = std::exchange(entries_, {}).front();
    SetAuditStatus(status, entry);
    if (context_.access) {
      entry.set_matter_name(TruncateAuditText(context_.access->GetMatterName(entry.matter_id())));
      const auto own_reads = std::ranges::partition(
          reads, [&](const ResourceRead& read) { return read.target_id != entry.target_id(); });
      if (!own_reads.empty()) SetResource(*context_.access, own_reads.front(), entry);
      reads.erase(own_reads.begin(), own_reads.end());
    }
    // Only a refused request can lack a name.
    AuditLog::NameResolver resolve_names =
        HasUnresolvedName(entry) ? BuildNameResolver(context_) : nullptr;
    AuditLog& log = *context_.services.settings.audit_log;
    if (log.RegisterRead(entry) || policy_.kind == AuditKind::kExport)
      log.QueueEntry(std::move(entry), std::move(resolve_names));
  }
  if (status < 400) LogResourceReads(context_, reads);
}

Awaitable<ApiStatus> RequestAudit::LogResult(const ApiResult<HttpResponse>& result) {
  if (!context_.services.settings.audit_log) co_return ApiStatus();
  const int sent_status = context_.exchange.GetSentStatus();
  const int status = sent_status != 0 ? sent_status
                     : result         ? result->status
                                      : result.error().status;
  const bool is_public = route_.access == Access::kPublic;
  if (is_public && !result && status != 401 && status != 403) co_return ApiStatus();
  LogReads(status);
  if (entries_.empty()) co_return ApiStatus();
  for (AuditEntry& entry : entries_) {
    SetPerson(context_.principal, entry);
    SetAuditStatus(status, entry);
  }
  const ApiStatus write_status = co_await LogChangeOutcome(result);
  co_return is_public ? write_status : ApiStatus();
}

Awaitable<ApiStatus> RequestAudit::LogChangeOutcome(const ApiResult<HttpResponse>& result) {
  if (!result) {
    StartWrite(context_, entries_);
    co_return ApiStatus();
  }
  AuditEntry& entry = entries_.front();
  entry.set_details_json(full_details_json_);
  AddCreatedTarget(result->body, entry);
  if (!policy_.reply_field_names.empty())
    SetAuditDetails(policy_.reply_field_names, {}, nlohmann::json::parse(result->body), entry);
  const ApiResult<ChangeApplied> applied =
      co_await CallCluster<ChangeApplied>(context_.services.cluster, BuildWriteCall(entries_),
                                          PendingCall::Clock::now() + kOutcomeTimeout);
  co_return applied ? ApiStatus() : std::unexpected(applied.error());
}

void LogPendingReads(const RequestContext& context) {
  if (!context.services.settings.audit_log) return;
  LogResourceReads(context, context.access->TakeReads());
}

}  // namespace seqsplit
