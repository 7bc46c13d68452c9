// The route that extracts the text of an uploaded file. It stores nothing.

#include "api/requests/document_conversion.h"

namespace seqsplit {
namespace {

nlohmann::json FormatResult(const ApiResult<ConvertedFile>& file) {
  if (!file) return {{"error", FormatErrorJson(file.error())}};
  return {{"text", file->document.text},
          {"token_count", file->token_count},
          {"warnings", file->document.warnings}};
}

RouteResult ConvertUpload(RequestContext& context) {
  if (context.GetRequest().GetHeader("content-type").starts_with("multipart/")) {
    co_return MakeApiError(415, "unsupported_document",
                           "The body must be the file's bytes, not a multipart form. With curl, "
                           "use --data-binary @FILE.");
  }
  const bool is_streamed = context.GetRequest().GetQueryValue("stream") == "true";
  SEQSPLIT_ASSIGN_OR_CO_RETURN(SharedQuota::Permit permit,
                               co_await AcquireConversionPermit(context));
  const ApiResult<ConvertedFile> file = co_await ConvertFile(
      context, context.body,
      is_streamed ? ConversionMode::kWithProgress : ConversionMode::kInteractive);
  permit.reset();
  // A refusal before the first event keeps its status code.
  if (is_streamed && (file || context.exchange.GetSentStatus() != 0)) {
    co_await context.exchange.SendEvents(FormatDataEvent(FormatResult(file)));
  }
  if (!file) co_return std::unexpected(file.error());
  co_return BuildJsonResponse(FormatResult(file));
}

}  // namespace

std::vector<Route> BuildDocumentRoutes() {
  return {{"POST", "/v1/documents", Access::kUser, ConvertUpload, kMaxDocumentBytes}};
}

}  // namespace seqsplit
