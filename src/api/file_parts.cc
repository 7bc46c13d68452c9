#include "api/file_parts.h"

#include <openssl/evp.h>

#include "api/document_conversion.h"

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
  std::string name;  // Empty if the part has none.
  std::string bytes;
};

ApiResult<AttachedFile> ReadAttachedFile(const FilePart& file) {
  const json& part = *file.part;
  const bool is_nested = part["type"] == "file" && part.contains("file");
  RequestFields fields(is_nested ? part["file"] : part, file.path + (is_nested ? ".file" : ""));
  fields.IgnoreFields({"type", "detail", "prompt_cache_breakpoint"});
  const std::string name = fields.GetLabel("filename");
  const std::optional<std::string> text = fields.GetString("file_data");
  std::optional<std::string> bytes;
  if (text) {
    const size_t offset = text->starts_with("data:") ? text->find(',') + 1 : 0;
    bytes = DecodeBase64(std::string_view(*text).substr(offset));
  }
  if (!bytes) fields.RejectValue("file_data", "the file's bytes in base64, or such a data: URL");
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return AttachedFile{name, *std::move(bytes)};
}

}  // namespace

Awaitable<ApiResult<json>> ParseBodyAndConvertFiles(RequestContext& context) {
  const auto parse_body = [&] { return context.ParseBody(); };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(json body, co_await context.RunOnWorker(parse_body));
  const ApiStatus tier_status = co_await context.AdmitServiceTier(body);
  if (!tier_status) co_return std::unexpected(tier_status.error());
  std::vector<FilePart> files = ListFileParts(body);
  if (files.empty()) co_return std::move(body);
  if (files.size() > kMaxFileCount) {
    co_return MakeApiError(
        400, "invalid_value",
        fmt::format("The request has {} files; the limit is {}.", files.size(), kMaxFileCount));
  }
  SharedQuota::Permit flex_conversion_permit;
  if (context.flex_permit) {
    body = nullptr;  // A waiting request holds only `context.body`, which the quota counts.
    const ApiStatus quota_status = co_await context.ReserveBodyBytes(context.body.size());
    if (!quota_status) co_return std::unexpected(quota_status.error());
    SEQSPLIT_ASSIGN_OR_CO_RETURN(flex_conversion_permit,
                                 co_await context.services.flex_conversion_quota.AcquirePermit(
                                     context.principal.id, 1, context.flex_deadline));
    SEQSPLIT_ASSIGN_OR_CO_RETURN(body, co_await context.RunOnWorker(parse_body));
    files = ListFileParts(body);
  }
  size_t text_byte_count = 0;
  for (const FilePart& file : files) {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(const AttachedFile attached, co_await context.RunOnWorker([&] {
      return ReadAttachedFile(file);
    }));
    ApiResult<ConvertedFile> converted = co_await ConvertFile(context, attached.bytes);
    if (!converted) {
      converted.error().parameter = file.path;
      co_return std::unexpected(converted.error());
    }
    text_byte_count += converted->document.text.size();
    if (const size_t limit = context.services.settings.limits.max_json_body_bytes;
        text_byte_count > limit) {
      co_return MakeApiError(
          413, "body_too_large",
          fmt::format("The text of the request's files exceeds the limit of {} bytes.", limit),
          file.path);
    }
    const ApiStatus quota_status =
        co_await context.ReserveBodyBytes(context.body.size() + text_byte_count);
    if (!quota_status) co_return std::unexpected(quota_status.error());
    for (const std::string& warning : converted->document.warnings) {
      context.AddWarning(fmt::format("{}: {}", file.path, warning));
    }
    const std::string heading = attached.name.empty() ? "" : "Document: " + attached.name + "\n\n";
    // Parts are joined with one newline, so a blank line follows the document, as on the page.
    *file.part = {
        {"type", "text"}, {"text", heading + converted->document.text + "\n"}, {"is_file", true}};
  }
  co_return std::move(body);
}

}  // namespace seqsplit
