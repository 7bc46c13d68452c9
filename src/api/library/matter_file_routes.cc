// The routes for the files and file batches of a matter, which is a vector store in OpenAI's terms.

#include "api/http/multipart_form.h"
#include "api/library/creation_key.h"
#include "api/library/file_upload.h"
#include "api/library/library_format.h"
#include "api/library/sync_sources.h"
#include "library/file_batches.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr int kDefaultListLimit = 20;

ApiResult<std::shared_ptr<const FileTable>> ReadFileTable(const RequestContext& context,
                                                          Library& library) {
  SEQSPLIT_RETURN_IF_ERROR(
      library.CheckAccess(GetLibraryUser(context), context.id, MatterRole::kRead));
  return library.ListFiles(context.id);
}

ApiResult<FileInfo> FindMatterFile(const RequestContext& context, Library& library) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ReadFileTable(context, library));
  const auto found = table->files.find(context.child_id);
  if (found != table->files.end()) return *found->second;
  return MakeUnknownFileError();
}

// Library's functions also take a person's ID for an owner, which these paths must not.
ApiStatus CheckEditAccess(const RequestContext& context, Library& library) {
  SEQSPLIT_RETURN_IF_ERROR(
      library.CheckAccess(GetLibraryUser(context), context.id, MatterRole::kEdit));
  return {};
}

// Copies the one file that the JSON body names, or with a `batch_id` all of them.
Awaitable<ApiResult<std::vector<FileInfo>>> AttachFiles(RequestContext& context,
                                                        std::string batch_id) {
  const CreationKey key = ParseCreationKey(context, context.body);
  const auto find_files = [&](Library& library) -> ApiResult<std::vector<FileInfo>> {
    SEQSPLIT_RETURN_IF_ERROR(CheckEditAccess(context, library));
    SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
    RequestFields fields(body);
    std::vector<FileAttachment> attachments;
    if (batch_id.empty()) {
      attachments = {ParseAttachment(fields)};
    } else {
      SEQSPLIT_ASSIGN_OR_RETURN(attachments, ParseAttachments(fields));
    }
    if (attachments.empty()) fields.RejectValue("file_ids", "an array with at least one ID");
    SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
    return FindAttachedFiles(context, library, attachments);
  };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(std::vector<FileInfo> files,
                               co_await RunOnLibrary(context, find_files));
  co_return co_await CopyFiles(context, std::move(files), context.id, batch_id, key);
}

RouteResult CreateMatterFile(RequestContext& context) {
  if (!IsMatterPrincipal(context.id)) co_return MakeUnknownMatterError();
  if (IsMultipartForm(context.GetRequest().GetHeader("content-type"))) {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(const FileInfo file, co_await StoreUpload(context, context.id));
    co_return BuildJsonResponse(FormatMatterFile(file));
  }
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::vector<FileInfo> files,
                               co_await AttachFiles(context, ""));
  co_return BuildJsonResponse(FormatMatterFile(files.front()));
}

// The order is that in which the matter first got `files`. An attached file's ID is older than
// that. A cursor is only an ID, so a file that is attached again has to keep its position.
ApiResult<HttpResponse> BuildFilteredList(const RequestContext& context, Library& library,
                                          const FileTable& table, FileList files) {
  const HttpRequest& request = context.GetRequest();
  if (const std::string status = request.GetQueryValue("filter"); !status.empty())
    std::erase_if(files, [&](const auto& file) { return GetFileStatus(*file) != status; });
  const auto find_cursor_time = [&](const std::string& id) -> std::optional<int64_t> {
    const auto found = table.files.find(id);
    if (found == table.files.end()) return library.FindDeletedFileTime(context.id, id);
    return GetListTime(*found->second);
  };
  return BuildFileListResponse(request, files, kDefaultListLimit, FormatMatterFile,
                               find_cursor_time);
}

ApiResult<HttpResponse> ListMatterFiles(RequestContext& context, Library& library) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ReadFileTable(context, library));
  return BuildFilteredList(context, library, *table,
                           SelectFiles(*table, context.GetRequest().GetQueryValue("purpose")));
}

ApiResult<HttpResponse> RetrieveMatterFile(RequestContext& context, Library& library) {
  SEQSPLIT_ASSIGN_OR_RETURN(const FileInfo file, FindMatterFile(context, library));
  return BuildJsonResponse(FormatMatterFile(file));
}

ApiResult<HttpResponse> UpdateMatterFile(RequestContext& context, Library& library) {
  SEQSPLIT_RETURN_IF_ERROR(CheckEditAccess(context, library));
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  const std::string attributes_json = ParseAttributes(fields).value_or("{}");
  const json source = ParseSyncSource(fields, context.principal.id);
  const bool has_attributes = body.contains("attributes");
  if (!has_attributes && source.is_null()) fields.RejectValue("attributes", "an object or null");
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  const auto change_file = [&](FileInfo& file) {
    if (has_attributes) SetAttributes(file, attributes_json);
    return source.is_null() ? Status() : SetSyncSource(file, source);
  };
  SEQSPLIT_ASSIGN_OR_RETURN(
      const FileInfo file,
      library.UpdateFile(GetLibraryUser(context), context.id, context.child_id, change_file));
  return BuildJsonResponse(FormatMatterFile(file));
}

ApiResult<HttpResponse> DeleteMatterFile(RequestContext& context, Library& library) {
  SEQSPLIT_RETURN_IF_ERROR(CheckEditAccess(context, library));
  const LibraryUser user = GetLibraryUser(context);
  const std::string successor_id = context.GetRequest().GetQueryValue("replaced_by");
  const std::string can_be_renamed = context.GetRequest().GetQueryValue("can_be_renamed");
  if (!can_be_renamed.empty() && can_be_renamed != "true" && can_be_renamed != "false")
    return MakeError(ErrorCode::kInvalidArgument, "'can_be_renamed' must be true or false.");
  Library::DeletionHook check_source;
  if (const std::string id = context.GetRequest().GetQueryValue("sync_source"); !id.empty()) {
    check_source = [&, id](const FileInfo& file) {
      return CheckIsOnlySyncSource(file, context.principal.id, id);
    };
  }
  SEQSPLIT_RETURN_IF_ERROR(
      successor_id.empty()
          ? library.DeleteFile(user, context.id, context.child_id, check_source,
                               can_be_renamed == "true")
          : library.ReplaceFile(user, context.id, context.child_id, successor_id, check_source));
  return BuildJsonResponse(
      {{"id", context.child_id}, {"object", "vector_store.file.deleted"}, {"deleted", true}});
}

RouteResult SendMatterFileText(RequestContext& context) {
  const auto find_file = [&](Library& library) { return FindMatterFile(context, library); };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const FileInfo file, co_await RunOnLibrary(context, find_file));
  const ApiStatus status = co_await context.ReserveBodyBytes(file.text_byte_count);
  if (!status) co_return std::unexpected(status.error());
  co_return co_await RunOnLibrary(context, [&](Library& library) -> ApiResult<HttpResponse> {
    SEQSPLIT_RETURN_IF_ERROR(CheckHasText(file));
    SEQSPLIT_ASSIGN_OR_RETURN(const FileText text, ReadFileText(context, library, file));
    const json part = {{"type", "text"}, {"text", text.text}};
    return BuildJsonResponse({{"object", "vector_store.file_content.page"},
                              {"data", json::array({part})},
                              {"has_more", false},
                              {"next_page", nullptr}});
  });
}

ApiResult<HttpResponse> RetrieveBatch(RequestContext& context, Library& library) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ReadFileTable(context, library));
  SEQSPLIT_ASSIGN_OR_RETURN(const FileList files,
                            ListBatchFiles(library, *table, context.child_id));
  return BuildJsonResponse({{"id", context.child_id},
                            {"object", "vector_store.files_batch"},
                            {"created_at", GetLibraryIdTime(context.child_id) / 1000},
                            {"vector_store_id", context.id},
                            {"status", "completed"},
                            {"file_counts", FormatFileCounts(files)}});
}

ApiResult<HttpResponse> ListFilesOfBatch(RequestContext& context, Library& library) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ReadFileTable(context, library));
  SEQSPLIT_ASSIGN_OR_RETURN(FileList files, ListBatchFiles(library, *table, context.child_id));
  return BuildFilteredList(context, library, *table, std::move(files));
}

// A batch is stored after its files, so a repeat that finds it attaches none.
RouteResult CreateBatch(RequestContext& context) {
  const CreationKey key = ParseCreationKey(context, context.body);
  const auto find_stored_id = [&](Library& library) -> ApiResult<std::string> {
    SEQSPLIT_RETURN_IF_ERROR(CheckEditAccess(context, library));
    SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(context.id));
    for (const std::string& id : ListBatchIds(*table)) {
      SEQSPLIT_ASSIGN_OR_RETURN(const bool is_repeat, key.MatchId(id));
      if (is_repeat) return id;
    }
    return std::string();
  };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(context.child_id, co_await RunOnLibrary(context, find_stored_id));
  if (!context.child_id.empty()) {
    co_return co_await RunOnLibrary(
        context, [&](Library& library) { return RetrieveBatch(context, library); });
  }
  context.child_id = key.GenerateId(kBatchIdPrefix);
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::vector<FileInfo> files,
                               co_await AttachFiles(context, context.child_id));
  co_return co_await RunLibraryWrite(context, [&](Library& library) -> ApiResult<HttpResponse> {
    const auto store_batch = [&](int64_t /*revision*/, const std::string& new_id) -> Status {
      // A repeat can have stored the batch meanwhile.
      const std::string id = key.key_digits.empty() ? "" : find_stored_id(library).value_or("");
      context.child_id = id.empty() ? new_id : id;
      return StoreBatch(library, GetLibraryUser(context), context.id, context.child_id, files);
    };
    SEQSPLIT_RETURN_IF_ERROR(
        key.key_digits.empty()
            ? store_batch(0, context.child_id)
            : library.GetRevisionAllocator().RunCreation(
                  context.id, key.key_digits, key.parameter_digits, context.child_id, store_batch));
    return RetrieveBatch(context, library);
  });
}

}  // namespace

std::vector<Route> BuildMatterFileRoutes() {
  const std::string files = "/v1/vector_stores/{id}/files";
  const std::string batches = "/v1/vector_stores/{id}/file_batches";
  return {{"POST", files, Access::kUser, CreateMatterFile, kMaxUploadBodyBytes},
          BuildLibraryRoute("GET", files, ListMatterFiles),
          BuildLibraryRoute("GET", files + "/{child_id}", RetrieveMatterFile),
          BuildLibraryWriteRoute("POST", files + "/{child_id}", UpdateMatterFile),
          BuildLibraryDeletionRoute(files + "/{child_id}", DeleteMatterFile),
          {"GET", files + "/{child_id}/content", Access::kUser, SendMatterFileText},
          {"POST", batches, Access::kUser, CreateBatch},
          BuildLibraryRoute("GET", batches + "/{child_id}", RetrieveBatch),
          BuildLibraryRoute("POST", batches + "/{child_id}/cancel", RetrieveBatch),
          BuildLibraryRoute("GET", batches + "/{child_id}/files", ListFilesOfBatch)};
}

}  // namespace seqsplit
