#pragma once

// LibreOffice's conversion to DOCX recomputes fields, and loses properties of lists and hidden
// content. These functions rewrite its input so that the text that the file displays is preserved.

#include <optional>
#include <string>
#include <string_view>

#include "documents/converter/office/lost_background.h"
#include "documents/document.h"

namespace seqsplit {

// Unicode noncharacters. Within a paragraph, they enclose a label that replaces its computed
// number.
inline constexpr std::string_view kStoredLabelBegin = "\uFDD0", kStoredLabelEnd = "\uFDD1";

// The import of RTF and .doc drops a list level's legal numbering and its restart rule. It keeps
// the level's alignment and suffix, which do not affect the text, so those encode them: centered
// for legal numbering, and no suffix for a level that never restarts. Both formats use these
// values.
inline constexpr int kLegalLevelAlignment = 1, kContinuousLevelSuffix = 2;

// LibreOffice drops EQ and AUTONUM fields, but keeps a field of an unknown type. This precedes
// their instructions.
inline constexpr std::string_view kOpaqueFieldPrefix = "OPAQUE ";

struct PreparedImport {
  std::string bytes;
  LostBackground lost_background = LostBackground::kNone;
};

// Each function returns nothing for an encrypted or malformed file.

// Replaces fields by their stored results, and encodes stored labels and list levels.
std::optional<PreparedImport> PrepareRtfImport(std::string_view bytes);

// Makes fields import as their stored results, and encodes list levels. Returns nothing for a file
// of Word 95 or earlier.
std::optional<PreparedImport> PrepareDocImport(std::string_view bytes);

// Replaces fields by their stored results, and removes hidden content, for which it adds a warning
// to `document`.
std::optional<PreparedImport> PrepareOdtImport(std::string_view bytes, Document& document);

}  // namespace seqsplit
