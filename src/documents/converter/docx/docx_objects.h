#pragma once

#include <optional>
#include <string>

#include "documents/converter/docx/docx_package.h"
#include "documents/document.h"

namespace seqsplit {

// Returns the text of a picture, diagram, chart or embedded file, or nothing if `element` is none
// of them. Adds a warning to `document` for an object that is not read.
std::optional<std::string> ExtractDocxObject(const DocxPackage& package, pugi::xml_node element,
                                             Document& document);

}  // namespace seqsplit
