#pragma once

#include <filesystem>

#include "documents/document.h"

namespace seqsplit {

// Converts a file, and prints its progress and warnings to standard error. An error names `path`.
Result<Document> ReadDocumentFile(const std::filesystem::path& path, ConversionOptions conversion);

}  // namespace seqsplit
