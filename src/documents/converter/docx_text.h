#pragma once

#include <string_view>

#include "documents/converter/docx_package.h"
#include "documents/document.h"

namespace seqsplit {

inline constexpr std::string_view kHiddenTextWarning = "Text that is hidden or white was left out.";

// `has_lost_background` is set if `package` was converted from a file with a background that it
// can lack.
Document ExtractDocxPackageText(const DocxPackage& package, bool has_lost_background);

}  // namespace seqsplit
