// The routes under /v1/files. An ID names one of the caller's uploads, or a file of their matters.

#include <charconv>

#include "api/library/file_upload.h"
#include "api/library/library_format.h"
#include "api/requests/document_conversion.h"
#include "documents/page_image_json.h"
#include "library/file_label.h"
#include "library/file_text.h"

namespace seqsplit {
namespace {

using nlohmann::json;

RouteResult CreateFile(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const FileInfo file,
                               co_await StoreUpload(context, context.principal.id));
  co_return BuildJsonResponse(FormatFile(file));
}

ApiResult<HttpResponse> ListFiles(RequestContext& context, Library& library) {
  constexpr int kDefaultLimit = 10'000;
  SEQSPLIT_ASSIGN_OR_RETURN(const FileTable table, library.ListOwnFiles(GetLibraryUser(context)));
  const HttpRequest& request = context.GetRequest();
  return BuildFileListResponse(request, SelectFiles(table, request.GetQueryValue("purpose")),
                               kDefaultLimit, FormatFile);
}

ApiResult<HttpResponse> RetrieveFile(RequestContext& context, Library& library) {
  SEQSPLIT_ASSIGN_OR_RETURN(const FileInfo file,
                            library.FindFile(GetLibraryUser(context), context.id));
  return BuildJsonResponse(FormatFile(file));
}

struct FileOwners {
  std::vector<std::string> editable_ids;
  std::vector<std::string> read_only_ids;
  std::vector<FileInfo> unfinished_copies;  // To matters that the user edits.
};

Result<FileOwners> ListFileOwners(Library& library, const LibraryUser& user,
                                  const std::string& file_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<Matter> matters, library.ListMatters(user));
  std::set<std::string> matter_ids;
  for (const Matter& matter : matters) {
    if (matter.role == MatterRole::kEdit) matter_ids.insert(matter.id);
  }
  FileOwners owners;
  // A copy that ends after this read is in the tables that follow.
  SEQSPLIT_ASSIGN_OR_RETURN(owners.unfinished_copies,
                            library.ListLoggedWrites(matter_ids, file_id));
  for (const Matter& matter : matters) {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(matter.id));
    if (!table->files.contains(file_id)) continue;
    (matter.role == MatterRole::kEdit ? owners.editable_ids : owners.read_only_ids)
        .push_back(matter.id);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const FileTable own_table, library.ListOwnFiles(user));
  if (own_table.files.contains(file_id)) owners.editable_ids.push_back(user.person_id);
  return owners;
}

// Deletes the caller's own copy, and that of each matter which they edit, also one that is being
// made.
ApiResult<HttpResponse> DeleteFile(RequestContext& context, Library& library) {
  constexpr std::chrono::seconds kCopyTimeout(20);
  const LibraryUser user = GetLibraryUser(context);
  bool has_deleted = false;
  FileOwners owners;
  for (std::optional<std::chrono::steady_clock::time_point> deadline;;) {
    SEQSPLIT_ASSIGN_OR_RETURN(owners, ListFileOwners(library, user, context.id));
    if (!deadline && !owners.editable_ids.empty())
      SEQSPLIT_RETURN_IF_ERROR(library.RecordDeletionOfCopies(user, context.id));
    for (const std::string& owner_id : owners.editable_ids) {
      const Status status = library.DeleteFile(user, owner_id, context.id);
      if (!status && status.error().code != ErrorCode::kNotFound)
        return std::unexpected(status.error());
      has_deleted |= status.has_value();
    }
    for (const FileInfo& copy : owners.unfinished_copies) {
      SEQSPLIT_RETURN_IF_ERROR(library.DeleteBlob(user, copy));
      has_deleted = true;
    }
    if (owners.editable_ids.empty() && owners.unfinished_copies.empty()) break;
    if (!deadline) deadline = std::chrono::steady_clock::now() + kCopyTimeout;
    if (std::chrono::steady_clock::now() >= *deadline) {
      return MakeError(ErrorCode::kUnavailable,
                       "The file is still being copied to a matter. Repeat the deletion.");
    }
  }
  if (!has_deleted && owners.read_only_ids.empty()) {
    // The cause can be an unconfirmed deletion, so the error has to be confirmed as a change is.
    SEQSPLIT_RETURN_IF_ERROR(library.GetClient().ChangeRegistry(
        user.check_access, [](const RegistryReader&) { return MakeUnknownFileError(); }));
  } else if (!has_deleted) {
    // A deletion in a matter that the caller only reads fails with the error for that.
    SEQSPLIT_RETURN_IF_ERROR(library.DeleteFile(user, owners.read_only_ids.front(), context.id));
  }
  return BuildJsonResponse({{"id", context.id},
                            {"object", "file"},
                            {"deleted", true},
                            {"remaining_vector_store_ids", owners.read_only_ids}});
}

// It has a path of its own, because release 0.3.0 would ignore a parameter of DeleteFile.
ApiResult<HttpResponse> DeleteOwnCopy(RequestContext& context, Library& library) {
  const LibraryUser user = GetLibraryUser(context);
  SEQSPLIT_ASSIGN_OR_RETURN(const FileTable table, library.ListOwnFiles(user));
  // As above, the error has to be confirmed.
  SEQSPLIT_RETURN_IF_ERROR(
      table.files.contains(context.id)
          ? library.DeleteFile(user, user.person_id, context.id)
          : library.GetClient().ChangeRegistry(
                user.check_access, [](const RegistryReader&) { return MakeUnknownFileError(); }));
  return BuildJsonResponse({{"id", context.id}, {"object", "file"}, {"deleted", true}});
}

// Returns `read_file` of `file`, or of another owner's copy if that one is deleted meanwhile.
template <typename Value>
Result<Value> ReadAnyCopy(const RequestContext& context, Library& library, FileInfo file,
                          Result<Value> (*read_file)(const RequestContext&, Library&,
                                                     const FileInfo&)) {
  for (std::set<std::string> deleted_blob_ids;;) {
    Result<Value> value = read_file(context, library, file);
    if (value || value.error().code != ErrorCode::kNotFound ||
        !deleted_blob_ids.insert(file.blob_id).second)
      return value;
    SEQSPLIT_ASSIGN_OR_RETURN(file, library.FindFile(GetLibraryUser(context), file.id));
  }
}

// Sends the file's original bytes, or its text with the ranges.
RouteResult SendFile(bool sends_text, RequestContext& context) {
  const auto find_file = [&](Library& library) -> ApiResult<FileInfo> {
    return library.FindFile(GetLibraryUser(context), context.id);
  };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const FileInfo file, co_await RunOnLibrary(context, find_file));
  const ApiStatus status =
      co_await context.ReserveBodyBytes(sends_text ? file.text_byte_count : file.byte_count);
  if (!status) co_return std::unexpected(status.error());
  co_return co_await RunOnLibrary(context, [&](Library& library) -> ApiResult<HttpResponse> {
    if (sends_text) {
      SEQSPLIT_RETURN_IF_ERROR(CheckHasText(file));
      SEQSPLIT_ASSIGN_OR_RETURN(const FileText text,
                                ReadAnyCopy(context, library, file, ReadFileText));
      const std::vector<TypedRange> ranges = ListTextRanges(text.text);
      SEQSPLIT_ASSIGN_OR_RETURN(const SharedQuota::Permit permit,
                                context.ReserveReplyBytes(context.reserved_body_bytes +
                                                          ranges.size() * kMaxRangeJsonBytes));
      HttpResponse response = BuildJsonResponse({{"text", text.text},
                                                 {"warnings", text.warnings},
                                                 {"id", file.id},
                                                 {"filename", file.name},
                                                 {"label", GetFileLabel(file)},
                                                 {"token_count", file.token_count}});
      AppendRangesJson(ranges, response.body);
      return response;
    }
    // A browser must not render an uploaded HTML file in this origin.
    HttpResponse response{.headers = {{"Content-Type", "application/octet-stream"},
                                      {"Content-Disposition", "attachment"}}};
    SEQSPLIT_ASSIGN_OR_RETURN(response.body, ReadAnyCopy(context, library, file, ReadFileBytes));
    return response;
  });
}

RouteResult SendPageImage(RequestContext& context) {
  PageRequest request{.uses_ocr = context.GetRequest().GetQueryValue("ocr") == "true"};
  const std::string_view number = context.child_id;
  if (std::from_chars(number.begin(), number.end(), request.page_number) !=
      std::from_chars_result{number.end(), {}})
    co_return MakeApiError(400, "invalid_value", "The page number must be an integer.", "page");
  // The permit also bounds the memory of the file's bytes.
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const SharedQuota::Permit permit,
                               co_await AcquireConversionPermit(context));
  const auto read_bytes = [&](Library& library) -> ApiResult<std::string> {
    SEQSPLIT_ASSIGN_OR_RETURN(const FileInfo file,
                              library.FindFile(GetLibraryUser(context), context.id));
    return ReadAnyCopy(context, library, file, ReadFileBytes);
  };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::string bytes, co_await RunOnLibrary(context, read_bytes));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const PageImage page,
                               co_await RenderFilePage(context, bytes, request));
  const ApiStatus status = co_await context.ReserveBodyBytes(page.jpeg_base64.size());
  if (!status) co_return std::unexpected(status.error());
  co_return co_await context.RunOnWorker(
      [&]() -> ApiResult<HttpResponse> { return BuildJsonResponse(page); });
}

}  // namespace

std::vector<Route> BuildFileRoutes() {
  return {{"POST", "/v1/files", Access::kUser, CreateFile, kMaxUploadBodyBytes},
          BuildLibraryRoute("GET", "/v1/files", ListFiles),
          BuildLibraryRoute("GET", "/v1/files/{id}", RetrieveFile),
          BuildLibraryRoute("DELETE", "/v1/files/{id}", DeleteFile),
          BuildLibraryRoute("DELETE", "/v1/me/files/{id}", DeleteOwnCopy),
          {"GET", "/v1/files/{id}/content", Access::kUser, std::bind_front(SendFile, false)},
          {"GET", "/v1/files/{id}/text", Access::kUser, std::bind_front(SendFile, true)},
          {"GET", "/v1/files/{id}/pages/{child_id}", Access::kUser, SendPageImage}};
}

}  // namespace seqsplit
