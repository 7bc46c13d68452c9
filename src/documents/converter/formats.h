#pragma once

// The reader of each format. They fail as ConvertDocument does, and their text is not normalized.

#include <string>
#include <string_view>

#include "documents/document.h"

namespace seqsplit {

Result<Document> ExtractPdfText(std::string_view bytes);

// Returns the text as Word shows it with every tracked change accepted: clause numbers, table rows
// with " | " between cells, and footnotes and endnotes after the body.
Result<Document> ExtractDocxText(std::string_view bytes);

// A byte order mark takes precedence over `encoding`.
Result<Document> DecodePlainText(std::string_view bytes, std::string encoding);

}  // namespace seqsplit
