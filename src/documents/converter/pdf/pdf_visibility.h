#pragma once

#include "documents/converter/pdf/pdf_glyphs.h"

namespace seqsplit {

// Moves the glyphs of `page` that a reader sees to `drawing`, whose images are already recorded,
// and sets `unmapped_font_ids`, `has_hidden_text` and `has_ocr_layer`.
void AddVisibleGlyphs(PageGlyphs page, const PageRendering& rendering, PdfDrawing& drawing);

}  // namespace seqsplit
