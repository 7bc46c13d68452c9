#pragma once

#include <span>

#include "documents/converter/image/ocr.h"
#include "documents/converter/pdf/pdf_drawing.h"
#include "documents/converter/pdf/pdf_word_pixels.h"

namespace seqsplit {

// Replaces each word of the OCR layer of `drawing` that `page_image` does not show by
// "[illegible]". Only numbers and words without the strokes of print are recognized again.
// Removes a misaligned layer, and clears `has_ocr_layer`.
Status VerifyOcrLayer(Image page_image, PdfDrawing& drawing);

// Returns whether the scan shows `word`, a word of its OCR layer.
bool IsWordLegible(std::span<const PdfGlyph> word, WordAppearance appearance,
                   const RegionRecognizer& recognize_region);

// Rotates the glyphs of `drawing` about the page's center until the lines of its OCR layer are
// parallel to an axis.
void DeskewOcrLayer(PdfDrawing& drawing);

}  // namespace seqsplit
