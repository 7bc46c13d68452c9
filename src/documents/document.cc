#include "documents/document.h"

#include <sys/wait.h>

#include <csignal>
#include <cstdio>
#include <nlohmann/json.hpp>

#include "base/child_process.h"
#include "documents/page_image_json.h"

namespace seqsplit {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Document, text, warnings)

namespace {

constexpr std::chrono::milliseconds kStopPollInterval(10);
// JSON escapes a byte with at most 6 bytes.
constexpr size_t kMaxOutputBytes = 8 * kMaxDocumentTextBytes;

// Reports the lines of progress, and returns the output that follows them.
Result<std::string> ReadOutput(const ChildProcess& converter, const ConversionOptions& options) {
  std::chrono::milliseconds timeout = options.timeout;
  auto timeout_time = std::chrono::steady_clock::now() + timeout;
  int report_count = 0;
  std::string output;
  while (std::chrono::steady_clock::now() < timeout_time && output.size() <= kMaxOutputBytes) {
    if (options.stop_token.stop_requested()) {
      return MakeError(ErrorCode::kCancelled, "The conversion was cancelled.");
    }
    if (!converter.ReadOutput(output, kStopPollInterval)) return output;
    OcrProgress progress;
    // A page causes at most one report, and two more for OCR, which bounds the total time.
    while (report_count < kMaxPdfPageCount + 2 * kMaxOcrPageCount && output.contains('\n') &&
           sscanf(output.c_str(), R"({"completed_page_count":%9d,"page_count":%9d})",
                  &progress.completed_page_count, &progress.page_count) == 2) {
      output.erase(0, output.find('\n') + 1);
      ++report_count;
      timeout = options.ocr_page_timeout;
      timeout_time = std::chrono::steady_clock::now() + timeout;
      if (options.report_progress) options.report_progress(progress);
    }
  }
  return MakeError(ErrorCode::kLimitExceeded,
                   "The file could not be read within the limit of {} s.",
                   std::chrono::duration<double>(timeout).count());
}

// The output is a `Value` or {"code", "message"}; see converter/main.cc. The converter
// prints an error even if its parser crashes, so the file is never the cause of any other output.
template <typename Value>
Result<Value> ParseOutput(std::string_view output, const std::filesystem::path& path, int status) {
  try {
    const nlohmann::json result = nlohmann::json::parse(output);
    if (result.contains("code")) {
      return MakeError(result["code"], "{}", result.at("message").get<std::string>());
    }
    return result.get<Value>();
  } catch (const nlohmann::json::exception&) {
    return MakeError(ErrorCode::kIoFailure,
                     "The document converter {} ended with {} {} and no result. Run it in a "
                     "terminal to check its installation.",
                     path.string(), WIFEXITED(status) ? "exit status" : "signal",
                     WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status));
  }
}

template <typename Value>
Result<Value> RunConverter(std::vector<std::string> arguments, std::string_view bytes,
                           const ConversionOptions& options) {
  if (bytes.size() > kMaxDocumentBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "The file has {} bytes; the limit is {} MiB.",
                     bytes.size(), kMaxDocumentBytes >> 20);
  }
  std::filesystem::path path = options.converter_path;
  if (path.empty()) {
    path = std::filesystem::read_symlink("/proc/self/exe").replace_filename("seqsplit-convert");
  }
  arguments.insert(arguments.begin(), path);
  char* const empty_environment[] = {nullptr};
  ChildProcess converter;
  if (const Status status = converter.StartProgram(arguments, bytes, empty_environment); !status) {
    return MakeError(ErrorCode::kIoFailure, "Cannot start the document converter {}: {}.",
                     path.string(), status.error().message);
  }
  const Result<std::string> text = ReadOutput(converter, options);
  // The converter kills its parser and removes its scratch directory.
  const int status = converter.EndProcess(SIGTERM);
  if (!text) return std::unexpected(text.error());
  return ParseOutput<Value>(*text, path, status);
}

}  // namespace

Result<Document> ConvertDocument(std::string_view bytes, const ConversionOptions& options) {
  return RunConverter<Document>({options.text_encoding, "--progress"}, bytes, options);
}

Result<PageImage> RenderDocumentPage(std::string_view bytes, const PageRequest& request,
                                     const ConversionOptions& options) {
  ConversionOptions page_options = options;
  if (request.uses_ocr) page_options.timeout = options.ocr_page_timeout;
  return RunConverter<PageImage>(
      {"--page", std::to_string(request.page_number), request.uses_ocr ? "ocr" : "text"}, bytes,
      page_options);
}

}  // namespace seqsplit
