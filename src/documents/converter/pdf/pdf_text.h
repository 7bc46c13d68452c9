#pragma once

// The parts of ExtractPdfText that the rendering of a page shares.

#include "documents/converter/image/ocr.h"

class PDFDoc;

namespace seqsplit {

// Fails if the PDF has a password, no page or too many pages. The result refers to `bytes`.
Result<std::unique_ptr<PDFDoc>> OpenReadablePdf(std::string_view bytes);

// Returns the pixels per inch at which a page is rendered for OCR.
int ChooseOcrResolution(PDFDoc& pdf, int page_number);

}  // namespace seqsplit
