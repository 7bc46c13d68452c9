#pragma once

#include "documents/page_image.h"

namespace seqsplit {

// The work of RenderDocumentPage inside the sandbox.
Result<PageImage> RenderPdfPageImage(std::string_view bytes, const PageRequest& request);

}  // namespace seqsplit
