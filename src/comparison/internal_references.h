#pragma once

#include <string_view>
#include <vector>

#include "comparison/document_outline.h"
#include "selection/section_labels.h"

namespace seqsplit {

// Returns the references of `text` that the words around them show to be to its own sections. Any
// other can be to a statute or another contract, whose names cannot be enumerated.
std::vector<SectionReference> ListInternalReferences(std::string_view text,
                                                     const DocumentOutline& outline);

}  // namespace seqsplit
