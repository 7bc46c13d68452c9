#pragma once

#include <string_view>

#include "documents/converter/docx_package.h"
#include "documents/document.h"

namespace seqsplit {

inline constexpr std::string_view kHiddenTextWarning = "Text that is hidden or white was left out.";

Document ExtractDocxPackageText(const DocxPackage& package);

}  // namespace seqsplit
