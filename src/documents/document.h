#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace seqsplit {

inline constexpr size_t kMaxDocumentBytes = size_t{32} << 20;
inline constexpr size_t kMaxDocumentTextBytes = size_t{2} << 20;
inline constexpr size_t kMaxConverterMemoryBytes = size_t{2} << 30;
inline constexpr int kMaxPdfPageCount = 2000;
inline constexpr int kMaxOcrPageCount = 300;

// Ends each page but the last, so the page of an offset is 1 + the count of these before it. It
// can lie inside a sentence.
inline constexpr char kPageBreak = '\f';

struct Document {
  std::string text;                   // UTF-8 with "\n" line ends, and not empty.
  std::vector<std::string> warnings;  // Sentences about content that `text` lacks.
};

struct OcrProgress {
  int completed_page_count = 0;
  int page_count = 0;  // Grows when a further attachment or picture needs OCR.

  bool operator==(const OcrProgress&) const = default;
};

struct ConversionOptions {
  // The iconv name of the encoding of a text file that has no byte order mark.
  std::string text_encoding = "UTF-8";
  std::chrono::milliseconds timeout = std::chrono::seconds(20);
  // Replaces `timeout` once OCR has started, and restarts after each page.
  std::chrono::milliseconds ocr_page_timeout = std::chrono::seconds(120);
  std::function<void(const OcrProgress&)> report_progress;  // Called on the calling thread.
  std::filesystem::path converter_path;  // Default: seqsplit-convert, beside this executable.
  std::stop_token stop_token;            // A stop request ends the conversion with kCancelled.
};

// Extracts the text of a document in a child process, and blocks until that ends.
// Thread-safe. The error's message names the cause, and its code is:
//   kUnsupported      an encrypted file, or a format that has no reader
//   kInvalidArgument  a text file that is not in `text_encoding`
//   kDataCorrupt      a damaged or empty file
//   kLimitExceeded    too much size, time or memory
//   kIoFailure        the converter could not be started
Result<Document> ConvertDocument(std::string_view bytes, const ConversionOptions& options = {});

}  // namespace seqsplit
