#pragma once

#include <string_view>

#include "library/library_reader.h"

namespace seqsplit {

// Finds the ranges in `text`, which has the converter's notation.
FileText BuildFileText(std::string text, std::vector<std::string> warnings);

// The stored form, which is a JSON object with "text", "ranges" and "warnings".
std::string EncodeFileText(const FileText& text);
// Fails with kDataCorrupt.
Result<FileText> DecodeFileText(std::string_view bytes);

}  // namespace seqsplit
