#pragma once

#include <string_view>

#include "documents/converter/docx/docx_package.h"
#include "documents/converter/office/lost_background.h"
#include "documents/document.h"

namespace seqsplit {

inline constexpr std::string_view kHiddenTextWarning = "Text that is hidden or white was left out.";

// Removes the text from `package` that shapes cover in its source file, `source_bytes`.
Document ExtractDocxPackageText(const DocxPackage& package, LostBackground lost_background,
                                std::string_view source_bytes, std::string_view source_extension);

}  // namespace seqsplit
