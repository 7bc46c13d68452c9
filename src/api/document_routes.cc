// The route that extracts the text of an uploaded file. It stores nothing.

#include "api/document_conversion.h"

namespace seqsplit {
namespace {

RouteResult ConvertUpload(RequestContext& context) {
  if (context.GetRequest().GetHeader("content-type").starts_with("multipart/")) {
    co_return MakeApiError(415, "unsupported_document",
                           "The body must be the file's bytes, not a multipart form. With curl, "
                           "use --data-binary @FILE.");
  }
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const ConvertedFile file,
                               co_await ConvertFile(context, context.body));
  co_return BuildJsonResponse({{"text", file.document.text},
                               {"token_count", file.token_count},
                               {"warnings", file.document.warnings}});
}

}  // namespace

std::vector<Route> BuildDocumentRoutes() {
  return {{"POST", "/v1/documents", Access::kUser, ConvertUpload, kMaxDocumentBytes}};
}

}  // namespace seqsplit
