#include "api/comparison/comparison_routes.h"

#include "api/comparison/export_routes.h"
#include "api/library/library_access.h"
#include "api/requests/document_conversion.h"
#include "base/request_memory.h"
#include "comparison/comparison.h"
#include "comparison/document_checks.h"

namespace seqsplit {
namespace {

// The highest measured working memory for each byte of text, which words of one letter take.
constexpr size_t kComparisonBytesPerTextByte = 112;
constexpr size_t kCheckBytesPerTextByte = 184;

// Exactly one is set.
struct DocumentSource {
  std::optional<std::string> text;
  std::optional<std::string> file_id;
};

DocumentSource ParseDocumentSource(RequestFields& fields, const std::string& prefix) {
  DocumentSource source{fields.GetString(prefix + "text"), fields.GetString(prefix + "file_id")};
  if (source.text.has_value() == source.file_id.has_value())
    fields.RejectValue(prefix + "text",
                       fmt::format("given, or else '{}file_id', but not both", prefix));
  if (source.text && source.text->size() > kMaxDocumentTextBytes)
    fields.RejectValue(prefix + "text",
                       fmt::format("at most {} bytes long", kMaxDocumentTextBytes));
  return source;
}

Awaitable<ApiResult<Document>> LoadDocument(RequestContext& context, DocumentSource& source) {
  if (!source.file_id) co_return Document{std::move(source.text).value_or("")};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const FileInfo file,
                               co_await FindDocument(context, *source.file_id));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(FileText stored, co_await ReadDocument(context, file));
  co_return Document{std::move(stored.text), std::move(stored.warnings)};
}

Awaitable<ApiResult<nlohmann::json>> ParseBodyOnWorker(const RequestContext& context) {
  return context.RunOnWorker([&context] { return context.ParseBody(); });
}

RouteResult CreateComparison(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const nlohmann::json body, co_await ParseBodyOnWorker(context));
  RequestFields fields(body);
  DocumentSource old_source = ParseDocumentSource(fields, "old_");
  DocumentSource new_source = ParseDocumentSource(fields, "new_");
  const std::string format = fields.GetString("format").value_or("json");
  if (format != "json" && format != "docx") fields.RejectValue("format", R"("json" or "docx")");
  if (const ApiStatus status = fields.Finish(); !status) co_return std::unexpected(status.error());

  // It also bounds the texts until their working memory is reserved.
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const SharedQuota::Permit permit,
                               co_await AcquireConversionPermit(context));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const Document old_document,
                               co_await LoadDocument(context, old_source));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const Document new_document,
                               co_await LoadDocument(context, new_source));
  co_return co_await context.RunOnWorker([&]() -> ApiResult<HttpResponse> {
    const size_t text_byte_count = old_document.text.size() + new_document.text.size();
    SEQSPLIT_ASSIGN_OR_RETURN(const RequestMemory::Reservation memory,
                              RequestMemory::GetProcessMemory().TryReserveBytes(
                                  text_byte_count * kComparisonBytesPerTextByte));
    const Comparison comparison(old_document.text, new_document.text);
    if (format == "docx") {
      SEQSPLIT_ASSIGN_OR_RETURN(std::string bytes, comparison.FormatTrackedChanges());
      return BuildExportResponse(format, std::move(bytes));
    }
    SEQSPLIT_ASSIGN_OR_RETURN(ComparisonReport report, comparison.BuildReport());
    report.AddConversionWarnings(old_document.warnings, new_document.warnings);
    return BuildJsonResponse(FormatComparisonJson(report));
  });
}

RouteResult CreateCheck(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const nlohmann::json body, co_await ParseBodyOnWorker(context));
  RequestFields fields(body);
  DocumentSource source = ParseDocumentSource(fields, "");
  if (const ApiStatus status = fields.Finish(); !status) co_return std::unexpected(status.error());

  SEQSPLIT_ASSIGN_OR_CO_RETURN(const SharedQuota::Permit permit,
                               co_await AcquireConversionPermit(context));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const Document document, co_await LoadDocument(context, source));
  co_return co_await context.RunOnWorker([&]() -> ApiResult<HttpResponse> {
    SEQSPLIT_ASSIGN_OR_RETURN(const RequestMemory::Reservation memory,
                              RequestMemory::GetProcessMemory().TryReserveBytes(
                                  document.text.size() * kCheckBytesPerTextByte));
    SEQSPLIT_ASSIGN_OR_RETURN(const auto findings, CheckDocument(document.text));
    return BuildJsonResponse(FormatFindingsJson(findings, document.warnings));
  });
}

}  // namespace

std::vector<Route> BuildComparisonRoutes() {
  constexpr size_t kMaxEscapedTextBytes = 3 * kMaxDocumentTextBytes;  // "é" as "\u00e9".
  return {{"POST", "/v1/comparisons", Access::kUser, CreateComparison, 2 * kMaxEscapedTextBytes},
          {"POST", "/v1/checks", Access::kUser, CreateCheck, kMaxEscapedTextBytes}};
}

}  // namespace seqsplit
