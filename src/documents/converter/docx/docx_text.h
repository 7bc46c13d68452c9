#pragma once

#include <string_view>

#include "documents/converter/docx/docx_package.h"
#include "documents/converter/office/lost_background.h"
#include "documents/document.h"

namespace seqsplit {

inline constexpr std::string_view kHiddenTextWarning = "Text that is hidden or white was left out.";

Document ExtractDocxPackageText(const DocxPackage& package, LostBackground lost_background);

}  // namespace seqsplit
