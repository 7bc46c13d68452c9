#include "api/library/library_access.h"

#include <ranges>

#include "api/answers/record_metadata.h"
#include "api/audit/request_audit.h"
#include "api/library/file_activity.h"
#include "selection/selection_service.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

RouteResult RunLibraryHandler(WorkerPool ApiServices::* pool, LibraryHandler handler,
                              RequestContext& context) {
  co_return co_await RunOnLibraryPool(context.services.*pool, context,
                                      [&](Library& library) { return handler(context, library); });
}

Status OpenFile(const RequestContext& context, Library& library, const FileInfo& file) {
  if (IsMatterPrincipal(file.owner_id))
    SEQSPLIT_RETURN_IF_ERROR(OpenMatter(context, library, file.owner_id, MatterRole::kRead));
  if (context.GetRequest().method != "GET") {
    if (IsMatterPrincipal(file.owner_id))
      SEQSPLIT_RETURN_IF_ERROR(library.RecordActivity(file.owner_id));
    SEQSPLIT_RETURN_IF_ERROR(RecordFileActivity(GetLibraryUser(context), library, {file.id}));
  }
  context.access->AddFile(file);
  if (context.logs_reads_at_once) LogPendingReads(context);
  return {};
}

// A step can have its file's text inline, so only this check notices the file's deletion.
Status OpenStepFile(RequestContext& context, Library& library, FileInfo& file) {
  LibraryUser user = GetLibraryUser(context);
  user.preferred_matter_id = file.owner_id;
  SEQSPLIT_ASSIGN_OR_RETURN(file, library.FindFile(user, file.id));
  AddPromptOwner(context, file.owner_id);
  return OpenFile(context, library, file);
}

// Returns the current blob of each "OWNER/FILE" in the tags of `header`.
Result<std::vector<BlobTag>> FindTaggedBlobs(Library& library, const wire::ResponseHeader& header) {
  std::vector<BlobTag> blobs;
  for (const std::string& tag : header.context_tags()) {
    const size_t separator = tag.find('/');
    if (separator == std::string::npos) continue;
    BlobTag& blob = blobs.emplace_back(tag.substr(0, separator));
    if (IsMatterPrincipal(blob.owner_id)) {
      // The table of an erased matter stays in memory for a moment.
      const Result<MatterEntry> matter =
          library.GetClient().QueryRegistry([&](const RegistryReader& read_registry) {
            return FindMatter(read_registry, blob.owner_id);
          });
      if (!matter && matter.error().code == ErrorCode::kNotFound) continue;
      if (!matter) return std::unexpected(matter.error());
    }
    SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(blob.owner_id));
    const auto file = table->files.find(tag.substr(separator + 1));
    if (file != table->files.end()) blob.blob_id = file->second->blob_id;
  }
  return blobs;
}

// Release 0.3.0 stored no blob tags.
Status InheritContextTags(RequestAccess& access, Library& library,
                          const wire::ResponseHeader& previous) {
  for (const std::string& tag : previous.context_tags()) {
    if (!tag.starts_with(kPrivateTagPrefix)) access.AddContextTag(tag);
  }
  if (std::ranges::any_of(previous.context_tags(),
                          [](const std::string& tag) { return tag.starts_with(kBlobTagPrefix); }))
    return {};
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<BlobTag> blobs, FindTaggedBlobs(library, previous));
  for (const BlobTag& blob : blobs) access.AddContextTag(FormatBlobTag(blob));
  return {};
}

bool IsReviewStep(const wire::ResponseHeader& header) {
  if (!header.api_metadata().contains(R"("review":"rev_)")) return false;
  auto metadata = DecodeRecordMetadata(header.api_metadata()).user_metadata;
  return metadata.contains("review") && metadata["review"] == metadata["conversation"];
}

// Returns the role that a request needs in the matter of its header.
MatterRole GetRequiredRole(const HttpRequest& request) {
  static const TextPattern kPathsThatStoreNothing(
      R"(^/v1/(?:checks|comparisons|documents|embeddings|exports|tokenize|)"
      R"((?:vector_stores/[^/]+/)?search)\z)");
  const bool only_reads = request.method == "GET" || kPathsThatStoreNothing.OccursIn(request.path);
  return only_reads ? MatterRole::kRead : MatterRole::kEdit;
}

}  // namespace

Route BuildLibraryWriteRoute(std::string method, std::string path_pattern, LibraryHandler handler) {
  return {std::move(method), std::move(path_pattern), Access::kUser,
          std::bind_front(RunLibraryHandler, &ApiServices::library_write_workers, handler)};
}

Route BuildLibraryDeletionRoute(std::string path_pattern, LibraryHandler handler) {
  return {"DELETE", std::move(path_pattern), Access::kUser,
          std::bind_front(RunLibraryHandler, &ApiServices::library_deletion_workers, handler)};
}

Route BuildLibraryRoute(std::string method, std::string path_pattern, LibraryHandler handler,
                        Access access) {
  return {std::move(method), std::move(path_pattern), access,
          std::bind_front(RunLibraryHandler, &ApiServices::library_workers, handler)};
}

Awaitable<ApiStatus> OpenNamedMatters(RequestContext& context) {
  const std::string matter_id = context.GetRequest().GetHeader("seqsplit-matter");
  const bool has_step_file = context.review_step && context.review_step->file;
  if (matter_id.empty() && !IsMatterPrincipal(context.id) && !has_step_file) co_return ApiStatus();
  const bool is_read = context.GetRequest().method == "GET";
  co_return co_await RunOnLibrary(context, [&](Library& library) -> ApiStatus {
    if (!matter_id.empty()) {
      SEQSPLIT_RETURN_IF_ERROR(
          OpenMatter(context, library, matter_id, GetRequiredRole(context.GetRequest())));
      if (!is_read) SEQSPLIT_RETURN_IF_ERROR(library.RecordActivity(matter_id));
      context.principal.matter_id = context.principal.context_matter_id = matter_id;
    }
    if (IsMatterPrincipal(context.id)) {
      // The handler refuses a person who is no member. A change does so only with a majority.
      const Status status = OpenMatter(context, library, context.id, MatterRole::kRead);
      if (!status && status.error().code != ErrorCode::kNotFound) return status;
    }
    return has_step_file ? OpenStepFile(context, library, *context.review_step->file) : Status();
  });
}

Status OpenMatter(const RequestContext& context, Library& library, const std::string& matter_id,
                  MatterRole role) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Matter matter,
                            library.CheckAccess(GetLibraryUser(context), matter_id, role));
  context.access->AddMatter(matter, role);
  return {};
}

Result<FileText> ReadFileText(const RequestContext& context, Library& library,
                              const FileInfo& file) {
  SEQSPLIT_RETURN_IF_ERROR(OpenFile(context, library, file));
  return library.ReadText(file);
}

Result<std::string> ReadFileBytes(const RequestContext& context, Library& library,
                                  const FileInfo& file) {
  SEQSPLIT_RETURN_IF_ERROR(OpenFile(context, library, file));
  return library.ReadBytes(file);
}

ApiStatus CheckHasText(const FileInfo& file) {
  if (file.text_byte_count > 0) return {};
  return MakeApiError(422, "file_without_text",
                      fmt::format("The stored file has no text{}{}",
                                  file.error_message.empty() ? "." : ": ", file.error_message));
}

Awaitable<ApiResult<FileInfo>> FindDocument(const RequestContext& context,
                                            const std::string& file_id) {
  co_return co_await RunOnLibrary(context, [&](Library& library) -> ApiResult<FileInfo> {
    SEQSPLIT_ASSIGN_OR_RETURN(FileInfo file, library.FindFile(GetLibraryUser(context), file_id));
    SEQSPLIT_RETURN_IF_ERROR(CheckHasText(file));
    return file;
  });
}

Awaitable<ApiResult<FileText>> ReadDocument(const RequestContext& context, const FileInfo& file) {
  co_return co_await RunOnLibrary(
      context, [&](Library& library) { return ReadFileText(context, library, file); });
}

void AddPromptOwner(RequestContext& context, const std::string& owner_id) {
  Principal& principal = context.principal;
  context.prompt_owner_ids.insert(owner_id);
  if (principal.matter_id.empty()) {
    const bool is_shared = context.prompt_owner_ids.size() == 1 && IsMatterPrincipal(owner_id);
    principal.context_matter_id = is_shared ? owner_id : "";
  }
  // A file's erasure then also erases the embeddings of a request with another scope.
  for (const std::string& id : context.prompt_owner_ids) {
    if (id.empty()) continue;
    context.services.settings.selection->NoteScopeUse(id, principal.GetEmbeddingScope(),
                                                      context.last_byte_time);
  }
}

Result<bool> IsTaggedFileDeleted(Library& library, const wire::ResponseHeader& header) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<BlobTag> blobs, FindTaggedBlobs(library, header));
  return std::ranges::count(blobs, "", &BlobTag::blob_id) > 0;
}

Awaitable<ApiStatus> CheckStepFileExists(const RequestContext& context,
                                         const wire::ResponseHeader& header) {
  if (header.context_tags().empty() || !IsReviewStep(header)) co_return ApiStatus();
  co_return co_await RunOnLibrary(context, [&](Library& library) -> ApiStatus {
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_deleted, IsTaggedFileDeleted(library, header));
    if (!is_deleted) return {};
    return std::unexpected(MakeNotFoundError(header.response_id()));
  });
}

Awaitable<ApiStatus> InheritStoredFiles(RequestContext& context,
                                        const wire::ResponseHeader& previous) {
  if (previous.context_tags().empty()) {
    AddPromptOwner(context, "");
    co_return ApiStatus();
  }
  co_return co_await RunOnLibrary(context, [&](Library& library) -> ApiStatus {
    SEQSPLIT_RETURN_IF_ERROR(InheritContextTags(*context.access, library, previous));
    if (const std::optional<PrivateTag> tag = FindPrivateTag(previous.context_tags())) {
      const auto shared_tokens =
          GetWholePromptTokens(previous) | std::views::take(tag->shared_token_count);
      context.shared_tokens.assign(shared_tokens.begin(), shared_tokens.end());
    }
    std::string shared_matter_id;
    for (const std::string& tag : previous.context_tags()) {
      if (!IsOwnerTag(tag)) continue;
      AddPromptOwner(context, tag);
      if (!IsMatterPrincipal(tag)) continue;
      // A former member keeps their private conversation.
      const Result<Matter> matter =
          library.CheckAccess(GetLibraryUser(context), tag, MatterRole::kRead);
      if (!matter && matter.error().code == ErrorCode::kNotFound) continue;
      if (!matter) return std::unexpected(matter.error());
      SEQSPLIT_RETURN_IF_ERROR(library.RecordActivity(tag));
      if (!previous.cache_scope().ends_with(GetMatterScope(tag))) continue;
      context.access->AddMatter(*matter, MatterRole::kRead);
      shared_matter_id = tag;
    }
    AddPromptOwner(context, shared_matter_id);
    return {};
  });
}

}  // namespace seqsplit
