#include "api/library/file_upload.h"

#include <algorithm>
#include <ranges>

#include "api/http/multipart_form.h"
#include "api/library/library_format.h"
#include "api/library/sync_sources.h"
#include "api/requests/document_conversion.h"
#include "base/bytes.h"
#include "base/crypto.h"
#include "tokenizer/utf8.h"

namespace seqsplit {

using nlohmann::json;

const size_t kMaxUploadBodyBytes = kMaxDocumentBytes + (64 << 10);

namespace {

// OpenAI's limits count characters, which have up to 4 bytes.
constexpr size_t kMaxAttributeCount = 16;
constexpr size_t kMaxAttributeKeyBytes = 256;
constexpr size_t kMaxAttributeValueBytes = 2048;
constexpr size_t kMaxAttributesJsonBytes = 10'240;
constexpr size_t kMaxAttachmentCount = 2000;
constexpr size_t kMaxPurposeBytes = 64;
constexpr size_t kMaxEncodingBytes = 64;
// OpenAI's SDK sends five files at once, and repeats a refused one only twice.
constexpr std::chrono::minutes kQueueTimeout(5);

struct Upload {
  FileInfo file;
  std::string_view bytes;  // A view of the request's body.
  json sync_source;
  CreationKey key;
};

bool AreValidAttributes(const json& attributes) {
  if (!attributes.is_object() || attributes.size() > kMaxAttributeCount) return false;
  for (const auto& [key, value] : attributes.items()) {
    const bool is_short_string =
        value.is_string() && value.get_ref<const std::string&>().size() <= kMaxAttributeValueBytes;
    if (key.size() > kMaxAttributeKeyBytes ||
        !(value.is_number() || value.is_boolean() || is_short_string))
      return false;
  }
  return attributes.dump().size() <= kMaxAttributesJsonBytes;
}

json GetPath(const FileInfo& file) {
  const json sources = ListSyncSources(file);
  return (sources.empty() ? json::parse(file.attributes_json) : sources[0]).value("path", json());
}

ApiResult<Upload> ParseUpload(const RequestContext& context, const std::string& owner_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(
      FormFields form,
      ParseMultipartForm(context.GetRequest().GetHeader("content-type"), context.body));
  const auto file_field = form.extract("file");
  if (!file_field)
    return MakeApiError(400, "invalid_value", "The form has no field 'file'.", "file");
  Upload upload{{.owner_id = owner_id}, file_field.mapped().content};
  if (upload.bytes.size() > kMaxDocumentBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "The file has {} bytes; the limit is {}.",
                     upload.bytes.size(), kMaxDocumentBytes);
  }
  json parameters = {{"filename", file_field.mapped().filename}};
  for (const auto& [name, field] : form) {
    const std::string_view content = field.content.substr(0, 8 * kMaxAttributesJsonBytes);
    parameters[name] = ReplaceInvalidUtf8(content);
    if (name != "attributes" && name != "sync_source") continue;
    if (const ApiResult<json> object = ParseJsonBody(content, /*max_depth=*/2))
      parameters[name] = *object;
  }
  RequestFields fields(parameters);
  FileInfo& file = upload.file;
  file.name = fields.GetLabel("filename");
  file.purpose = fields.GetString("purpose").value_or(file.purpose);
  if (file.purpose.empty() || file.purpose.size() > kMaxPurposeBytes ||
      file.purpose.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789._-") !=
          std::string::npos) {
    fields.RejectValue("purpose", "a name such as 'assistants' or 'user_data'");
  }
  if (IsMatterPrincipal(owner_id)) {
    file.attributes_json = ParseAttributes(fields).value_or("{}");
    upload.sync_source = ParseSyncSource(fields, context.principal.id);
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  if (!upload.sync_source.is_null())
    SEQSPLIT_RETURN_IF_ERROR(SetSyncSource(file, upload.sync_source));
  file.sha256 = EncodeHex(ComputeSha256(upload.bytes));
  file.text_encoding = ReplaceInvalidUtf8(
      context.GetRequest().GetQueryValue("encoding").substr(0, kMaxEncodingBytes));
  file.uploader_id = context.principal.id;
  file.first_readable_rotation = context.principal.first_readable_rotation;
  const json key_parameters = {file.sha256, file.name, file.purpose, file.attributes_json,
                               file.text_encoding};
  upload.key = ParseCreationKey(context, key_parameters.dump(),
                                IsMatterPrincipal(owner_id) ? 0 : file.first_readable_rotation);
  return upload;
}

bool IsRepeatable(const Upload& upload) {
  return !GetPath(upload.file).is_null() || !upload.key.key_digits.empty();
}

// The equal file can also be another request's, whose deletion would erase this one's. So a retry
// without a key or a path does not get it.
Status CheckIsNoRetriedUpload(Library& library, const Upload& upload) {
  if (!upload.key.is_sdk_retry || IsRepeatable(upload)) return {};
  const auto get_fields = [](const FileInfo& file) {
    return std::tie(file.sha256, file.name, file.purpose, file.attributes_json, file.text_encoding,
                    file.uploader_id, file.first_readable_rotation);
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const ReachableFiles files,
                            library.ListReachableFiles(upload.file.owner_id));
  for (const auto& [id, stored] : files.table->files | std::views::reverse) {
    if (get_fields(*stored) != get_fields(upload.file) ||
        !IsWithinSdkRetryPeriod(GetLibraryIdTime(id)))
      continue;
    return MakeError(ErrorCode::kConflict,
                     "An earlier attempt of this request can have stored the file {}. Use that, or "
                     "send a new request. With an Idempotency-Key, a retry returns its file.",
                     id);
  }
  return {};
}

// Adds the attributes and the sync source of `upload` to those of an equal file.
Status MergeUpload(const Upload& upload, FileInfo& stored) {
  // A sync must never delete a file that was uploaded in another way.
  if (!upload.sync_source.is_null())
    return ListSyncSources(stored).empty() ? Status() : SetSyncSource(stored, upload.sync_source);
  // A repeat must not revert the changes since the upload with its key.
  if (!upload.key.RecordRequest(stored)) return {};
  json attributes = json::parse(stored.attributes_json);
  attributes.update(json::parse(upload.file.attributes_json));
  if (!AreValidAttributes(attributes)) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "With those of the equal stored file, 'attributes' would be too large.");
  }
  SetAttributes(stored, attributes.dump());
  return {};
}

// Returns the file that an earlier upload of the same bytes stored, if that had the same path or
// Idempotency-Key.
ApiResult<std::optional<FileInfo>> FindEqualFile(Library& library, const Upload& upload) {
  const FileInfo& file = upload.file;
  const json path = GetPath(file);
  std::optional<FileInfo> equal_file;
  if (!IsRepeatable(upload)) return equal_file;
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(file.owner_id));
  // As `seqsplit sync` selects among equal files.
  const auto get_rank = [&](const FileInfo& stored) {
    return std::tuple(stored.error_code.empty(), HasSyncSource(stored, upload.sync_source),
                      !ListSyncSources(stored).empty());
  };
  for (const auto& [id, stored] : table->files) {
    SEQSPLIT_RETURN_IF_ERROR(upload.key.MatchId(id));
    if (stored->sha256 == file.sha256 && upload.key.HasChangedFile(*stored)) return *stored;
    if (path.is_null() || stored->sha256 != file.sha256 || stored->name != file.name ||
        stored->purpose != file.purpose || GetPath(*stored) != path)
      continue;
    if (FileInfo merged = *stored; !upload.sync_source.is_null() && !MergeUpload(upload, merged))
      continue;
    if (!equal_file || get_rank(*stored) > get_rank(*equal_file)) equal_file = *stored;
  }
  return equal_file;
}

// Another text replaces the file, which a sync may do only as the file's only source.
bool ChangesEncoding(const FileInfo& stored, const Upload& upload) {
  const std::string& encoding = upload.file.text_encoding;
  return !encoding.empty() && encoding != stored.text_encoding &&
         (upload.sync_source.is_null() || !stored.error_code.empty() ||
          (HasSyncSource(stored, upload.sync_source) && ListSyncSources(stored).size() == 1));
}

// The cause of an error can be a timeout, or a text encoding that the request now names.
bool NeedsConversion(const FileInfo& stored, const Upload& upload) {
  return !stored.error_code.empty() || ChangesEncoding(stored, upload);
}

Result<FileInfo> UpdateEqualFile(const LibraryUser& user, Library& library, const Upload& upload,
                                 const std::string& file_id) {
  return library.UpdateFile(user, upload.file.owner_id, file_id, [&](FileInfo& stored) {
    if (ChangesEncoding(stored, upload)) stored.text_encoding = upload.file.text_encoding;
    return MergeUpload(upload, stored);
  });
}

// `successor` was stored with an earlier version's name, attributes and sources. Returns it with
// those of `replaced`, except for what an update of `successor` itself has changed.
Result<FileInfo> CopyUpdates(const LibraryUser& user, Library& library, const FileInfo& replaced,
                             const FileInfo& successor) {
  const json sources = ListSyncSources(replaced);
  if (replaced.attributes_json == successor.attributes_json &&
      sources == ListSyncSources(successor))
    return successor;
  return library.UpdateFile(user, successor.owner_id, successor.id, [&](FileInfo& file) {
    if (ListSyncSources(file) == ListSyncSources(successor)) {
      file.sync_sources_json = sources.dump();
      file.rename_count += std::exchange(file.name, replaced.name) != replaced.name;
    }
    if (file.attributes_json == successor.attributes_json)
      SetAttributes(file, replaced.attributes_json);
    return Status();
  });
}

// Keeps an equal file if its conversion had the same result, and otherwise replaces it. A new file
// gets the `id` of the upload's, if that is set, with `check_id` as in Library::StoreFile.
ApiResult<FileInfo> StoreConversion(const RequestContext& context, Library& library,
                                    const Upload& upload, const FileText& text,
                                    const std::function<Status()>& check_id) {
  const LibraryUser user = GetLibraryUser(context);
  FileInfo file = upload.file;
  // The same upload can have ended on another node during the conversion.
  SEQSPLIT_ASSIGN_OR_RETURN(std::optional<FileInfo> stored, FindEqualFile(library, upload));
  if (!stored) {
    upload.key.RecordRequest(file);
    Result<FileInfo> new_file = library.StoreFile(user, file, upload.bytes, text, check_id);
    if (new_file && GetPath(*new_file) != GetPath(file)) {
      // A failed attempt has stored the ID's file, and that was moved since.
      file.id = upload.key.GenerateId("file-");
      new_file = library.StoreFile(user, file, upload.bytes, text);
    } else if (new_file && new_file->attributes_json != file.attributes_json) {
      new_file = UpdateEqualFile(user, library, upload, new_file->id);
    }
    if (new_file || IsRepeatable(upload)) return new_file;
    return std::unexpected(upload.key.MarkUnconfirmed(new_file.error()));
  }
  if (stored->error_code.empty() && !file.error_code.empty())
    return MakeApiError(422, "file_without_text", file.error_message);
  bool has_same_result = stored->error_code == file.error_code;
  if (has_same_result && file.error_code.empty() && NeedsConversion(*stored, upload)) {
    SEQSPLIT_ASSIGN_OR_RETURN(const FileText stored_text, ReadFileText(context, library, *stored));
    has_same_result = stored_text.text == text.text;
  }
  if (has_same_result) {
    file.id = stored->id;  // This completes a write of it that has not ended.
    const auto check_existence = [&]() -> Status {
      SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(file.owner_id));
      return table->files.contains(file.id) ? Status() : MakeUnknownFileError();
    };
    SEQSPLIT_RETURN_IF_ERROR(library.StoreFile(user, file, upload.bytes, text, check_existence));
    return UpdateEqualFile(user, library, upload, file.id);
  }
  if (file.id == stored->id || file.id.empty()) file.id = upload.key.GenerateId("file-");
  upload.key.RecordRequest(file);
  SEQSPLIT_RETURN_IF_ERROR(MergeUpload(upload, *stored));
  file.attributes_json = stored->attributes_json;
  file.sync_sources_json = ListSyncSources(*stored).dump();
  SEQSPLIT_ASSIGN_OR_RETURN(file, library.StoreFile(user, std::move(file), upload.bytes, text));
  const auto copy_updates = [&](FileInfo replaced) -> Status {
    SEQSPLIT_RETURN_IF_ERROR(MergeUpload(upload, replaced));
    SEQSPLIT_ASSIGN_OR_RETURN(file, CopyUpdates(user, library, replaced, file));
    return {};
  };
  if (const Status status =
          library.ReplaceFile(user, file.owner_id, stored->id, file.id, copy_updates);
      !status && status.error().code != ErrorCode::kNotFound)
    return std::unexpected(status.error());
  return file;
}

// An upload that ends after an overlapping one hides that one's blob. Unless the file has been
// updated since, this adds the attributes that only that blob has. `manifests` are the file's.
Status AddHiddenAttributes(const LibraryUser& user, Library& library,
                           const std::vector<FileInfo>& manifests) {
  if (manifests.size() < 2) return {};
  const FileInfo &current = manifests.back(), &hidden = manifests[manifests.size() - 2];
  if (std::ranges::count(manifests, current.blob_id, &FileInfo::blob_id) > 1 ||
      !hidden.successor_blob_id.empty())
    return {};
  json attributes = json::parse(hidden.attributes_json);
  attributes.update(json::parse(current.attributes_json));
  if (attributes == json::parse(current.attributes_json) || !AreValidAttributes(attributes))
    return {};
  SEQSPLIT_RETURN_IF_ERROR(
      library.UpdateFile(user, current.owner_id, current.id, [&](FileInfo& file) {
        if (file.manifest_id == current.manifest_id) SetAttributes(file, attributes.dump());
        return Status();
      }));
  return {};
}

// `stored` is the result of `upload`, which a repeat has overtaken with another blob. The upload
// counts as the earlier one, so it sets no attribute that the repeat or a later update has set.
Result<FileInfo> AddOmittedAttributes(const LibraryUser& user, Library& library, Upload upload,
                                      const FileInfo& stored) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto manifests,
                            ListAllManifests(library.GetClient(), stored.owner_id, stored.id));
  SEQSPLIT_RETURN_IF_ERROR(AddHiddenAttributes(user, library, manifests));
  json attributes = json::parse(upload.file.attributes_json);
  for (const FileInfo& manifest : manifests) {
    if (manifest.blob_id != manifests.back().blob_id) continue;
    const json other_attributes = json::parse(manifest.attributes_json);
    for (const auto& [name, value] : other_attributes.items()) attributes.erase(name);
  }
  upload.file.attributes_json = attributes.dump();
  return UpdateEqualFile(user, library, upload, stored.id);
}

// A repeat that overlaps the first upload waits for its lock, or writes the same file.
ApiResult<FileInfo> StoreConversionExclusively(const RequestContext& context, Library& library,
                                               Upload upload, const FileText& text) {
  FileInfo& uploaded = upload.file;
  const json path = GetPath(uploaded);
  const std::string lock_name =
      json({uploaded.sha256, uploaded.name, uploaded.purpose, path,
            path.is_null() ? upload.key.key_digits + uploaded.uploader_id : ""})
          .dump();
  std::optional<ApiResult<FileInfo>> file;
  RevisionAllocator& locks = library.GetRevisionAllocator();
  const auto store_file = [&](int64_t revision, const std::string& file_id) -> Status {
    uploaded.id = file_id;
    uploaded.revision = revision;
    file = StoreConversion(context, library, upload, text, [&] {
      return locks.CheckCreationIsOpen(uploaded.owner_id, lock_name, file_id);
    });
    if (*file) return {};
    return MakeError(ErrorCode::kUnavailable, "{}", file->error().message);
  };
  const Status status =
      locks.RunCreation(uploaded.owner_id, lock_name, uploaded.text_encoding + uploaded.error_code,
                        upload.key.GenerateId("file-"), store_file);
  if (!file) return std::unexpected(status.error());
  if (status || !*file) return *std::move(file);
  // The lock was taken over, so the file can have the blob of a repeat, with other attributes.
  const auto add_attributes = [&](const LibraryUser& holder, int64_t /*revision*/) {
    const auto updated = AddOmittedAttributes(holder, library, upload, **file);
    if (updated || updated.error().code != ErrorCode::kNotFound) file = updated;
    return Status();
  };
  SEQSPLIT_RETURN_IF_ERROR(locks.RunExclusively(GetLibraryUser(context), uploaded.owner_id,
                                                lock_name, 0, add_attributes));
  return *std::move(file);
}

// The deletion of an equal file, or the end of an equal upload, makes an attempt fail with 404.
ApiResult<FileInfo> StoreConversionWithRetries(const RequestContext& context, Library& library,
                                               const Upload& upload, const FileText& text) {
  constexpr int kMaxAttemptCount = 5;
  if (!IsRepeatable(upload)) return StoreConversion(context, library, upload, text, nullptr);
  const std::string& owner_id = upload.file.owner_id;
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    // `seqsplit sync` deletes its own duplicates.
    ApiResult<FileInfo> file = upload.sync_source.is_null()
                                   ? StoreConversionExclusively(context, library, upload, text)
                                   : StoreConversion(context, library, upload, text, nullptr);
    if (file || file.error().status != 404) return file;
    if (!IsMatterPrincipal(owner_id)) continue;
    SEQSPLIT_RETURN_IF_ERROR(
        library.CheckAccess(GetLibraryUser(context), owner_id, MatterRole::kEdit));
  }
  return MakeError(ErrorCode::kUnavailable,
                   "An equal file was deleted during each of {} attempts. Repeat the upload.",
                   kMaxAttemptCount);
}

// Sets the error of `file` if its contents are the cause of a failure.
Awaitable<ApiResult<Document>> ConvertUpload(const RequestContext& context, std::string_view bytes,
                                             FileInfo& file) {
  const auto deadline = context.last_byte_time + kQueueTimeout;
  // Uploads share the conversions of bulk work, which leaves the others to interactive requests.
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const SharedQuota::Permit bulk_permit,
                               co_await context.services.flex_conversion_quota.AcquirePermit(
                                   context.principal.id, 1, deadline));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(
      const SharedQuota::Permit permit,
      co_await context.services.conversion_quota.AcquirePermit(context.principal.id, 1, deadline));
  ApiResult<ConvertedFile> converted =
      co_await ConvertFile(context, bytes, ConversionMode::kBackground);
  if (converted) {
    file.token_count = converted->token_count;
    co_return std::move(converted->document);
  }
  if (converted.error().status >= 500) co_return std::unexpected(converted.error());
  file.error_code = converted.error().status == 415 ? "unsupported_file" : "invalid_file";
  file.error_message = ReplaceInvalidUtf8(converted.error().message);
  co_return Document();
}

// The attributes of `source` are empty if the request has none. Writes nothing if `is_abandoned`.
Result<FileInfo> CopyFile(const RequestContext& context, Library& library, const FileInfo& source,
                          const std::string& matter_id, const CreationKey& key,
                          const std::function<bool()>& is_abandoned) {
  const auto check_client = [&]() -> Status {
    if (!is_abandoned()) return {};
    return MakeError(ErrorCode::kCancelled, "The client has closed the connection.");
  };
  const LibraryUser user = GetLibraryUser(context);
  const auto set_attributes = [&](FileInfo& stored) {
    if (!source.attributes_json.empty() && key.RecordRequest(stored))
      SetAttributes(stored, source.attributes_json);
    return Status();
  };
  if (source.owner_id != matter_id) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string bytes, ReadFileBytes(context, library, source));
    SEQSPLIT_ASSIGN_OR_RETURN(const FileText text, ReadFileText(context, library, source));
    FileInfo copy = source;
    copy.owner_id = matter_id;
    copy.sync_sources_json = "[]";
    copy.attributes_json = "{}";
    copy.request_digests.clear();
    SEQSPLIT_RETURN_IF_ERROR(set_attributes(copy));
    SEQSPLIT_RETURN_IF_ERROR(check_client());
    SEQSPLIT_ASSIGN_OR_RETURN(copy, library.StoreCopy(user, source, std::move(copy), bytes, text));
    if (FileInfo changed = copy; set_attributes(changed) && changed == copy) return copy;
  }
  SEQSPLIT_RETURN_IF_ERROR(check_client());
  return library.UpdateFile(user, matter_id, source.id, set_attributes);
}

}  // namespace

Awaitable<ApiResult<FileInfo>> StoreUpload(RequestContext& context, std::string owner_id) {
  const LibraryUser user = GetLibraryUser(context);
  Upload upload;
  const auto parse_upload = [&](Library& library) -> ApiResult<std::optional<FileInfo>> {
    if (owner_id != user.person_id)
      SEQSPLIT_RETURN_IF_ERROR(library.CheckAccess(user, owner_id, MatterRole::kEdit));
    SEQSPLIT_ASSIGN_OR_RETURN(upload, ParseUpload(context, owner_id));
    SEQSPLIT_RETURN_IF_ERROR(CheckIsNoRetriedUpload(library, upload));
    SEQSPLIT_ASSIGN_OR_RETURN(const std::optional<FileInfo> stored, FindEqualFile(library, upload));
    if (!stored || NeedsConversion(*stored, upload)) return std::nullopt;
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_unfinished, library.IsBeingWritten(*stored));
    if (is_unfinished) return std::nullopt;
    Result<FileInfo> updated = UpdateEqualFile(user, library, upload, stored->id);
    if (!updated && updated.error().code == ErrorCode::kNotFound) return std::nullopt;
    return updated;
  };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::optional<FileInfo> equal_file,
                               co_await RunLibraryWrite(context, parse_upload));
  if (equal_file) co_return *equal_file;
  Document document;
  if (!IsApplicationPurpose(upload.file.purpose)) {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(document,
                                 co_await ConvertUpload(context, upload.bytes, upload.file));
  }
  co_return co_await RunLibraryWrite(context, [&](Library& library) -> ApiResult<FileInfo> {
    FileText text;
    if (!document.text.empty()) text = {std::move(document.text), std::move(document.warnings)};
    return StoreConversionWithRetries(context, library, upload, text);
  });
}

std::optional<std::string> ParseAttributes(RequestFields& fields) {
  const json* attributes = fields.GetJson("attributes");
  if (attributes == nullptr) return std::nullopt;
  if (AreValidAttributes(*attributes)) return attributes->dump();
  fields.RejectValue(
      "attributes",
      fmt::format("an object of at most {} bytes with at most {} numbers, booleans "
                  "and strings of at most {} bytes",
                  kMaxAttributesJsonBytes, kMaxAttributeCount, kMaxAttributeValueBytes));
  return std::nullopt;
}

ApiResult<std::vector<FileAttachment>> ParseAttachments(RequestFields& fields) {
  fields.IgnoreFields({"chunking_strategy"});
  const std::optional<std::string> common_attributes = ParseAttributes(fields);
  const auto get_array = [&](const char* name, json::value_t item_type, const char* item_name) {
    const json* value = fields.GetJson(name);
    if (value == nullptr) return json::array();
    if (value->is_array() && value->size() <= kMaxAttachmentCount &&
        std::ranges::all_of(*value, [&](const json& item) { return item.type() == item_type; }))
      return *value;
    fields.RejectValue(name,
                       fmt::format("an array of at most {} {}", kMaxAttachmentCount, item_name));
    return json::array();
  };
  std::vector<FileAttachment> attachments;
  for (const json& id : get_array("file_ids", json::value_t::string, "strings"))
    attachments.push_back({id.get<std::string>(), common_attributes});
  for (const json& item : get_array("files", json::value_t::object, "objects")) {
    RequestFields item_fields(item, "files[]");
    attachments.push_back(ParseAttachment(item_fields));
    SEQSPLIT_RETURN_IF_ERROR(item_fields.Finish());
  }
  return attachments;
}

FileAttachment ParseAttachment(RequestFields& fields) {
  fields.IgnoreFields({"chunking_strategy"});
  const std::string file_id = fields.GetLabel("file_id");
  if (file_id.empty()) fields.RejectValue("file_id", "the ID of a stored file");
  return {file_id, ParseAttributes(fields)};
}

ApiResult<std::vector<FileInfo>> FindAttachedFiles(const RequestContext& context, Library& library,
                                                   const std::vector<FileAttachment>& attachments) {
  std::vector<FileInfo> files;
  for (const FileAttachment& attachment : attachments) {
    SEQSPLIT_ASSIGN_OR_RETURN(FileInfo file,
                              library.FindFile(GetLibraryUser(context), attachment.file_id));
    file.attributes_json = attachment.attributes_json.value_or("");
    files.push_back(std::move(file));
  }
  return files;
}

Awaitable<ApiResult<std::vector<FileInfo>>> CopyFiles(RequestContext& context,
                                                      std::vector<FileInfo> files,
                                                      std::string matter_id, std::string batch_id,
                                                      CreationKey key) {
  // A client that has gone can have repeated the request, and deleted a file since. Only a matter's
  // creation without a key has no repeat that would add the remaining files.
  const bool is_repeatable = !batch_id.empty() || !key.key_digits.empty();
  const std::function<bool()> is_client_gone = context.exchange.CreateDisconnectProbe();
  const auto is_abandoned = [&] { return is_repeatable && is_client_gone(); };
  for (FileInfo& file : files) {
    const auto deadline = std::chrono::steady_clock::now() + kQueueTimeout;
    SEQSPLIT_ASSIGN_OR_CO_RETURN(
        const SharedQuota::Permit permit,
        co_await context.services.large_body_memory_quota.AcquirePermit(
            context.principal.id, file.byte_count + file.text_byte_count, deadline));
    file.batch_id = batch_id;
    const auto copy_file = [&](Library& library) -> ApiResult<FileInfo> {
      return CopyFile(context, library, file, matter_id, key, is_abandoned);
    };
    SEQSPLIT_ASSIGN_OR_CO_RETURN(file, co_await RunLibraryWrite(context, copy_file));
  }
  co_return files;
}

}  // namespace seqsplit
