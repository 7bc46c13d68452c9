#include "cli/document_file.h"

#include <cstdio>

#include "base/file.h"

namespace seqsplit {

Result<Document> ReadDocumentFile(const std::filesystem::path& path, ConversionOptions conversion) {
  conversion.report_progress = [&](const OcrProgress& progress) {
    fmt::print(stderr, "seqsplit: {}: read {} of {} pages\n", path.string(),
               progress.completed_page_count, progress.page_count);
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string bytes, ReadFile(path));
  Result<Document> document = ConvertDocument(bytes, conversion);
  if (!document) {
    const Error& error = document.error();
    return MakeError(error.code, "{}: {}{}", path.string(), error.message,
                     error.code == ErrorCode::kInvalidArgument ? " The option is --encoding." : "");
  }
  for (const std::string& warning : document->warnings) {
    fmt::print(stderr, "seqsplit: {}: {}\n", path.string(), warning);
  }
  return document;
}

}  // namespace seqsplit
