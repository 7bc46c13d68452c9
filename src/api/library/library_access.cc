#include "api/library/library_access.h"

#include "selection/selection_service.h"

namespace seqsplit {
namespace {

RouteResult RunLibraryHandler(LibraryHandler handler, RequestContext& context) {
  co_return co_await RunOnLibrary(context,
                                  [&](Library& library) { return handler(context, library); });
}

}  // namespace

Route BuildLibraryRoute(std::string method, std::string path_pattern, LibraryHandler handler,
                        Access access) {
  return {std::move(method), std::move(path_pattern), access,
          std::bind_front(RunLibraryHandler, handler)};
}

Awaitable<ApiStatus> ApplyMatterHeader(RequestContext& context) {
  const std::string matter_id = context.GetRequest().GetHeader("seqsplit-matter");
  if (matter_id.empty()) co_return ApiStatus();
  const bool is_read = context.GetRequest().method == "GET";
  co_return co_await RunOnLibrary(context, [&](Library& library) -> ApiStatus {
    SEQSPLIT_RETURN_IF_ERROR(library.CheckAccess(GetLibraryUser(context), matter_id,
                                                 is_read ? MatterRole::kRead : MatterRole::kEdit));
    if (!is_read) SEQSPLIT_RETURN_IF_ERROR(library.RecordActivity(matter_id));
    context.principal.matter_id = context.principal.context_matter_id = matter_id;
    return {};
  });
}

ApiStatus CheckHasText(const FileInfo& file) {
  if (file.text_byte_count > 0) return {};
  return MakeApiError(422, "file_without_text",
                      fmt::format("The stored file has no text{}{}",
                                  file.error_message.empty() ? "." : ": ", file.error_message));
}

Awaitable<ApiStatus> PrepareFileReply(RequestContext& context, const FileInfo& file,
                                      size_t byte_count) {
  if (IsMatterPrincipal(file.owner_id)) context.principal.context_matter_id = file.owner_id;
  return context.ReserveBodyBytes(byte_count);
}

Awaitable<ApiResult<StoredDocument>> ReadStoredDocument(RequestContext& context,
                                                        const std::string& file_id) {
  co_return co_await RunOnLibrary(context, [&](Library& library) -> ApiResult<StoredDocument> {
    SEQSPLIT_ASSIGN_OR_RETURN(FileInfo file, library.FindFile(GetLibraryUser(context), file_id));
    SEQSPLIT_RETURN_IF_ERROR(CheckHasText(file));
    if (IsMatterPrincipal(file.owner_id)) {
      SEQSPLIT_RETURN_IF_ERROR(library.RecordActivity(file.owner_id));
      context.principal.file_matter_ids.insert(file.owner_id);
    }
    SEQSPLIT_ASSIGN_OR_RETURN(FileText text, library.ReadText(file));
    std::ranges::move(ListContextTags(file), std::back_inserter(context.context_tags));
    // The file's erasure then also erases the embeddings of a request with another scope.
    context.services.settings.selection->NoteScopeUse(
        file.owner_id, context.principal.GetEmbeddingScope(), context.last_byte_time);
    return StoredDocument{std::move(file), std::move(text)};
  });
}

Awaitable<ApiStatus> InheritStoredFiles(RequestContext& context,
                                        const wire::ResponseHeader& previous) {
  Principal& principal = context.principal;
  const bool has_own_files = !context.context_tags.empty();
  std::ranges::copy(previous.context_tags(), std::back_inserter(context.context_tags));
  if (!principal.matter_id.empty()) co_return ApiStatus();
  const auto tag = std::ranges::find_if(previous.context_tags(), [&](const std::string& id) {
    return previous.cache_scope().ends_with(GetMatterScope(id));
  });
  const std::string matter_id = tag == previous.context_tags().end() ? "" : *tag;
  if (principal.context_matter_id != matter_id) principal.context_matter_id.clear();
  if (has_own_files || matter_id.empty()) co_return ApiStatus();
  co_return co_await RunOnLibrary(context, [&](Library& library) -> ApiStatus {
    if (library.CheckAccess(GetLibraryUser(context), matter_id, MatterRole::kRead))
      principal.context_matter_id = matter_id;
    return {};
  });
}

}  // namespace seqsplit
