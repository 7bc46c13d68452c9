#pragma once

#include <pugixml.hpp>
#include <string_view>

#include "documents/converter/docx/docx_contrast.h"

namespace seqsplit {

// Removes the words from the body of `package` that are covered in `pdf_bytes`, its PDF export.
// Returns whether it removed any. A run without `contrast` stays, because the export can lack its
// background.
bool RemoveCoveredText(const DocxPackage& package, std::string_view pdf_bytes,
                       const DocxContrast& contrast);

}  // namespace seqsplit
