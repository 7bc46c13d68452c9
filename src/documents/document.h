#pragma once

#include <chrono>
#include <filesystem>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace seqsplit {

inline constexpr size_t kMaxDocumentBytes = size_t{32} << 20;
inline constexpr size_t kMaxDocumentTextBytes = size_t{2} << 20;
inline constexpr size_t kMaxConverterMemoryBytes = size_t{1} << 30;

// Ends each page but the last, so the page of an offset is 1 + the count of these before it. White
// space precedes it, and it can lie inside a sentence.
inline constexpr char kPageBreak = '\f';

struct Document {
  std::string text;                   // UTF-8 with "\n" line ends, and not empty.
  std::vector<std::string> warnings;  // Sentences about content that `text` lacks.
};

struct ConversionOptions {
  // The iconv name of the encoding of a text file that has no byte order mark.
  std::string text_encoding = "UTF-8";
  std::chrono::milliseconds timeout = std::chrono::seconds(20);
  std::filesystem::path converter_path;  // Default: seqsplit-convert, beside this executable.
  std::stop_token stop_token;            // A stop request ends the conversion with kCancelled.
};

// Extracts the text of a PDF, DOCX or text file in a child process, and blocks until that ends.
// Thread-safe. The error's message names the cause, and its code is:
//   kUnsupported      a scan, an encrypted file or another format
//   kInvalidArgument  a text file that is not in `text_encoding`
//   kDataCorrupt      a damaged or empty file
//   kLimitExceeded    too much size, time or memory
//   kIoFailure        the converter could not be started
Result<Document> ConvertDocument(std::string_view bytes, const ConversionOptions& options = {});

}  // namespace seqsplit
