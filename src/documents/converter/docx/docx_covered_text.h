#pragma once

#include <pugixml.hpp>
#include <string_view>

#include "documents/converter/docx/docx_contrast.h"

namespace seqsplit {

// Removes the words from `body` that are covered in `pdf_bytes`, a PDF export of the same document.
// Returns whether it removed any. A run without `contrast` stays, because the export can lack its
// background.
bool RemoveCoveredText(pugi::xml_node body, std::string_view pdf_bytes,
                       const DocxContrast& contrast);

}  // namespace seqsplit
