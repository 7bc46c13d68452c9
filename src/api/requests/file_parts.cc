#include "api/requests/file_parts.h"

#include <openssl/evp.h>

#include "api/library/library_access.h"
#include "api/library/shared_prefix.h"
#include "api/requests/document_conversion.h"
#include "api/requests/item_references.h"
#include "library/file_label.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxFileCount = 8;

struct FilePart {
  json* part = nullptr;
  std::string path;
};

// Skips malformed messages, which ParseMessages reports.
std::vector<FilePart> ListFileParts(json& body) {
  std::vector<FilePart> files;
  for (const char* name : {"messages", "input"}) {
    const auto messages = body.find(name);
    if (messages == body.end() || !messages->is_array()) continue;
    for (size_t message_index = 0; message_index < messages->size(); ++message_index) {
      json& message = (*messages)[message_index];
      if (!message.contains("content") || !message["content"].is_array()) continue;
      for (size_t index = 0; index < message["content"].size(); ++index) {
        json& part = message["content"][index];
        if (part.contains("type") && (part["type"] == "file" || part["type"] == "input_file")) {
          files.push_back({&part, fmt::format("{}[{}].content[{}]", name, message_index, index)});
        }
      }
    }
  }
  return files;
}

std::optional<std::string> DecodeBase64(std::string_view text) {
  const std::unique_ptr<EVP_ENCODE_CTX, decltype(&EVP_ENCODE_CTX_free)> decoder(
      EVP_ENCODE_CTX_new(), EVP_ENCODE_CTX_free);
  EVP_DecodeInit(decoder.get());
  std::string bytes(text.size() + 3, '\0');
  auto* output = reinterpret_cast<unsigned char*>(bytes.data());
  int byte_count = 0;
  int final_byte_count = 0;
  // OpenSSL would take a hyphen for the end of the data.
  if (text.contains('-') ||
      EVP_DecodeUpdate(decoder.get(), output, &byte_count,
                       reinterpret_cast<const unsigned char*>(text.data()), text.size()) < 0 ||
      EVP_DecodeFinal(decoder.get(), output + byte_count, &final_byte_count) < 0) {
    return std::nullopt;
  }
  bytes.resize(byte_count + final_byte_count);
  return bytes;
}

struct AttachedFile {
  std::string path;
  std::string name;  // Empty if the part has none.
  std::string bytes;
  std::string file_id;  // Of a stored file, in place of `bytes`.
  std::optional<FileInfo> stored;
  Document document;
};

ApiResult<AttachedFile> ReadAttachedFile(const FilePart& file) {
  const json& part = *file.part;
  const bool is_nested = part["type"] == "file" && part.contains("file");
  RequestFields fields(is_nested ? part["file"] : part, file.path + (is_nested ? ".file" : ""));
  fields.IgnoreFields({"type", "detail", "prompt_cache_breakpoint"});
  const std::string name = fields.GetLabel("filename");
  if (const std::string file_id = fields.GetLabel("file_id"); !file_id.empty()) {
    SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
    return AttachedFile{.path = file.path, .name = name, .file_id = file_id};
  }
  const std::optional<std::string> text = fields.GetString("file_data");
  std::optional<std::string> bytes;
  if (text) {
    const size_t offset = text->starts_with("data:") ? text->find(',') + 1 : 0;
    bytes = DecodeBase64(std::string_view(*text).substr(offset));
  }
  if (!bytes) fields.RejectValue("file_data", "the file's bytes in base64, or such a data: URL");
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return AttachedFile{file.path, name, *std::move(bytes)};
}

ApiResult<std::vector<AttachedFile>> ReadAttachedFiles(const RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_RETURN(json body, context.ParseBody());
  std::vector<AttachedFile> files;
  for (const FilePart& part : ListFileParts(body)) {
    SEQSPLIT_ASSIGN_OR_RETURN(files.emplace_back(), ReadAttachedFile(part));
  }
  return files;
}

bool NeedsConversion(const FilePart& file) {
  return file.part->contains("file_data") ||
         (file.part->contains("file") && file.part->at("file").contains("file_data"));
}

// Converts an attachment, or finds a stored file. Returns the size of its text.
Awaitable<ApiResult<size_t>> PrepareDocument(RequestContext& context, AttachedFile& file) {
  if (file.file_id.empty()) {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(ConvertedFile converted,
                                 co_await ConvertFile(context, file.bytes));
    AddPromptOwner(context, "");
    file.document = std::move(converted.document);
    co_return file.document.text.size();
  }
  SEQSPLIT_ASSIGN_OR_CO_RETURN(file.stored, co_await FindDocument(context, file.file_id));
  AddPromptOwner(context, file.stored->owner_id);
  if (file.name.empty() || file.name == file.stored->name) file.name = GetFileLabel(*file.stored);
  co_return file.stored->text_byte_count;
}

std::unexpected<ApiError> AttributeError(ApiError error, const AttachedFile& file) {
  error.parameter = file.path;
  return std::unexpected(std::move(error));
}

// Returns the text that replaces each file part.
Awaitable<ApiResult<std::vector<std::string>>> ConvertAttachedFiles(RequestContext& context,
                                                                    bool needs_conversion) {
  SharedQuota::Permit flex_conversion_permit;
  if (context.flex_permit && needs_conversion) {
    const ApiStatus queue_status = co_await context.QueueFlexBody();
    if (!queue_status) co_return std::unexpected(queue_status.error());
    SEQSPLIT_ASSIGN_OR_CO_RETURN(flex_conversion_permit,
                                 co_await context.services.flex_conversion_quota.AcquirePermit(
                                     context.principal.id, 1, context.flex_deadline));
  }
  // It also bounds the decoded files, and the texts until they have their permit.
  SharedQuota::Permit permit;
  if (needs_conversion) {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(permit, co_await AcquireConversionPermit(context));
  }
  SEQSPLIT_ASSIGN_OR_CO_RETURN(std::vector<AttachedFile> files, co_await context.RunOnWorker([&] {
    return ReadAttachedFiles(context);
  }));
  size_t text_byte_count = 0;
  for (AttachedFile& file : files) {
    const ApiResult<size_t> byte_count = co_await PrepareDocument(context, file);
    if (!byte_count) co_return AttributeError(byte_count.error(), file);
    text_byte_count += *byte_count;
    if (const size_t limit = context.services.settings.limits.max_json_body_bytes;
        text_byte_count > limit) {
      co_return MakeApiError(
          413, "body_too_large",
          fmt::format("The text of the request's files exceeds the limit of {} bytes.", limit),
          file.path);
    }
  }
  // One reservation for all files, so that no waiting request holds a part of its memory.
  const ApiStatus quota_status = co_await context.ReserveDerivedBytes(text_byte_count);
  if (!quota_status) co_return std::unexpected(quota_status.error());
  std::vector<std::string> texts;
  for (AttachedFile& file : files) {
    Document document = std::move(file.document);
    if (file.stored) {
      ApiResult<FileText> text = co_await ReadDocument(context, *file.stored);
      if (!text) co_return AttributeError(text.error(), file);
      document = {std::move(text->text), std::move(text->warnings)};
    }
    for (const std::string& warning : document.warnings)
      context.AddWarning(fmt::format("{}: {}", file.path, warning));
    texts.push_back(FormatFilePart(file.name, document.text));
    if (file.stored && file.name == GetFileLabel(*file.stored))
      AddStoredPart(context, texts.back());
  }
  co_return texts;
}

}  // namespace

Awaitable<ApiStatus> ParseBodyAndConvertFiles(RequestContext& context,
                                              std::function<ApiStatus(const json&)> read_body) {
  const auto read_and_free_body = [&](const json& body) {
    ApiStatus status = read_body(body);
    std::string().swap(context.body);
    return status;
  };
  ServiceTier tier;
  size_t file_count = 0;
  bool needs_conversion = false;
  std::vector<ItemReference> references;
  // Returns whether it has read the body, which it does if no wait has to come first.
  const auto inspect_body = [&]() -> ApiResult<bool> {
    SEQSPLIT_ASSIGN_OR_RETURN(json body, context.ParseBody());
    tier = context.ReadServiceTier(body);
    const std::vector<FilePart> files = ListFileParts(body);
    file_count = files.size();
    needs_conversion = std::ranges::any_of(files, NeedsConversion);
    if (context.GetRequest().path == "/v1/responses") references = ListItemReferences(body);
    if (tier.is_flex || file_count > 0 || !references.empty() || context.body_refusal) return false;
    SEQSPLIT_RETURN_IF_ERROR(read_and_free_body(body));
    return true;
  };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const bool is_read, co_await context.RunOnWorker(inspect_body));
  if (is_read) co_return ApiStatus();
  const ApiStatus tier_status = co_await context.AdmitServiceTier(tier);
  if (!tier_status) co_return tier_status;
  if (file_count > kMaxFileCount) {
    co_return MakeApiError(
        400, "invalid_value",
        fmt::format("The request has {} files; the limit is {}.", file_count, kMaxFileCount));
  }
  std::vector<std::string> texts;
  if (file_count > 0) {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(texts, co_await ConvertAttachedFiles(context, needs_conversion));
  }
  const ApiStatus reference_status = co_await ResolveItemReferences(context, references);
  if (!reference_status) co_return reference_status;
  const auto replace_files = [&]() -> ApiStatus {
    SEQSPLIT_ASSIGN_OR_RETURN(json body, context.ParseBody());
    const std::vector<FilePart> files = ListFileParts(body);
    for (size_t index = 0; index < files.size(); ++index) {
      *files[index].part = {{"type", "text"}, {"text", std::move(texts[index])}, {"is_file", true}};
    }
    for (ItemReference& reference : references)
      body["input"][reference.input_index] = std::move(reference.item);
    return read_and_free_body(body);
  };
  co_return co_await context.RunOnWorker(replace_files);
}

}  // namespace seqsplit
