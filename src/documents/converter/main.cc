// Usage: seqsplit-convert [TEXT_ENCODING] < FILE
//
// Prints {"text", "warnings"} or {"code", "message"}. ConvertDocument runs it, so that a damaged
// file can crash or exhaust only this process.

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <iostream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "documents/converter/formats.h"
#include "documents/converter/sandbox.h"

namespace seqsplit {
namespace {

using namespace std::string_view_literals;

constexpr size_t kMaxPdfHeaderOffset = 1024;

// Returns why a file with a known signature cannot be read, or an empty string.
std::string_view DescribeUnsupportedFormat(std::string_view bytes) {
  if (bytes.starts_with("\xD0\xCF\x11\xE0\xA1\xB1\x1A\xE1")) {
    // Office stores an encrypted DOCX in the old container format, as the stream EncryptedPackage.
    return bytes.contains("E\0n\0c\0r\0y\0p\0t\0e\0d\0P\0a\0c\0k\0a\0g\0e"sv)
               ? "The file is encrypted with a password. Save a copy without the password."
               : "The file is in an old Office format, such as .doc. Save it as .docx or PDF.";
  }
  if (bytes.starts_with("{\\rtf")) return "The file is in RTF format. Save it as .docx or PDF.";
  for (const std::string_view signature : {"\xFF\xD8\xFF"sv, "\x89PNG"sv, "II*\0"sv, "MM\0*"sv}) {
    if (bytes.starts_with(signature)) {
      return "The file is an image, such as a scan, and has no text. Run text recognition (OCR) on "
             "it and save the result as PDF.";
    }
  }
  return {};
}

Result<Document> ExtractText(std::string_view bytes, const std::string& text_encoding) {
  if (const std::string_view cause = DescribeUnsupportedFormat(bytes); !cause.empty()) {
    return MakeError(ErrorCode::kUnsupported, "{}", cause);
  }
  if (bytes.starts_with("PK\x03\x04")) return ExtractDocxText(bytes);
  const size_t pdf_offset = bytes.substr(0, kMaxPdfHeaderOffset).find("%PDF-");
  if (pdf_offset == 0 || (pdf_offset != std::string_view::npos && bytes.contains("%%EOF"))) {
    return ExtractPdfText(bytes);
  }
  return DecodePlainText(bytes, text_encoding);
}

// Returns `text` with "\n" line ends, and without white space at the end of a line or the text.
std::string NormalizeLines(std::string text) {
  boost::replace_all(text, "\r\n", "\n");
  std::string normalized;
  for (const char character : text) {
    const bool ends_line = std::string_view("\n\r").contains(character);
    if (ends_line) normalized.erase(normalized.find_last_not_of(" \t") + 1);
    normalized += ends_line ? '\n' : character;
  }
  boost::trim_left_if(normalized, boost::is_any_of(" \t\n"));
  return boost::trim_right_copy(normalized);
}

Result<Document> ConvertStandardInput(const std::string& text_encoding) try {
  std::ostringstream bytes;
  bytes << std::cin.rdbuf();
  SEQSPLIT_ASSIGN_OR_RETURN(Document document, ExtractText(bytes.view(), text_encoding));
  document.text = NormalizeLines(std::move(document.text));
  if (document.text.empty()) return MakeError(ErrorCode::kDataCorrupt, "The file has no text.");
  if (document.text.size() > kMaxDocumentTextBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "The file has more than {} MiB of text.",
                     kMaxDocumentTextBytes >> 20);
  }
  return document;
} catch (const std::bad_alloc&) {
  return MakeError(ErrorCode::kLimitExceeded, "Reading the file needs more than {} MiB of memory.",
                   kMaxConverterMemoryBytes >> 20);
}

}  // namespace
}  // namespace seqsplit

int main(int argument_count, char** arguments) {
  using nlohmann::json;
  seqsplit::EnterSandbox();
  std::ios::sync_with_stdio(false);
  const auto document = seqsplit::ConvertStandardInput(argument_count > 1 ? arguments[1] : "UTF-8");
  const json result =
      document ? json{{"text", document->text}, {"warnings", document->warnings}}
               : json{{"code", document.error().code}, {"message", document.error().message}};
  std::cout << result.dump(-1, ' ', false, json::error_handler_t::replace) << '\n';
  return document ? 0 : 1;
}
