#pragma once

#include "documents/converter/image/ocr.h"
#include "documents/converter/pdf/pdf_drawing.h"

namespace seqsplit {

// Recognizes each word of the OCR layer of `drawing` again in `page_image`. A word that the pixels
// do not confirm is replaced by the recognized text if that is confident and the word has no
// digit, or else by "[illegible]".
Status VerifyOcrLayer(Image page_image, PdfDrawing& drawing);

}  // namespace seqsplit
