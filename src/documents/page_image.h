#pragma once

// One page of a PDF as an image, with the positions of its words.

#include "documents/document.h"

namespace seqsplit {

struct PageRequest {
  int page_number = 1;
  bool uses_ocr = false;  // Takes the words from the image instead of the PDF's text.
};

// The coordinates are pixels from the image's top left corner.
struct PageWord {
  std::string text;
  int left = 0, top = 0, right = 0, bottom = 0;
};

struct PageImage {
  int page_count = 0;  // Of the PDF.
  std::string jpeg_base64;
  std::vector<PageWord> words;  // In reading order.
};

// Renders a page in a child process, as ConvertDocument extracts text. The error's code is also
// kUnsupported if `bytes` is no PDF, and kNotFound if it has no page `request.page_number`.
Result<PageImage> RenderDocumentPage(std::string_view bytes, const PageRequest& request,
                                     const ConversionOptions& options = {});

}  // namespace seqsplit
